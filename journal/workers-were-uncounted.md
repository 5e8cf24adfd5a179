# Idle workers got the daemon killed

**Found by** a model tester. On a full node of 256 MiB, the kernel killed the daemon at about 3,200 idle workers, while it kept 58 MiB of cached copies.

**Cause.** The daemon touches 32 KiB of each worker's region first, so its cgroup pays for them, and for the sockets. The limiter measured only anonymous memory.
Each socket could also keep 256 KiB of empty buffers.

**Fix.** A worker counts as 56 KiB, plus the pins, waiter counts and watch bits that the daemon reads. That evicts cached copies. Once nothing is left to evict, `connect` gives
`resource_exhausted`; the tester's node admits about 1,400 workers. Idle sockets share 16 MiB for their buffers. `mirror.private_bytes` in the status shows all memory outside the mirror.

| Rejected | Why |
|---|---|
| The worker touches the pages first | Libraries of earlier releases would not, and the kernel's objects remain. |
| Refusing a worker whenever memory is short | Large transfers cause short shortages. Workers may always take 8 MiB plus a quarter of the cache budget. |

**Cost.** Pins that the worker has written are counted too, up to 4 MiB for one with over 32,768 views.

**Tests.** `test_daemon_counts_the_memory_of_idle_workers` and `MemoryAccounting.WorkersEvictCachedCopiesAndAreThenRefused`.
