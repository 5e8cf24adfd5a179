# A worker with `mlockall` allocated the whole mirror

**Found by** a model tester. A worker with `MCL_FUTURE` connected to an empty node of 1 GiB and mapped 1,029 MiB, which outlived it.

**Cause.** Under `MCL_FUTURE`, `mmap` populates every accessible page, also the holes of a sparse file.

**Fix.** Large mappings start with `PROT_NONE`, are unlocked, and only then get their protection. `MLOCK_ONFAULT` was rejected: `MADV_DONTNEED` fails on
a locked range, so a worker without prefaulting could not bound its resident size. The test also caught a later mapping function that lacked these steps.

**Open.** `mlockall(MCL_CURRENT)` after `connect` populates the existing mapping, and Linux has no flag that exempts shared memory. The daemon could find and free those pages afterwards, which was not built.

**Cost.** Two more system calls for each mapping of 2 MiB or more. Such a worker's views and private copies of that size are not locked.

**Tests.** `test_worker_with_mlockall_maps_only_what_it_reads`; `test_late_mlockall.py` is expected to fail.
