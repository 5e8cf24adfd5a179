# The resident size of a worker

**Problem.** `connect` maps all of the node's used memory, so a worker that had read 512 B showed 1.2 GiB resident, and Dask killed it at its limit of 1 GiB.

| Option | Result |
|---|---|
| Do not prefault | Not enough. A read maps a whole huge page and nothing unmaps it, so 500 small reads, or a scan of 1 GiB of tables, reach the same size. |
| Unmap from the background thread | Rejected on paper. It runs every 200 ms and Dask samples every 100 ms, while a worker maps 1 GiB in a few milliseconds. |
| Unmap when a view closes | Rejected on paper. Each read would take a page fault, also that of one hot key. |
| Record the huge pages of each read, and unmap those without a view above 128 MiB for each client | **Failed with a real Dask cluster.** Each task unpickles its own client, with its own mapping, and a worker holds dozens at once: 680 MiB after a second, and `KilledWorker`. |
| Let unpickled clients share one connection | Rejected: a task that closes its copy would close the others. |
| **The same limit for all clients of a process** | Two workers with 600 MiB each read 3 GiB, and neither is restarted. |

A lookup that an application has inlined cannot record pages. Such a client therefore sets the layout version in its lookup object to 0, which already sends every
lookup to the library. Clients that prefault pay one comparison in a cache line that they read anyway.

`MADV_DONTNEED` only removes the mapping of a shared page, but it discards a private one. Overlays and the copies after the daemon's exit are private pages at the
addresses of views. So unmapping skips pinned pages, and excludes the mapping of an overlay with a mutex.

Prefaulting stays the default: without it, a first read took 4.8 µs instead of 0.96, and reads of random keys in 1 GiB took 7.3 µs instead of 0.6
(`time_prefaulting.py`, a busy machine). One hot key costs the same.

## Other charges that we looked for

- Prefaulting does not commit pages that the daemon has freed, because the published range ends before the first of them.
- The staging file keeps the pages of a large write for 5 s, and 1 MiB for good. Those are the worker's own writes.
- A buffer now takes one page more, because its token has a page of its own so that `O_DIRECT` can fill it.

## Free-threaded Python

The module's shared state is small: the failure logs, the clients that the exit waits for, and two caches. One critical section on the module guards it. Like the GIL,
it is suspended during a blocking call and a fork, so no wait or fork handler had to change. A `std::mutex` would deadlock with the interpreter's stop-the-world pauses.
The initializers of local statics can too, so they now run at the import. Cached reads take no lock.
