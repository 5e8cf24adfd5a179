# A deleted shard record emptied the shard, and an unreadable one gave a false `data_lost`

**Found by** a model that read the code, and a model tester. Release 0.3.0 has both bugs.

**Symptom.** One shard's key was deleted from etcd, and no node noticed. A starting node took the initial members as current.
If they had crashed, it answered `data_lost`. If they had drained and now started together, they served the shard empty and
acknowledged writes that a rebuild then dropped.

**Cause.** A shard without a record has its initial members, and each check of etcd looked only at the newest record.

**Fix.** No record is ever deleted, so a count reveals a deletion.

- etcd counts all keys of a range before it filters them by revision. If a poll's count is too low, the node reads all records
  and verifies the missing one, after which it refuses etcd as after any restore.
- A greeting has the number of records, and a starting node refuses a snapshot that has fewer.
- `last-record.bin` has the epoch of every shard instead of the first, for a start at which no node answers.

**Cost.** No shard fails over until the key is put back or etcd is rebuilt. That includes the record of a removed node.

**An unreadable record.** A node that had been paused while all members were replaced, and then read the damaged record from
etcd, kept its old one. It answered `data_lost`, or `unavailable` until the repair. Now it reports no loss for such a shard,
and asks a peer for the last readable record while the owner that it knows is silent.

**Tests.** `tests/operations/test_damaged_shard_records.py`.
