# `EXEC` committed although a watched key had changed

**Found by** model testers; the second case was a documented limit of 0.5.0.

| Trigger | Cause | Fix |
|---|---|---|
| The parser refused the `WATCH`, as for too many arguments. | The session never learned of it. | A refused request fails the next transaction, unless its name is known to be another. The count of arguments is checked after the name, since a tester found that a long `MGET` failed the transaction too. |
| An absent key was created and deleted again. | `EXEC` compared version 0 with version 0, and wrote with `if_absent`. | It compares the versions of the two absences, and the owner checks for a delete since then. |

**The first attempt** only compared the absences. A creation and a deletion between that read and the write still passed, in the first round of a test that raced them.

**The owner's check.** `kIfAbsent` with an `expected_version` also fails if the key may have been deleted after that version. The owner keeps the version of the last delete
in each of 64 buckets of keys, starting from its own first version, so it can refuse needlessly. A cached absence can be arbitrarily old, and would be refused
for ever. So the refusal has the owner's last version; the gateway reads the key again, and if it finds the same absence, repeats the write with that version.

An owner of 0.5.0 ignores the field, so only the race remains during an upgrade.

**Cost.** 512 bytes for each owned shard, and often a second round for such a transaction. If the node drops the cached absence between `WATCH` and `EXEC`, the new one can have another version, and `EXEC` aborts needlessly.

**Tests.** `test_refused_watch_aborts_the_next_transaction`, `test_watch_detects_a_key_that_is_created_and_deleted` and `test_watched_absent_key_conflicts_with_a_concurrent_creation_and_deletion`.
