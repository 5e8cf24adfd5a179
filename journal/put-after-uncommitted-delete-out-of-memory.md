# A put after an uncommitted delete gave `out_of_memory`

**Found by** a model tester, after the fix for [concurrent overwrites](concurrent-overwrites-out-of-memory.md).

**Symptom.** Six workers put and deleted one key in full nodes that had room for it. With 20 kB, 373 of 12,160 puts failed, and with 300 kB, 48 of 2,009.

**Cause.** The owner computes a put's growth from the end of its log, and a member adds it to its own. A member that had not received the
delete so counted the key twice, and its refusal was final.

**Fix.** If the key's committed blob or one of its uncommitted entries is larger than the state from which the growth was computed, the owner
answers `resource_exhausted`, which the origin retries. Afterwards none of 11,215 and none of 3,887 puts failed.

**Cost.** A put that does not fit is also retried while its key shrinks. In those runs, all 5,622 such puts still gave `out_of_memory`.

**Tests.** `PutFitsAfterADeleteThatAMemberHasNotReceived` fails without the fix. `PutThatDoesNotFitAfterAnUncommittedDeleteFails` checks the retry's end.
