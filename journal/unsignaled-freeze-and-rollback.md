# A freeze or a restored snapshot without a signal

A documented limit. A restored snapshot is now detected; the first reads after either event can still be stale.

**Symptom.** A node whose memory was restored without a VMClock signal had forgotten invalidations that it had answered
and entries that it had acknowledged. It could renew its leases and serve stale copies without a limit. A frozen clock
prolongs the current leases by the length of the freeze. No real hypervisor was used; the tests shift the clocks.

**Fix.** Heartbeats are numbered, and each echoes the highest number that its sender has received. An echo of a number
that the node has not used, or of a time more than N ahead of its clock, proves a rollback. The node then handles no
further message, saves its replicas as `replicas.bin.rolled-back-*` and starts an empty incarnation, as after a signal.

**Cost.** 16 bytes in each heartbeat.

**What remains.** A hit reads only memory and clocks, and makes no system call. After a freeze of all clocks, or a
restore, both are exactly as they were at an instant when the hit was right, so no code can tell the cases apart. Only a
round trip for each read could. Such reads last until the published lease ends. Comparing with the wall clock does not
help: a guest's wall clock counts the same frozen source, and a time daemon corrects it only later. A rollback is not
detected if all peers that received later heartbeats have restarted.

**Tests.** `NodeEndsWhenAPeerHasALaterHeartbeatOfIt`, `test_rollback_without_a_signal_starts_a_new_incarnation`; mutation
`restored_snapshot_keeps_running`. The expected failure `test_freeze_without_a_signal_causes_no_stale_read` shows the rest.
