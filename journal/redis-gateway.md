# A gateway for Redis clients

A machine without a daemon had no access to the store, and a forwarded socket failed with "Bad file descriptor". Redis clients exist for
every language, so `coblob-gateway` speaks RESP. It is a separate process on the public API, so its parser cannot stall a control thread.

## Rules of the first design that were wrong

These came from reading how redis-py sends its commands. The earlier rules were not built.

| First rule | Failure | Now |
|---|---|---|
| `MULTI` is an error. | The default pipeline of redis-py sends `MULTI`, its commands and `EXEC` at once. The commands would take effect one by one while the caller gets an error. | `MULTI` queues. `EXEC` runs a transaction that only reads or uses one key, and refuses any other without an effect. A failed `WATCH` fails the next `EXEC`, and a refused `SELECT` closes the connection, for the same reason. |
| Pending replies have a byte limit, so reading stops. | redis-py reads nothing until it has sent its whole pipeline, so both sides would block. | Execution stops, but reading continues, within one memory limit for all connections. Requests hold no views. |
| An oversized request closes the connection. | The client is still sending, so it sees a reset instead of the error, and retries. | The error is sent at the length header, and the parser discards the rest. |
| `SCAN` maps to `list`. | Clients parse the cursor as an integer, and a pool changes the connection between pages. | A table per process maps random cursors to keys. |

## One mechanism for atomic commands

A command works on a local state of its key, which is loaded on demand. The changes end as one write, conditional on the version that was read, and a conflict
repeats the command. That gives `INCR`, `APPEND`, `GETDEL`, `SET XX` and `WATCH` with one loop. A test compares 1,400 random pipelines and transactions with `redis-server`.

The first version kept a time to live by `stat` and `put`, which delayed the expiry at each `INCR`. `keep_ttl` and `set_ttl` replaced that.
A queue per key within the gateway avoids conflicts among its own connections: 3,000 connections that each sent one `INCR` of one key finished in 6.1 s on two shared cores, with no timeout.

## What linearizable reads cost

With 1,000 keys of 512 B and three local nodes on a busy machine:

| | Default | Linearizable |
|---|---|---|
| `get_cached`, best of 200 passes, three runs | 70-78 ns | 70-80 ns |
| Misses of the first read after a write | 0 of 1,000 | 1,000 of 1,000 |
| Its median | 1.2 µs | 154 µs |
| Misses of the second read | 0 | 0 |

The cost is needed. With default reads, `test_history_is_linearizable` failed in its first run, with `not_linearizable` and `client_regression`.

## Threads

The API has no asynchronous read. Event loops answer hits with `get_cached`. For anything else a loop lends the whole connection to a pool thread, which
continues the pipeline, so the order needs no queue of replies. Before a `GET` that misses, that thread prefetches the following `GET`s: a miss took 45 µs in a pipeline and 220 µs alone.

## Speed

[docs/gateway.md](../docs/gateway.md#speed) has the rates. With four server cores, the gateway is 1.0 to 5.8 times as fast as Valkey. Twice was reached in every run only with
512 B in pipelines of 128 and 16 KiB in pipelines of 16. With one core and one client, it is slower for unpipelined 512 B values in two of three runs, and equal within the noise for 16 KiB.

| Median CPU µs per `GET`, gateway / Valkey | 1 core, 1 client | 4 cores, 16 clients |
|---|---|---|
| 512 B | 10.2 / 11.2 | 15.1 / 20.4 |
| 512 B, pipeline of 128 | 0.49 / 0.91 | 0.65 / 3.14 |
| 1 MiB | 203 / 273 | 323 / 505 |

- Without pipelining, `perf` shows 87% in the kernel, and `strace` one `recvfrom` and one `sendto` per `GET`. Faster user code can gain at most 13%.
- In the slower case the gateway's core is only 70 to 78% busy, and Valkey's 84 to 88%, so the client is the limit. A guess is that it pays for waking the gateway more often. Polling before the sleep would test that.
- A value above 4 KiB goes from shared memory to the socket without a copy in user space. The copies of the kernel remain, and `vmsplice` cannot remove the first: nothing tells the gateway when the
  receiver has read the pages, so it could not release the view.
- Not tried: io_uring and kernel TLS. The gains of Reno on loopback and of the avoided copy were not measured separately.

## Polling

The guess above was right for single requests. A thread now polls for up to 50 µs if its last wait was that short, so an idle gateway does not poll. Three alternating runs,
with one core each for the server and the client, gave these ratios to Valkey:

| Value; pipeline | Sleeping | Polling |
|---|---|---|
| 512 B; 1 | 0.98, 0.96, 1.12 | 1.20, 1.06, 1.06 |
| 16 KiB; 1 | 0.88, 0.93, 0.97 | 0.96, 1.04, 1.01 |
| 16 KiB; 16 | 0.89, 0.79, 0.80 | 0.87, 0.65, 0.78 |

We kept it, because most clients do not pipeline. The last row stays below Valkey although the gateway uses less CPU time per `GET` there, so the client is the limit. We did not trace why it
spends more on the gateway's replies. The other cases were not repeated.

## Unsent bytes

With 16 KiB in pipelines of 16, the client's system time per `GET` varied between 4 and 6.4 µs, and Valkey's rate between 109,000 and 210,000, mostly with the pair of virtual cores. The ratios above came from one pair.
Our explanation, which no profile confirmed: the gateway queues 256 KiB at once, and on loopback the kernel transmits the excess over the window when the client's `recv` opens it, on the client's core.

| Variant, one pair of cores | Thousands of `GET`s per second, three runs |
|---|---|
| Unchanged | 150, 146, 135 |
| BBR instead of Reno | 113, 121, 122 |
| `TCP_NOTSENT_LOWAT` of 16 KiB; of 1 | 136, 154, 159; 143, 137, 150 |
| `SO_SNDBUF` of 64 KiB | 136, 143, 143 |
| 60 KB per turn of a connection; 30 KB | 136, 143, 141; 160, 141, 147 |
| Valkey | 120, 131, 119 |

That is too noisy to choose, so we took the geometric mean of the ratio to Valkey over ten pairs of cores, each the median of three alternating measurements, and repeated it three times.

| Value; pipeline | Unchanged | `TCP_NOTSENT_LOWAT` of 16 KiB |
|---|---|---|
| 16 KiB; 16 | 1.07, 1.08, 1.07 | 1.16, 1.17, 1.19 |
| 16 KiB; 1 | 1.02, 1.01, 1.03 | 1.02, 1.05, 1.02 |
| 512 B; 1 | 1.05, 1.03, 1.06 | 1.05, 1.03, 1.05 |

We kept the limit, for loopback only. It costs the gateway about 1.5 µs per pipelined 16 KiB. Nine single runs of `compare_gateway.py` on another, noisier host showed no gain: the median ratio
was 1.01 with and without it, and 0.97 to 0.99 for unpipelined values with it. So with one client the two servers are about equal, and Reno accounts for the gateway's lead.
