# A salvage discarded its sources too early

Found by two model testers, on real processes.

**Symptom.** A pause of the owner at the end of `accept-data-loss` left all 150 salvaged blobs `not_found`, with a healthy
status. A crash of the owner soon after it lost 146 of them, although their source kept running.

**Cause.** The reset record cleared the history, so the sources dropped their replicas while only the owner had the
result. It also made the backups rejoin without a log. One took over, and took its own lack of a log as proof that the
shard had no commits.

**Fix.** The reset keeps the history and the flags of an accepted loss, and starts a new term. The backups copy only
replicas of that epoch or later. A second record returns the shard to service when all members are complete, or one has
no memory for its copy. The history ends by the usual rule of three complete replicas. An owner that takes over earlier
salvages and resets again, without the operator. A recovery accepts the absence of any log only for a shard that was
created empty and has never been salvaged or copied.

**Other uses of absence as evidence.** A member without a log of its membership, and a member that stopped without a
replica, prove that this membership committed nothing. Both hold, because a commit needs every member and a member keeps
its replica while the record names it. Only the reset added data without a commit. The reset of a shard without any
holder still clears the history; no replica is left to keep.

**Rejected.** Letting the backups complete their own replicas before the reset: an interrupted backfill can have left
blobs there that the owner lacks.

**Cost.** A salvaged shard answers `data_lost` for one more backfill.

**Tests.** `SalvageScenario` in `tests/simulator/salvage_scenario_test.cpp`; mutations `salvage_discards_its_sources` and
`salvage_ends_with_one_copy`. Random seeds inject no fault during a salvage.
