# An incomplete joiner kept a shard that a backup could serve

Found by a model tester, on real processes.

**Symptom.** After the owner's crash, an empty joiner took over, and the shard was `unavailable` for 50 s although a
complete backup ran.

**Cause.** The complete backup has a fixed lead of 187 ms in a takeover, which a round trip of 100 ms or a stall of etcd
exceeds. The joiner then served nothing until its backfill ended.

**Fix.** An incomplete owner hands over as soon as a complete backup that is not draining has answered it. A longer lead
would only move the threshold.

**Cost.** One more term in such a failover.

**Test.** `IncompleteOwnerHandsOverToACompleteBackup`; mutation `incomplete_owner_keeps_its_shard`.
