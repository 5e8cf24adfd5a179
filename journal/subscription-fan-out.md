# Events for many subscriptions stalled the daemon

**Found by** a model tester. With 1,024 subscriptions and a bulk load, cached reads blocked for over a second, and the
node lost its shards.

**Cause.** Each batch of events went to all subscriptions in one handler of the control thread.

**Fix.** Batches wait in a queue, from which the node makes 500,000 deliveries per second. A backlog of 4 s or 8 MiB becomes
one gap per owner. The notices for one worker share system calls.

**Failed attempt.** Bounding only the work of each turn of the control loop ended the misses. Deliveries still took most of
the thread, so writes waited for the node, and it was declared slow and lost its shards in three of three runs.

**Cost.** While the daemon is behind, the events of all its subscriptions are late, and all get the gap.

**Test.** `FanOutIsSpreadOverTime`, `ExcessFanOutBecomesAGap` and `ExcessBacklogBecomesAGap`.
