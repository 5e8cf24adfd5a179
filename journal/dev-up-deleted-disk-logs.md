# `coblob dev up` deleted the disk logs of a killed cluster

**Found by** a model tester, who repeated the command after a reboot.

**Cause.** It looked only for `replicas.bin*` before it removed the previous cluster.

**Fix.** Segments of a disk log count too, so it changes nothing and names `dev restart` and `dev down`.

**Test.** `test_up_keeps_the_disk_logs_of_a_killed_cluster`.
