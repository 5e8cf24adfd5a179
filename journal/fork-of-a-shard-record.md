# A fork of etcd was adopted if only shard records had changed

**Found by** a developer, by reading, and reproduced in the simulator.

**Symptom.** A running node that had refused a restored etcd adopted it once the other branch had a higher epoch and revision
for the shard. `--restore-records` merged the files of both branches.

**Cause.** Only node records have tokens. Any shard record with a higher epoch counted as a successor.

**Fix.** A member is in every record from its join epoch on. A `RecordMark` now has the members, and a record follows another only
if that has each member which joined by its epoch. Polls, handshakes, the admission and the rebuild all use this comparison.

**Still open.** A branch that has replaced all members of each changed shard, in later epochs, contradicts nothing. Random tokens of
a record's ancestors would detect it within their number, and need a new record format. A read of etcd at the known revision
fails after a compaction, and cannot help a rebuild. Neither was built.

**Tests.** `ForkWithAReplacedMemberIsRefused`, and the expected failure `ForkWithOnlyNewMembersIsRefused`.
