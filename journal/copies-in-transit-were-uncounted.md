# Private copies in transit and pages of listings were in no budget

**Found by** model testers. Five workers that each received a copy of 40 MiB took a cgroup of 192 MiB to 258 MiB. Each socket of a paused worker could also hold a page of 2 MiB.

**Cause.** The kernel charges a memory file to the daemon that wrote it, and the file had no reservation. A socket without memory could always start one full listing.

**Fix.** A file takes a reservation in `memory.total` before it is written, and keeps it until the worker has read it or the daemon has revoked it. From worker protocol 7, a value travels in parts
of 8 MiB, one value at a time. A listing without memory gets a page of 64 KiB, and the client asks for the rest.

**What failed.** A reservation for the whole file. A node of 256 MiB could then never hand out a value of 160 MiB that had no view, and by calculation a full default node could not export one of 256 MiB.
Each large copy would also have evicted its size from the cache.

**Open.** A library of 0.5.0 needs the whole file. It gets one after 250 ms even without room, so that its reads keep working.

**Tests.** `test_copies_of_a_value_that_does_not_fit_twice_stay_within_the_cgroup`, `test_file_replies_to_paused_workers_stay_within_the_memory_limit` and `ChannelMemoryTest.ListingsOfManyWorkersGetShorterPages`.
