# A put after an uncommitted delete gave `out_of_memory`

**Found by** a model tester, after the fix for [concurrent overwrites](concurrent-overwrites-out-of-memory.md).

**Symptom.** Six workers put and deleted one key in full nodes that had room for it. With 20 kB, 373 of 12,160 puts failed, and with 300 kB, 48 of 2,009.

**Cause.** The owner computes a put's growth from the end of its log, and a member adds it to its own. A member that had not received the
delete so counted the key twice, and its refusal was final.

**Fix.** If the key's committed blob or one of its uncommitted entries is larger than the state from which the growth was computed, the owner
answers `resource_exhausted`, which the origin retries. Afterwards none of 11,215 and none of 3,887 puts failed.

**Bug of that fix**, found by a second model tester. A put that could never fit was retried for as long as others overwrote its key with
varying sizes: 11 of 48 ended after 3.8 s as `resource_exhausted`. The member's refusal now says how much it could reserve, and the owner
retries only if the least possible growth fits. `PutThatFitsBesideNoVersionOfItsKeyFailsWithoutWaitingForACommit` fails without that.

**Cost.** A put that misses by less than the variation of its key's size is still retried while that key shrinks.

**Tests.** `PutFitsAfterADeleteThatAMemberHasNotReceived` fails without the fix. `PutThatDoesNotFitAfterAnUncommittedDeleteFails` checks the retry's end.
