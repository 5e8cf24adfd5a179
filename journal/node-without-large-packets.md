# One node with a wrong MTU stopped writes

Found by a model tester, on real processes.

**Symptom.** Packets above 1,500 bytes to and from one node were dropped. It kept the shards that it owned, or stayed a joiner of others. All puts of 4,000 bytes to those shards failed, and all nodes were ready.

**Cause.** Only the appends to complete backups were evidence against a node whose heartbeats pass. Nobody appends to an owner. `DataLinkMonitor` found that no path carries a large probe, and told nobody.

**Fix.**

- The waits for a joiner count like those for any backup. Before, a late joiner never became slow either. This alone did not suffice: the joiner refuses the small probes, like one that pulls a large value.
- With its last forwarded probe, a check also probes that forwarder directly. If only that probe returns, the fault is the peer's. The check then continues once a second, and from an age of 3 s
  counts as a write wait with two witnesses. The faulty node gets no such answer, so it blames nobody. The tester's version had no witness, and so needed two nodes with late requests.

**Result.** No put failed in either script, and the longest took 3.9 s. The node stays slow until its links are repaired.

**Cost.** Each node that had a late request sends the faulty one two probes of 9 kB per second. A shorter age would also count the stalls of busy machines.

**Tests.** `LargePacketScenario`, `BackfillDelayOutlastsTheReplacementOfTheJoiner`; mutation `undelivered_probe_is_not_reported`.
