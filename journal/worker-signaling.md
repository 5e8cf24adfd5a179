# Signaling between a worker and its daemon

Targets: a small miss within 1.5x of its two bare round trips, and 512 B writes from 64 writers at 2x the rate per
server core of Redis `SET` + `WAIT 2`. The first is met with idle cores. The second is not.

## Design

A wake-up costs tens of microseconds in this VM and a system call under one, so the design counts wake-ups.

- Each client has two sockets. Blocking callers read theirs directly, one thread for all, and the background thread
  reads the other. With one socket, every miss during an unfinished asynchronous write would need a thread hand-off.
- The daemon writes a missed value into a pin that the worker reserved, so a miss needs no copy and no second lookup.
- A blocking call costs the worker `sendmsg`, `ppoll` and `recvmsg`, and the daemon `recvmsg`, `sendmsg` and Asio's
  `epoll_ctl`. All replies of one batch to one worker leave in one `sendmsg`.

## Attempts

`coblob-peers miss small-write --seconds 0.7 --repeats 3`, variants alternated over three rounds, on a shared 32-vCPU
VM. Other jobs left 0%, 16% and 58% of the cores idle at the start of the rounds; the floor of the miss shows that the
machine was saturated only in the first.

| Variant | Miss p50 / floor, µs | Writes per CPU-second, ratio to Redis | Writes/s, thousands |
|---|---|---|---|
| Sockets only (kept) | 209/39, 279/193, 266/199 | 1.48, 1.41, 1.48 | 53, 68, 60 |
| The worker waits on a futex in a shared table | 225/52, 240/172, 283/205 | 0.92, 1.42, 1.48 | 18, 77, 57 |
| The same, and each woken worker wakes up to 7 others | 201/51, 291/231, 295/221 | 1.16, 1.61, 1.53 | 43, 60, 53 |
| The same, and a read spins for 200 µs first | 303/52, 217/186, 315/211 | 1.06, 1.67, 1.66 | 24, 60, 57 |

The write paths of the last two rows are identical. With all cores saturated, three earlier rounds gave 0.87-1.13 for
sockets, 0.93-0.95 for the futex and 1.00-1.06 for group wake-ups, and nine runs of one binary ranged from 0.80 to 1.45.

- **Futex: no gain.** The guess was that a socket's synchronous wake-up pulls the worker onto the daemon's core. The
  cost is the wake-up itself.
- **Group wake-ups: about 10% per core, no throughput.** The guess was 40%, from a profile in which `sendmsg` to
  workers took 23% of all daemon time and 40% on the writers' node. Afterwards the futex calls still took 8% and
  `sendmsg` 5%. The work only moves to the workers, and one worker then waits for the scheduling of another. The code
  is in the commit "Let woken workers wake other workers", which is reverted.
- **Spinning: no consistent gain**, and under saturation the miss p99 rose from 1.2 to 3.3 ms. Real nodes are saturated.

## What remains

With sockets only, daemon time divides into `sendmsg` to workers 23%, TCP sends 13%, receives 10%, `epoll_wait` 6%,
`epoll_ctl` 2% and user code 45% (replica index, arena allocator, `malloc`). Request and reply rings in shared memory
would remove about an eighth, so they were not built. Reaching 2x also needs less user time or larger batches.

With saturated cores the bare round trips fall to 40-50 µs, probably because their threads share one core and no idle
core has to wake. The miss stays near 200 µs, 4 to 5 times that floor.

## The worker's side under the reference load

We suspected that 32 workers on four cores delay the daemon by spinning, or by needless wake-ups. One worker of `reference_node.toml` on saturated cores, traced for 4 s and timed for 5 s:

| Thread | System calls per operation | Times scheduled per second | Cores per node, for 32 such workers |
|---|---|---|---|
| Reader, with the benchmark's checks | Hit: none. Miss: `sendmsg`, `ppoll`, `poll`, `recvmsg` | 1,024, of which 1,000 are the benchmark's ticks | 0.48 |
| Writer, with the benchmark's values | `sendmsg`, and `pwrite` for a large value | 37 | 0.05 |
| Background | Per reply: `ppoll`, `poll`, `recvmsg` | 43, of which 5 are maintenance | 0.05 |

Nothing spun: polling needs waits below 400 µs. Each miss and each write has one wake-up, and writes and their replies take under a fifth of the workers' CPU time. Nothing was changed.
The `poll` [keeps a received file off a closed standard stream](closed-standard-streams.md). We estimate that it and the maintenance cost 0.002 to 0.004 cores each.
