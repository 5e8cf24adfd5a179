# Refused moves made other replicas move back and forth without end

**Found by** a model tester, on real processes.

**Symptom.** In racks of 5, 4 and 3 nodes that were 72% full, one crash caused about 7 copies of a shard per second until the node returned.
With [moves within a rack](three-racks-keep-an-overfull-spare.md), one node with less memory caused 3 per second. No call failed.

**Cause.** The balancer counted each proposed move as done. The source of a refused move so seemed emptier, and became the target of a move that
succeeded. The next run saw the real counts, and reversed that one.

**Fix.** A source counts without its proposed additions, and a target without its proposed removals. Each move then evens out the real
counts, whichever others are refused.

**Test.** `RefusedMovesCauseNoOtherMoves` fails without the fix: 178 record changes in 10 s.
