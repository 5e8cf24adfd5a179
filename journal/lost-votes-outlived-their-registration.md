# Lost votes outlived the registration that had replaced them

**Found by** the simulator, as `data_lost` in seed 95292 on 69053024. No write was lost: the shards awaited the acceptance that follows a forced repair, which needs a quorum.

**Symptom.** A daemon registered with an empty disk, and stopped. `repair-etcd --force` then let that registration take effect, and left two voters.
The next daemon on that disk counted as one without votes, so no entry took effect again, and the status asked for a second `--force`.

**Cause.** `last-record.bin` says that its votes are incomplete until its writer learns that its own registration has taken effect. A successor
believed the file, although the log showed that effect.

**Fix.** The file is complete if its last position, which follows the registration, is an entry of the log that has taken effect. That is the same
condition, checked by the successor. It costs nothing.

**Test.** `SuccessorOfARegistrationThatHasTakenEffectHasItsVotes` needs only `declare-destroyed --force`. With the fix alone, the seed passes on that commit.
