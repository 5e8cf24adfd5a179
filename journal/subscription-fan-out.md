# Events for many subscriptions stalled the daemon

**Found by** a model tester. With 1,024 subscriptions and a bulk load, cached reads blocked for over a second, and the
node lost its shards.

**Cause.** Each batch of events went to all subscriptions in one handler of the control thread.

**Fix.** Batches wait in a queue, and each turn of the control loop takes 16,384 steps of delivery. A backlog of 8 MiB
becomes one gap per owner. The notices for one worker share system calls. Delaying the acknowledgement instead would
make the owners repeat their batches.

**Cost.** While the daemon is behind, the events of all its subscriptions are late, and all get the gap.

**Test.** `FanOutIsSpreadOverCalls` and `ExcessBacklogBecomesAGap`.
