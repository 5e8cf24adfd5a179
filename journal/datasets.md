# Datasets

A risk pipeline had no consistent market state. Curves under separate keys gave mixed states in up to 56 of 59,706
snapshots. One blob for all curves sent 35 times the bytes, and twelve publishers on it had 1,980 conflicts for 354 writes.
The targets were: 300 curves of 4 KiB, twelve publishers with five curves each at 10 Hz, no conflict, a commit p99 within
three times that of a hot `put`, at most twice the bytes of separate keys, and a cached read within 1.5 times a plain one.

Figures are from five nodes and all clients on four cores of a 32-vCPU guest with a load average of 40 to 230. The p99 of a
plain put was 6 to 8 ms there, several times that of an idle machine, so the ratio of the p99s may be higher on one.

## Design

Only the chosen option of each row was built. The sizes of the others are calculated.

| Question | Chosen | Rejected |
|---|---|---|
| Atomicity | Immutable parts, and one head | Two-phase commit blocks readers and enters takeover and salvage. RAMP needs several versions in the mirror. Neither names a state to pin. |
| Concurrent commits | The head's owner applies an update, and orders the result as a put | `if_version` on the head is the 1,980 conflicts. A blind append cannot refuse a commit, so each writer would have to read the head afterwards. |
| Head | A manifest's ID and up to 32 commits: about 2 KB | All entries in the head: 8 KB for each commit and sharer, and no more than about 2,500 entries within 64 KiB |
| Exactly-once | The stored result of the write, which has the generation | Transaction IDs in the head for a write timeout: 1,200 of them at this load. The cost is that `outcome_unknown` stays unknown, as for a put. |
| Pins | One blob with a time to live: store, check, confirm | A list in the head travels with each commit, and needs a second key for its expiry |
| Retention | A count, and one collection interval that a key with a time to live measures | A count alone: 64 generations last half a second. Timestamps in commits depend on the writers' wall clocks. |
| Garbage | One listing per interval finds replaced values, failed writers and ended pins | Deleting on each commit needs the previous entries at each writer, and still a listing for killed ones |
| Fence against collection | An epoch in the head | The oldest retained generation never passes the parts of a killed writer in an idle dataset |
| Client code | Coroutines on `BackgroundCall` | Blocking code needs a thread for each asyncio call, and a commit as a state machine has about ten states |

A concurrent pin of the same name is confirmed and not replaced. With replacement, each of many callers would need two
round trips without another's write.

## Results

`client_benchmark --benchmark_filter=dataset` and `python/benchmarks/time_datasets.py`. Runs of 35 s alternated.

| Three runs | Plain put | Commit, deletes in one burst | Commit, deletes spread over up to 2 s |
|---|---|---|---|
| p50, ms | 0.82, 0.98, 0.81 | 3.9, 4.6, 2.9 | 3.5, 5.1, 2.6 |
| p99, ms | 7.0, 7.4, 7.1 | 14.9, 16.5, 15.9 | 11.9, 15.8, 12.5 |
| Bytes for five curves | 146,200 | 173,400 | 173,900 |

A collection deletes 6,000 values at once. The burst was the worst gap, and spreading it lowered the p99 by 4 to 21%. The
p50 is 3 to 5 times that of one put, because a commit is six writes and the nodes shared four cores. On an idle machine, the
ratio of the p99s was [2.84](quorum-costs.md#dataset-commits).

## Mistakes

- **Cached absences.** The delete of a part refilled each subscriber's copy with an absence. At 600 a second, those would
  fill every cache and directory, and each failover would revalidate them. The owner now drops these copies.
- **A restore did not repair.** A reader loaded the manifest before the commits, so after the loss of a manifest even
  `import --overwrite` gave an unreadable generation. Loading now starts at the last `clear`.
- **Uploads extended the collection timer.** One key served all transactions. A publisher that called `upload_values` in
  each one never collected: 105 blobs remained after 100 commits of one entry. And the commit of one upload shortened the
  timer again, so a concurrent upload expired within a second instead of a minute. Each transaction now has a lease of its own,
  which holds back only the oldest accepted epoch. Skipping the collection while any lease exists would keep the leak.
- **A full head refused its repair.** Without its manifest, a head cannot be compacted, and was full after 1,710 commits. It
  then refused `clear` too, so such a commit now has a reserve.
- **Comparing an import.** One read for each entry took 25 s for 100,000 entries; batches take 0.8 s.
- **Eight bytes in each log entry.** The generation was first encoded in every `WriteOutcome`. That failed
  `ExcessWritesAreRefusedAndTheOthersFinish` with 700 writes against a bound of 700, and so did a shorter encoding, with 698.
  Ten seeds had a mean of 717 before and 719 with the shorter one, so the test's seed is merely near its bound. A flag in the
  status byte now leaves all other writes unchanged.
