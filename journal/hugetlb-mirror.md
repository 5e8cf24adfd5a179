# A mirror on hugetlb pages

**Problem.** Each of 32 workers has its own page tables for the mirror, so a cold hit finds their entries in no cache. Linux shares the page tables of a hugetlb file between processes.
We decided beforehand to build such a mirror, as an option, only if it halves the slow cold reads.

**Method.** `page_table_cost` makes the loads of a hit in 32 paced workers. Three variants take turns every 0.5 s. Threads show what sharing all page tables and TLB entries gives.

| Cold reads above 1 µs, %: within 512 MiB / in the whole file | Processes | Hugetlb processes | Threads |
|---|---|---|---|
| Four cores of a busy guest, 8 GiB | 15.5 / 41.8 | 11.9 / 33.7 | 8.7 / 28.5 |
| The same, 6 GiB | 13.8 / 38.0 | 8.8 / 19.9 | 4.4 / 15.9 |
| The same | 11.4 / 36.1 | 7.0 / 23.5 | 4.1 / 14.4 |
| The same | 5.1 / 19.2 | 2.2 / 8.0 | 1.4 / 6.5 |
| Mean of 80 machines with four cores, 4 GiB | 8.9 / 15.4 | 4.4 / 9.0 | - / 10.2 |

**Decision: not built.** It removes 19 to 58% of the slow cold reads, about 40% on average, and none of the slow hot ones. Values beyond the first 16 MiB cause about 2 of the 3 points of
slow hits that remain after [reader-addresses.md](reader-addresses.md), so we estimate a gain of 0.8 points, for operators who reserve a pool.

**What stands in the way.**

- A page table is shared only for an aligned gibibyte. The start of the mirror now shares that of the C library instead, which gains more. Having both needs two mappings.
- When a session ends or a worker forks, `RetainedPages` replaces and unmaps ranges of 4 KiB. A hugetlb mapping splits only at 2 MiB.
- Pages that the daemon frees return to the pool and not to the kernel, so the heap could not use them, and the memory limit relies on that.
- An exhausted pool raises `SIGBUS`, so the whole file must be reserved. `get_sealed_file_size` accepts only tmpfs.
