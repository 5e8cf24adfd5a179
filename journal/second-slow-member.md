# A second slow member waited for the first joiner

**Problem.** With timed backfills, 400 simulated nodes served far fewer reads and failed hundreds of writes. [We had suspected](full-size-moves.md#slow-members) that a second slow
member waits for the first joiner. We logged each record, each backfill request, each shard with a slow member and each slow write.

| Finding | Evidence |
|---|---|
| The suspicion was right. | All 175 failed writes were to a shard with a slow member and an incomplete replica. About 110 shards had a slow member at any time. |
| A weak owner kept a slow backup. | The root proposed a succession to the joiner, which ignores it until it is complete, and so never a replacement. |
| Most backfill delays were lost. | Only the owner knew of one, and only if it had the new level before the root's proposal. A handover, a second change or one plan with a search started the copy for good. |
| A joiner could copy from the weakest member. | The order of the sources included the joiner itself. |
| The plans were too small. | 16 replacements per 125 ms are five nodes per second. |

## Decision

| Change | Why it is safe |
|---|---|
| A second slow member of a large shard leaves at once. | Each write is still on three nodes. [We had rejected this](moves-on-busy-hosts.md#what-failed), because a crash of the owner then stopped the shard for a whole copy. A removed member now [rejoins and takes over](slow-holder-was-the-only-source.md). With persistence, the member stays until the joiner has a checkpoint. |
| Each member derives the delay from the record and the levels (`SlowHolders`). | It still ends after `backfill_delay`, or when only one complete member remains. |
| A recovered node also replaces a joiner that is copying. | It is complete sooner. |
| A joiner copies from the least weak member, and only one joiner from a weak owner. | |
| A joiner answers the misses for the keys that it has, which include all new keys. | It has each entry after its base. The simulated new keys are old ones, so we have no figure for this. |

## In the simulator

Each row is one run of 400 nodes with shards of 470 MB, after 5 s of warm-up. Runs with other seeds [differ by several points](traces-after-0.5.0.md).

| The earlier load with the full delays, 25 s | Reads served | Failed writes | Hot write p99 |
|---|---|---|---|
| Before | 62.2% | 175 | 3.4 s |
| A second slow member leaves; the larger plans; one joiner per weak owner | 78.0% | 2 | 2.7 s |

Our first version lacked the last two, and a node that was still weak rejoined a shard with one complete member, where it soon relapsed. Seconds 5 to 20 served 68.7%, against 53.0% before and 75.4% in the second row.

| The default load, 15 s | Reads served | Hot write p99 | Writes over 3 s, with the warm-up | Full backfills started | Copied + left | Record changes |
|---|---|---|---|---|---|---|
| Before | 90.7% | 1.74 s | 6,840 | 551 | 82 + 272 GB | 1,747 |
| After | 90.7% | 1.45 s | 604 | 134 | 19 + 356 GB | 2,345 |

No write failed in either. The run ends before the delays do, so it does not show how many bytes are saved for good. The record changes rise with the rejoins.

**Relieving more nodes did not pay.** 128 nodes with `--delay-feedback`, 15 s, one run each. Neither variant is committed; each changed one threshold in `capacity_estimator.cpp`.

| A node becomes slow | Reads served | Hot write p99 | New members |
|---|---|---|---|
| After a wait of 1 s, as now | 95.4% | 707 ms | 53 |
| After 0.5 s | 95.6% | 867 ms | 243 |
| Also with 40% less CPU time, without a wait | 95.5% | 850 ms | 375 |

In the recording of stolen time, 38% of the episodes with 45% less CPU time last over 30 s, and 22% over 60 s. A doubled delay would save two fifths of the copies, but keep those shards incomplete for longer.

## On 400 machines

1.5 TB, 270 s, on calmer hosts than those of the [earlier run](full-size-moves.md): 60 slow verdicts, where that had 64 in 120 s. These changes stayed on throughout, so the run does not show their own gain.
We infer the cause of a record from the verdicts of the seconds before it.

| Record changes | Load and preload, 184 s | Measurement, 270 s |
|---|---|---|
| Handover from a node that had just become weak or slow | 1,056 | 2,078 |
| Handover to a node that had been weak | 1,218 | 2,263 |
| Other handovers | 963 | 1,010 |
| A slow member leaves: the first; the second; a joiner | 1,684; 148; 87 | 1,205; 30; 28 |
| It rejoins | 993 | 842 |
| Another member leaves: beside a weak verdict; otherwise | 75; 858 | 43; 243 |
| Intents, completions and other records with the same members | 5,014 | 2,841 |
| Unknown, because it is the first logged record | 2,775 | 306 |

| Measurement | Earlier run, 120 s | This run, 270 s |
|---|---|---|
| Backfills; per slow verdict; share of the bytes sent | 594 GB; 9.3 GB; 18% | 305 GB; 5.1 GB; 6% |
| Shards with an incomplete replica: mean, most | 13%, 20% | 4.5%, 8.0% |
| Record changes per minute | 3,700 | 2,400 |

None of 40.5 million writes failed. 785 of 1,379 repairs ended with the original members, after a median of 19 s, and the others with a copy, after 42 s.

## What stands in the way

- **The load copied 604 GB instead of 158 GB,** and up to 31% of the shards had an incomplete replica. It had 134 slow verdicts, with a median wait of 2.7 s and only 28% less CPU time.
  We suspect the waits of staged writes, which count since this release, but have not traced it. The load took 108 s instead of 185 s.
- Half of the record changes are handovers that follow bursts of stolen time, also [without any load](full-size-moves.md#handovers). 563 weak verdicts hit 195 nodes, in the median without a reported delay.
- If all three members become slow, one stays the owner until a joiner has copied the shard from it. Both failed writes of the second simulation were to such shards.

**Tests.** `LargeShardMoveScenario`, `JoinerAnswersForAKeyThatWasWrittenSinceItJoined` and `OwnerAwaitsASlowMember`.
