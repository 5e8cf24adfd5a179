# Peer transport

Figures are from `build/bin/transport_benchmark` on a 32-vCPU AMD EPYC guest, over loopback. Other jobs were running
unless a figure is marked quiet. Under load, the same 512 B round trip took from 23 to 321 µs, so system calls and bytes
were counted where time could not decide.

## System calls per frame

The floor is three: `epoll_wait`, one read, one write. Asio 1.22's source shows what each way of waiting adds.

| Option | Extra calls per frame |
|---|---|
| `async_wait`, then read | one `epoll_ctl` (from the source; seen with `strace` on the worker socket, which uses it) |
| `async_read_some` | one read that returns `EAGAIN`, and it needs a buffer per idle connection (from the source) |
| An operation on Asio's reactor that completes on each edge (`EdgeWatcher`), chosen | none |

`strace -c` over 2,000 frames: 2,015 `epoll_wait`, 2,009 `recvmsg`, 2,002 `sendto`, 22 `epoll_ctl`. The price is one class
that depends on `asio::detail`. Quiet round trip, one run: 160 µs plain, 144 µs with TLS, 106 µs on blocking sockets.

With edge triggering, "a short read means drained" misses a FIN that arrives with the data, so a killed peer would go
unnoticed until the next write. `TCP_INQ` reports unread bytes, and a pending FIN, in the same `recvmsg`.

An idle connection holds no buffer: all connections read into one 64 KiB buffer, and only a partial frame is copied.
Heap per socket in a burst of 400 connections, including each node's first-use allocations: 4.3 KB, or 37 KB with TLS.

## Recovery after a partition

Time from the end of silent packet loss until the next frame arrives, two runs each:

| Partition | No `TCP_USER_TIMEOUT` | 1 s, with a connect timeout of 300 ms |
|---|---|---|
| 0.7 s | 30, 41 ms | 41, 41 ms |
| 8 s | 30, 6,845 ms | 202, 184 ms |

Without the timeout, the result depends on where the partition ends in the exponential backoff. With it, the frames in
the socket buffer are lost and the protocol retries. `TCP_THIN_LINEAR_TIMEOUTS` is on in both columns, and was not
measured by itself.

## Large values

A pull runs as a coroutine on one of up to four lazily started threads. A thread per transfer was rejected without a
trial: it is unbounded when 400 nodes pull from one, and with a bound the queued requests exceed the stall timeout.

The first version took 44 ms for 64 MiB (quiet), against 16 ms for a bare stream in the baseline. The profile showed
wake-ups and softirqs, with only 21% in the two copies. The first guess, too many small reads, was wrong. The host's
congestion control was BBR, which paces even loopback. Milliseconds per 64 MiB, alternating runs:

| Change | Plain | TLS |
|---|---|---|
| None (BBR) | 39, 45, 47; 45, 34, 52 | 87, 92, 82; 85, 98, 136 |
| Reno | 31, 27, 24; 22, 22, 29 | 72, 72, 66; 78, 73, 107 |
| CUBIC | 24, 25, 25 | 80, 70, 62 |
| Reno, `SO_RCVLOWAT` of 256 KiB | 31, 25, 20; 30, 29, 34 | 90, 122, 56; 64, 101, 136 |
| Reno, slices of 1 MiB instead of 256 KiB | 23, 25, 22; 23, 32, 27 | 70, 75, 67; 82, 89, 128 |
| Reno, OpenSSL's default read buffer instead of 96 KiB | | 115, 104, 73; 58, 114, 92 |

Only the congestion control is clearly outside the noise. Loopback connections now use Reno, which an unprivileged
process may select here and CUBIC not. This helps local clusters only: other connections keep the host's choice.

A node forwards the prefix of a value that it is still receiving. With each connection paced to 24 Mbit/s, so that
links and not cores are the limit, 8 MiB reached a binary tree of 400 nodes in 2.83 s and one node in 2.77 s (three runs
each, within 0.2%). On real machines two children share the parent's link, so this predicts 2.04 times one transfer.
Unpaced, 15 nodes got 64 MiB in 36 to 55 ms.

### Resuming

At first a stall discarded the received bytes and failed every node below. On 400 machines with round-trip spikes of 0.5
to 2 s, whole subtrees restarted from byte 0 at the owner, and a large value had not arrived after 30 s. Now a failed
pull's bytes stay shared for four stall timeouts, and the next pull, from any source, starts at their end. A relay that
waits sends empty chunks, so its children wait for up to four stall timeouts, yet notice a paused relay after one. The
figures above precede this change.

The children's wait was then cut to two stall timeouts, because two nodes can pull a value from each other and only this
timeout ends that ([simulator.md](simulator.md#second-reading)). Its cost under round-trip spikes was not measured.

## TLS

OpenSSL reads and writes through a custom BIO, so one system call carries many records and `SIGPIPE` cannot occur.
Handshakes run on two other threads. When one node connected to 400 peers at once (quiet, one run), that took 1.08 s
with TLS and 0.11 s without, and its control thread used 30 ms and 75 ms of CPU time.

`coblob bench workloads/reference_local.toml --set duration_seconds=6 --set warmup_seconds=2`, with and without `--tls`,
alternately. The first plain run was starved of CPU by other jobs and reached 62% of the offered reads.

| | Plain | TLS |
|---|---|---|
| Reads within 1 µs | 48.6, 85.3, 84.8% | 86.5, 83.5, 84.0% |
| Daemon cores per node | 0.53, 0.47, 0.53 | 0.55, 0.59, 0.61 |
| Write p50 | 13.4, 3.5, 1.8 ms | 3.0, 2.8, 2.4 ms |

One TLS pull is limited to about 0.9 GB/s by one core at each end, with 46% of the CPU time in libcrypto. Not tried:
striping a value over several connections, and kernel TLS, which this kernel lacks.

## Toolchain findings

- Asio 1.22 selects `aligned_alloc` or `operator new` by the include order of each file, and AddressSanitizer reported
  the mismatch. The build defines `ASIO_DISABLE_STD_ALIGNED_ALLOC`.
- Clang 14 cannot compile coroutines with `-fsanitize=function`, so the fuzz preset turns that check off.
