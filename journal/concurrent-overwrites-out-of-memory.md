# Concurrent overwrites that fit gave `out_of_memory`

**Found by** a model tester who read the fix for [concurrent puts](overfull-cluster-loses-a-member.md).

| Symptom | Cause | Fix |
|---|---|---|
| Two workers overwrote one key with 64 MiB and with 1,000 bytes less, in nodes with 50 MiB free. 5 or 6 of 30 puts failed. That fix had introduced it. | If a key shrank while its write waited for consent, the owner asked the members for the whole value, to save further rounds. Their refusal is final. | It asks for the new growth. Each round raises the reservation, and the attempt's deadline ends them. |
| At 99%, about 40% of concurrent small overwrites of 7 keys failed, with sizes 4 bytes apart. 0.3.0 has this too. | A member subtracted the blobs that its log replaces, but not the entries that later entries replace. | `Replica::get_replaced_bytes` includes them. Spares already counted that way, and now share the function. |

Afterwards none of 90 and none of 2,409 such puts failed.

**Tests.** `OverwriteOfAKeyThatShrinksMeanwhileNeedsOnlyTheDifference` and `UncommittedOverwritesOfOneKeyCountOnce` gave `out_of_memory`
without the fixes.
