# The rate of a refill

A refill of an empty node ran at 0.26 GB/s, the default of `protocol.backfill_bytes_per_second`. The target is 2 GB/s or the spare rate of the link, with
a p99 of the other calls within twice its usual value. The rate is met for large values. The p99 is not, and was not with the old limit either.

## Changes

- The default limit is 4 GiB/s. The congestion controller already limited repair on a busy link, and the old limit protected no link below 2 Gbit/s.
- Four pages are in flight, and had 256 KiB each. They now hold what 2 GB/s needs for the round trip without its queueing delay, and at least
  32 KiB. A first version included that delay, which the pages raise themselves. The smaller pages alone [halve the write p99](speed-limits.md#refill) in two of three runs.

## Measurements

`tools/probes/time_refill.py`: three nodes on an idle 32-core AMD EPYC guest, loopback, three runs. One worker makes a miss and a write at a time.

| Values | Limit | GB/s | Miss p99, ms: before; during | Write p99, ms: before; during |
|---|---|---|---|---|
| 1 MiB | 4 GiB/s | 2.11, 2.37, 2.08 | 0.44-0.62; 1.37-1.38 | 0.63-0.82; 2.21-2.40 |
| 4 KiB | 4 GiB/s | 0.64, 0.55, 0.55 | 0.38-0.51; 1.95-2.62 | 0.59-0.76; 3.24-3.56 |
| 4 KiB | 256 MiB/s | 0.21, 0.21, 0.22 | 0.36-0.50; 2.07-2.68 | 0.53-0.71; 3.46-4.14 |

With `--link-mbit`, one run each on four cores of a busy machine, and with that first version of the page size:

| Link | 4 KiB values | 1 MiB values |
|---|---|---|
| 1 Gbit/s | 0.12 GB/s; write p99 from 2.4 to 10 ms | 0.12 GB/s; from 1.9 to 21 ms |
| 5 Gbit/s | 0.48 GB/s; from 1.3 to 6.4 ms | 0.55 GB/s; from 3.2 to 6.2 ms |

## What limits it

- Values of up to 128 KiB travel in pages, so both control threads copy them. A profile of the joiner had 17% in `memmove`, 7% in the socket's copy and
  about 9% in page faults. 2 GB/s would need pages that other threads transfer, as they do large values.
- A lower limit does not lower the p99. Its token bucket refills at each tick, so the pages come in bursts at full speed, and over 1% of the calls meet one.
- On a limited link, the credit windows of large values keep 1 to 2 MiB in flight, which is 8 to 17 ms at 1 Gbit/s. The controller tolerates that
  queue, because it cannot tell it from a busy machine. Repair would need a smaller window than puts.
