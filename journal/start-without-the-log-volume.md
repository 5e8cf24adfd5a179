# A start without the log volume lost durable writes

**Found by** a model tester, also in 0.5.0. The daemons restarted while their log volumes were unmounted, and were ready. A power loss and a normal boot then took 100 of 100 keys.

**Cause.** A bare mount point looks like a new disk. The new log went there, the records released the old one, and the next mount hid the new one.

**Fix.** The log directory has a random ID in `log.id`, and the state directory names it and its path in `expected-log.id`. A daemon that finds another ID, or none, at that path
writes no segment. Its disk counts as failing, so the records keep the old log until another member has the shard on its disk. An operator who has replaced the disk deletes `expected-log.id`,
which a running daemon notices within 8 s. An empty volume that is mounted over the log of a running daemon gets all checkpoints, as before, and becomes the expected one.

| Option | Verdict |
|---|---|
| Exit at the start | Not built. A late mount at boot would take the replicas in memory and the workers down too. |
| Record the mount point, so that a new disk needs no step | Not built. In a container or under `ReadWritePaths=`, a bare directory of the host is a mount point too. |
| Record the ID of the file system | Not built. It misses a bind mount from the same file system, and XFS derives it from the device number. |

**Cost.** A replaced or emptied log disk needs that one step, unless the state directory was lost with it. Two small synced files at the first start.

**Limit.** A node whose state directory is on the missing volume too has the inputs of a new node.

**Tests.** `test_restart_without_the_log_volume_loses_no_durable_write`, `test_replaced_log_disk_is_used_once_it_is_confirmed` and `WriterRefusesAnyLogButTheLastOneAtTheSamePath`.
