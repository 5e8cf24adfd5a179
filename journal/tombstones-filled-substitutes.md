# Tombstones filled empty nodes during a restart

**Found by** a model tester. While one node was away on SIGUSR2, workers wrote short-lived keys of 1,024 bytes. After a million keys, each daemon had
273 MiB of private memory, and puts gave `out_of_memory` beside 1 MiB of replicas.

**Cause.** An incomplete replica keeps a tombstone of each deleted key. No budget counted them, and a substitute delays its backfill for minutes.

**Fix.** A tombstone counts in `memory.replicas`, as its key plus 96 bytes. A delete cannot be refused, so counting alone would only fail puts earlier. A joiner
therefore starts its backfill, despite a delay or a lack of memory, once its tombstones exceed the bytes that it has yet to copy: the copy then frees more than it takes.
Tombstones of up to a 64th of the budget start none. The tester's case ends with 37 MiB of private memory after 1.5 million keys, and no failure.

**Rejected.** Omitting tombstones before the backfill starts. The substitute and the saved file of the restarting node are together the third copy, and
without tombstones that copy would revive deleted blobs.

**Cost.** Such a shard is complete before the restarted node returns, so that node does not rejoin it. During the copy, a node holds both the tombstones and the blobs,
and can briefly exceed its repair limit by the size of four shards.

**Open.** A model tester filled four nodes to 91% of `memory.replicas` and restarted one. After about 180,000 short-lived keys, tombstones had taken the free 9%, and puts
gave `out_of_memory` for the rest of the restart. 0.5.0 accepted them, in uncounted memory. An earlier backfill cannot help, by calculation: the rule above already starts each
backfill that fits, and here the copies would take 121% of the budget.

`SubstituteWithoutMemoryForItsBackfillAcceptsShortLivedKeys` is the expected failure.

**Undone: omitting tombstones** (586dee3f). An entry said that it created its key, a joiner kept no tombstone of a key that was absent at its base, and a backfill ignored the versions that the log had covered.
That ended the failed puts, and passed 3,000 seeds. But it revived deleted keys:

| Found by | History |
|---|---|
| A model tester, on real nodes | The key existed at the base of an earlier joiner. The later joiner ignored that one's tombstone, lowered its base, and took the old value from a removed member. |
| A random model of the copies, after a repair of the first | Not traced. By reading: a joiner merges the tombstone of an earlier delete, and a reader whose retired replica has the later value keeps that value. |

Failed puts during a restart are the smaller harm. `ReplicaCopyTest.AnyOrderOfCopiesGivesTheBlobsOfTheLog` is that model, and a further attempt should begin with it.

**Tests.** `TombstonesCountUntilTheirKeysReturn` and `ShortLivedKeysEndTheDelayOfASubstitute`. `KeyThatIsDeletedBeforeAndAfterTheBaseOfAJoinerStaysAbsent` is the first history above, and fails on 83f4adc2. Seeds with small memory check `uncounted_tombstones`.
`ManyDeletedBlobsAreFreedInSteps` had relied on a substitute whose tombstones were free. It now has memory for them and holds that node's backfill; its limit is unchanged.
