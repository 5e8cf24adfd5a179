# The disk log moved to the mount point of its unmounted volume

**Found by** a model tester: after `umount --lazy` of the log volumes, all nodes were ready again. A power loss and a normal boot then took 200 of 200 durable puts.

**Cause.** The fix of [the late mount](late-mount-split-the-log.md) took the bare mount point for a new, empty volume, and wrote all checkpoints there.
The volume hid them at the next boot.

**Fix.** The writer remembers the path of its directory descriptor in `/proc/self/fd`. A mount over the directory leaves that path alone, while a detachment or a rename changes it.
In that case each batch fails until `persistence.directory` leads to the same directory again. Device numbers cannot tell the two cases apart, because both change them.

**Cost.** A node whose log directory is renamed now stays failing too, where it used to start a new log. If all members of a shard lose their volumes, its writes fail.

**Test.** `test_log_of_an_unmounted_volume_fails_until_the_volume_returns`.

A [start without the volume](start-without-the-log-volume.md) needed a further fix.
