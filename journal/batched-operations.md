# Batches of misses and writes

**Problem.** [message-cost.md](message-cost.md) ended with a flat profile and these designs untried: one pass for a batch, hash indexes, fewer
allocations, sends on other threads, shared-memory rings and io_uring. This entry tries them, and measures the reads of a full-size node again.

| Ratio within a run | Target | Before | After | |
|---|---|---|---|---|
| `reference_node.toml --tls`: reads above 1 µs, to those of `read_floor` | 1.1 | 1.3-2.5 | 3.4, 1.7, 2.0 | Missed |
| Daemon cores under `reference_local.toml`, with TLS | 0.25 | 0.522, 0.493, 0.507 | 0.507, 0.482, 0.500 | Missed |
| The same without TLS; the first run was on a contended host | 0.24 | 0.427, 0.474, 0.470 | 0.505, 0.450, 0.474 | Missed |
| Socket writes per second, with TLS | 30% fewer | 7,530-7,960 | 7,740-8,020 | Missed |
| `storm_local.toml`: write p99, to that of the fan-out probe | 1.5 | 3.7-6.4 | 6.0, 3.9, 17.6 | Missed |
| `get_many` of 1,000 misses: Valkey's time, to coblob's | 1 | 0.28, 0.20, 0.17 | 0.29, 0.33, 0.36 | Missed |
| Asynchronous writes, to Valkey's rate | 1 | 0.58, 0.49, 0.55 | 0.72, 0.67, 0.71 | Missed |
| 64 blocking writers, to Valkey's rate | 2 | 1.63, 1.28, 1.48 | 2.62, 2.27, 2.49 | Met |

All timings are from 32-vCPU AMD EPYC guests that ran nothing else, with the variants in turn, three times. The host was often contended: the same
binary gave 8.0 and 11.8 ms for the misses. The guests have no cycle counters, so cycles are times at the nominal 2.6 GHz. The first and fifth rows take "before" from earlier series.

## Where the time went

| Per operation, on the thread that limits it | Before | After | Floor or peer |
|---|---|---|---|
| A miss of a batch | 8-12 µs; 21,000 cycles at best | 5.2-5.8 µs in quiet runs; 14,000 cycles | Valkey 1.6-2.6 µs; 4,200 cycles |
| An asynchronous write | 6.5-11 µs; 17,000 cycles | 4.0-4.9 µs; 10,300 cycles | Valkey 2.8-3.7 µs; 7,300 cycles |
| A write of 64 blocking writers | 26 µs; 66,000 cycles | 15-16 µs; 40,000 cycles | One send that wakes a process, 14 µs |
| A message of the reference load, with its receipt | 54 µs; 140,000 cycles | 52-54 µs | Bare sockets, 33-40 µs for each send; 86,000 cycles |

Profiles came from a shared machine, so only their shares count.

| Load | Largest parts of the control thread's time |
|---|---|
| Reference, unbatched | Sends 33%, `epoll_wait` 15%, receives 10%. Of the other 42%, the read logs 4% and no other part above 3%. |
| Batch of misses, user time | The replica's B-tree 22%, the push gate 8%, the directory's tree 7%, moves of messages 7% |
| Asynchronous writes, user time | The two trees of pending writes 6%, arena blocks 8%, the codec and moves of messages 11%, commits 7% |

The B-tree held three blobs per node, so a search missed the cache at about eight levels.

## Changes

Each row adds a change to the row above. The figures are Valkey's time over coblob's in each of three runs, so higher is better.

| First series, on a contended host | 1,000 misses | Asynchronous writes | 64 writers |
|---|---|---|---|
| Start | 0.28, 0.20, 0.17 | 0.58, 0.49, 0.55 | 1.63, 1.28, 1.48 |
| `-fno-semantic-interposition -fno-plt` | 0.23, 0.14, 0.17 | 0.49, 0.58, 0.55 | 1.54, 1.19, 1.73 |
| Inline integers in the codec, one move of a message instead of six, reused send buffers | 0.25, 0.16, 0.21 | 0.61, 0.61, 0.64 | 1.41, 1.15, 1.54 |
| Hash indexes for blobs, directory entries, fetches and writes; no push gate without a subscription | 0.26, 0.22, 0.29 | 0.90, 0.48, 0.76 | 0.71, 0.93, 1.32 |
| A sliding window of 1,024 reads instead of batches of 255 | 0.36, 0.22, 0.34 | 0.76, 0.61, 0.75 | 1.40, 1.79, 1.80 |

| Second series, which also has policies | 1,000 misses | Asynchronous writes | 64 writers |
|---|---|---|---|
| All of the above, and no `poll` of the standard streams for each request | 0.26, 0.29, 0.24 | 0.70, 0.69, 0.64 | 1.73, 1.56, 1.71 |
| Two threads send the replies of a batch that answers at least 4 workers | 0.30, 0.31, 0.24 | 0.58, 0.61, 0.67 | 2.03, 1.90, 2.00 |
| Groups of 32 requests or replies prefetch their index entries step by step | 0.29, 0.33, 0.36 | 0.66, 0.59, 0.65 | 2.77, 2.35, 2.04 |

| Third series, on a quiet host | Asynchronous writes | 64 writers |
|---|---|---|
| All of the above | 0.68, 0.66, 0.69 | 2.50, 2.63, 2.50 |
| The threads send from 8 workers on (kept) | 0.72, 0.67, 0.71 | 2.62, 2.27, 2.49 |

- **Wrong guess:** that the compiler flags would gain by themselves. They show nothing above the noise, and stay because they cost nothing.
- The low figures of the hash indexes for 64 writers include two runs in which Valkey also fell to a third of its rate. No later variant repeated them.
- The hash index grows by linear hashing, so no event rehashes a table. A replica keeps its B-tree for listings and backfill, which raises its private
  memory from 204 to 241 bytes per blob, or from 250 to 287 with a key of 31 bytes. An idle daemon took 1.32% of a core before and 1.24% after, in one run.
- A full directory now evicts in the order of insertion instead of the order of the keys.
- The larger window matters most where these runs cannot show it: 1,000 misses take one round trip of the network instead of four.

## Python and asyncio

`python/benchmarks/time_round_trips.py` and `client_benchmark`, in µs. The worst gap was the lone asyncio call, which woke the background thread and then the
event loop. The loop now polls as a blocking call does, and reads the reply itself.

| | C, mean | Python, p50 | asyncio before | asyncio after |
|---|---|---|---|---|
| Miss | 94, 91, 83 | 118, 121, 110 | 236, 280, 228 | **143, 152, 112** |
| `put` | 149, 137, 135 | 231, 237, 187 | 342, 386, 343 | **260, 245, 223** |
| `get_many` of 1,000 misses | 5,549, 5,331, 5,236 | 6,912, 5,469, 5,775 | 7,741, 10,002, 7,421 | 8,139, 5,924, 5,895 |
| 1,000 `put_async` and `flush` | 7,358, 8,526, 8,164 | 14,160, 13,793, 12,838 | 19,469, 19,571, 14,708 | 16,278, 15,209, 15,574 |

The Python calls overwrite each key once, and the C calls the same keys repeatedly, so the rows of the writes differ by more than the language.

**Wrong guess:** that a burst of asyncio calls should leave its sends to the background thread, as `put_async` of the blocking client does. That is part of the commit
"Send a batch of 1,024 reads in one round trip", and was reverted: 1,000 writes took 25.0, 23.7 and 23.2 ms with it, and the times of the table without. The two threads
probably wait for each other's mutex.

## Not built

| Design | Reason |
|---|---|
| One message for a batch of fetches | The frames already share a socket write, and decoding them is 2% of the gateway's time. The groups give the single pass without a new message. |
| Shared-memory rings to the workers | They would save a worker's `sendmsg` and the daemon's `recvmsg` and `epoll_ctl`, but not the wake-up of the worker. The socket would stay for descriptors, hang-ups and the workers of 0.4.0. |
| Edge-triggered worker sockets | They would save one `epoll_ctl` per request. A short read does not prove that no hang-up follows it, and a standing wait for the hang-up makes Asio call `epoll_ctl` again. |
| Sends to peers on other threads | It adds a wake-up to each hop on exactly the machines that have no spare core. |
| io_uring | See below. |

io_uring works on these guests. A probe sent 512 B to sleeping receivers over loopback, with `send` or with one `io_uring_enter` for all:

| CPU time per message in µs, sender + receiver | `send` | io_uring |
|---|---|---|
| One message | 14.5-16.4 + 15.6-18.1 | 16.0-18.6 + 16.0-18.8 |
| Two, about a batch of the reference load | 13.3-15.9 + 16.6-19.2 | 14.2-15.3 + 22.0-26.3 |
| Eight | 13.8-14.2 + 17.9-18.6 | 10.0-12.9 + 21.7-22.8 |

The cost is the wake-up and not the system call. A first probe showed 14-17 against 4-7 µs for the sender. It alternated both methods in one process at a fixed
interval and did not count the receivers; with separate processes and random intervals, that gain was gone.

## What still limits each row

**Reads.** The runs gave 96.83, 97.58 and 95.78% within 1 µs, and the floor 99.07, 98.58 and 97.92%. Nothing here changed the hit. Misses are 0.14-0.15% of the reads, which
alone is 0.07-0.16 times the floor's slow reads, so the target needs hits that are no slower than the floor's. But `tables` and `intermediates`, a tenth of the reads, are slow in 9-17% of the
cases, and give 1.0-1.5 points by themselves. They are spread over 14 GB, and the floor's values over 512 MiB. A read that only loads a hinted address, with no key, lease or pin,
[kept two thirds](inline-hit.md#what-remains) of the slow reads. The rest is the nested page walk and the cache miss of the value.

**Daemon CPU time.** The fan-out probe with the same writes, `grid1:1500:4600:0:0:3:330:13400` on 16 nodes, has no store, workers, leases or misses. It took 0.232, 0.201 and 0.238 cores for 6,000
sends per second, which is already the target. The user time that the changes saved in batches hardly shows here, because each event finds the caches cold.

**Socket writes.** A connection carries λ = 580 messages per second. If it writes at once after a pause of h and otherwise waits, it makes λ / (λh + e^(-λh)) writes. 30% fewer need h = 1.9 ms, and
a mean wait of 0.7 ms at each of the six to eight hops of a write that now takes 1.2 ms. That is what `congestion::get_write_interval` does where the round trip hides it: on the contended
host it gave 2,900-3,700 writes per second and 0.38-0.39 cores, with writes of 22-52 ms.

**Hot writes on 400 local nodes** took 11.7 / 36.2, 7.6 / 23.3 and 91 / 277 ms, and the probe 3.0 / 6.1, 3.0 / 6.1 and 6.1 / 15.7 ms; the host was contended in the first and third run. A daemon uses 0.051-0.056 cores and the probe
0.023-0.029, for the same 580 messages per second. So the daemons fill two thirds of the machine and the probe under a third, and the p99 is the queue for the cores. It needs
half the CPU time per wake-up, of which [55% is the kernel's](hot-writes.md).

**Batches of misses.** The gateway is busy for about three quarters of a batch. For each key it writes an index slot, an entry, a block, the value, an eviction queue and a pin of the worker, and three
times in five it also searches a replica. We count about a dozen cold lines, at 230-440 ns each. The groups overlap those whose addresses follow from the key, but not the new memory. Valkey keeps no copy and
tracks no reader. Once a batch takes over 2 ms, its keys are also [read from a local backup](fastest-replica.md), which was 11% of a profile.

**Asynchronous writes.** One of five nodes is the gateway of every write, the owner of a fifth and a backup of two fifths, on one thread. No function has more than 2% of its profile, apart from the kernel's wake-ups.
