# Where a worker maps the mirror

**Problem.** On 400 virtual machines, 4.8% of the served reads missed 1 µs, and a fifth of the hits on `tables` and `intermediates`.
[hot-placement.md](hot-placement.md) had moved the values together, and [inline-hit.md](inline-hit.md) had shortened the code.

**Method.** Three nodes of `reference_node.toml` ran on four cores of a busy 32-vCPU EPYC guest, with 3,000 `positions` and two readers
each, and 2,000 to 8,000 `tables` per node (3.6 to 11.8 GiB). An uncommitted change to the benchmark gave each worker another variant of the hit every second, so
all variants ran at the same time, and classified each hit outside its timer. "Slow" is the share of hits above 1 µs. Figures are comparable only within a run.

## What a cold hit waits for

The guest has no performance counters, so the counts below are inferred from timings and from the page tables' structure.

- **A miss of the L2 cache costs 150 ns.** A pointer chase over 8 MiB already takes that long, so the L3 cache hardly helps.
- **The host appears to use 4 KiB pages.** A chase over 512 lines in huge pages took 1.5, 3, 8 and 15 ns per load with strides of 4, 16, 64 and 256 KiB. With TLB entries
  of 2 MiB, the first three would be equal. So each guest page, page tables included, also needs an entry of the host's last table.
- **A worker probably starts each tick with an empty TLB,** because Linux keeps six address spaces per core and a core serves more workers.

| Part of a hit | Dependent misses when cold | Overlaps with |
|---|---|---|
| The mirror's own page table | 3: its entry in the parent table, the host's entry for it, and the header's entry in it | Nothing |
| Hint, and the lease in the header | 1 | The slot, which holds the key |
| Value, in the first 16 MiB | 2: the host's entry, and the line | The clock and the pin |
| Value, in the rest of the hot zone | 1 or 2 more: the worker's and the host's entry for its huge page | |
| Value, in the arena | 1 or 2 more again, for the page table of its gibibyte | |
| Pin and read log | Up to 5, with a last-level page table of their own | All the above |
| Code, thread state and reader object | 0 to 2; these pages are mostly warm | |

`read_floor` has no hint, and one private pin on a warm page; its values lie within 512 MiB. Before the change, with 8,000 tables:

| Hit | Share, % | Slow, % | Mean, ns |
|---|---|---|---|
| Not the first after a wake-up | 68 | 2.4 | 376 |
| First, on the same core as before | 28 | 6.1 | 511 |
| First, on another core | 4 | 24.8 | 666 |
| `tables` in the first 2 MiB; 16 MiB; 128 MiB | 0.6; 0.7; 0.6 | 2.4; 3.2; 10.1 | 455; 574; 777 |
| `tables` in the last small tier; the large tier; the arena | 0.4; 1.3; 1.3 | 27; 5.5; 67 | 948; 600; 1,131 |

So 62% of the slow hits were first reads. They waited for page tables that only the mirror and the region use.

## Decision

The C library and the vDSO are in use whenever a worker wakes, and above them lies a random gap of up to 1 TiB below the main stack. The worker maps its region directly
above the dynamic loader, and the mirror at the next multiple of 16 MiB. The address is only a hint to `mmap`. No layout changed, so each release works with the other.

| Slow hits, % | 4,000 tables | 2,000, three runs | 8,000, two runs | Kept |
|---|---|---|---|---|
| Before | 5.49 | 4.28, 4.22, 4.14 | 4.96, 4.33 | |
| Only the mirror and a second mapping of the index moved | 5.20 | | | |
| Only the region moved | 5.03 | | | |
| Both, and that second mapping | 4.37 | | | no |
| Both, with the mirror aligned to 2 MiB | 4.24 | 2.76, 2.81, 3.35 | 4.25 | no |
| **Both, aligned to 16 MiB** | | **2.77, 2.70, 3.12** | **4.07, 2.69** | yes |
| Also the read log on the pin's page (a bound) | | 2.81, 2.67, 2.93 | 3.92 | no |
| Also the reader object on a page that the caller has just used | | 2.74, 2.57, 2.91 | 3.73, 2.62 | no |

That is 18 to 38% fewer slow hits. The two walks run in parallel, so moving only one file gains little. The last two rows need a new layout for 0 to 8%.
In the last run, first reads on another core fell from 24.8% to 10.1% slow, `tables` from 23.0% to 17.4% and `intermediates` from 13.0% to 9.3%.

The unchanged benchmark confirmed it, with 1,000 tables and a library that switched all workers between the two addresses every 3 s: 1.84% of all reads were slow
against 2.67%, in 20 s of each. Single seconds ranged from 1.1 to 2.9% and from 1.3 to 4.9%. Two earlier runs of this kind switched on the progress lines, whose period drifts,
and gave about 3.5% against 4.1%, and no difference.

Whole runs of 12 s with 2,000 tables alternated with release 0.5.0, and `read_floor 1 32 1000 1 10` ran at the same time on the same cores. The new build has all other changes since that release too.

| Reads above 1 µs, misses included, % | All | `tables` | `intermediates` | `read_floor` | All, divided by `read_floor` |
|---|---|---|---|---|---|
| 0.5.0 | 4.04, 2.87, 2.13 | 17.3, 13.6, 10.2 | 14.9, 11.2, 7.6 | 5.74, 4.01, 2.60 | 0.70, 0.72, 0.82 |
| Now | 1.85, 1.88, 1.42 | 13.8, 10.1, 7.5 | 7.6, 7.9, 6.0 | 2.99, 3.31, 2.28 | 0.62, 0.57, 0.62 |

So `read_floor` is no lower bound on shared cores: it has no hint, and maps its file far from the C library.

**On 400 machines** with 1.5 TB, all workers switched between the two addresses in periods of 6 s, among other changes. A regression gave **0.73 ± 0.17 points more reads within 1 µs**,
which is about a seventh of the served reads that were slow, and less than on one machine. The hits on `tables` remain the slowest: 78.0% of their reads were within 1 µs, over all periods.

**Huge pages.** After 30 s of the load on 11.8 GiB, a worker mapped all 12,353,536 KiB of its mirror with huge pages. On the 400 machines, with a median of
17.9 GB, `coblob_mirror_huge_page_bytes` equaled the used total memory in every sample of 240 s. The workers' mappings were not recorded there.

Warm hits, alternating within one process, six processes: 38.1-51.1 ns against 38.1-50.1 ns, a mean of 0.3 ns more.

**Costs.** The main stack of a program that raises `RLIMIT_STACK` later can count on only 16 GiB; before, it usually found hundreds. Only the first connection of a process gains,
so not one that follows a restart of the daemon. The hot zone and the index now usually span two page tables.

**Not built.** Deriving a value's page from its key's hash would start the walk before the hint arrives. But a prefetch that misses the TLB delays the clock read by 110 to 220 ns,
which every hit on a hot key would pay. A view is contiguous, so the first line of a large value cannot move without the rest.

**Test.** `ReaderAddresses` in `mirror_test`.
