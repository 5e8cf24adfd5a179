# Misses from a backup

A miss waited for the key's owner, however late it was, although both backups have every committed write.

## Safety

The first plan was to let a backup answer under its ordinary cache lease, to delay settlement after its removal, and to
compare its epoch with those of the versions that the reader had seen. Two parts of that fail on paper:

- A node without cached copies revalidates nothing, so it can hold a lease on a shard whose term it has missed. A backup
  therefore needs a lease that names the epoch. It travels in the owner's heartbeat and counts as a direct cache lease,
  so takeovers need no new rule.
- An entry that was appended in one epoch can commit in the next, without the removed backup. Its version does not show
  that. So the owner delays the commit, not only the settlement, and reader and backup need only the same term.

Asking both backups would let an owner replace one of them without waiting. It was not built, because the slower backup
would set the latency, and replacing both would still need the lease. The price is that the crash of a backup's process
now delays the shard's writes until its node lease has provably lapsed.

Backups do not report absence. Their version of it would be the commit position, which in a busy shard always exceeds the
owner's, so the owner's reply could never be cached.

This variant was not model-checked at first. Each of its ten mutations fails a scenario; 3,000 random seeds find six.

A later review found one violation of P3. The argument assumed that a backup commits only what its owner has committed,
but a backfill source also commits up to the joiner's base. A removed backup that had missed a takeover thus served an entry
that only the next term had committed, and the deposed owner then served the older value. The request now ends the read
lease. Refusing it instead would count toward `data_lost`, and ignoring it could stall the only source.

The lease later became valid for its whole term, and `backup_lease_model_test.cpp` checks that design. It has one backup, four epochs, a
lease of two ticks and one write of a later term: 515,206 states in 1 s, with no violation. Each of eight rules has a counterexample when
it is removed. The model assumes the term barrier, and omits read leases, drift, uncommitted entries and the leases of later terms.

## When to ask

`coblob_simulator load --nodes 16 --write-scale 1 --seconds 30` on the recorded trace, with temporary counters. Latency is
that of the first read of each new key, without the slowest reader, from the slots 700, 2200 and 3800.

| Ask after | Mean, ms | 99.9th percentile, ms | Further requests per fetch |
|---|---|---|---|
| Never | 11.3, 12.5, 12.9 | 60, 78, 85 | 0 |
| 2 median round trips | 11.2, 12.0, 12.9 | 59, 70, 76 | 0.06 to 0.08 |
| 2, or at once if the owner was late last time (chosen) | 10.8, 11.6, 12.6 | 56, 72, 85 | 0.17 to 0.26 |
| 1.5, or at once | 10.5, 11.1, 12.2 | 55, 67, 87 | 0.39 to 0.47 |
| 1, or at once | 10.0, 10.8, 11.5 | 57, 70, 79 | 1.1 to 1.2 |

The gain on this trace is 2 to 7%, less than expected. A third of the requests are refused, probably because the
simulated readers ask at the instant of the acknowledgement, before the backup learns of the commit. The share of reads
served did not change. The case that gains is a paused owner: a miss ends within 150 ms of a pause of 600 ms.
