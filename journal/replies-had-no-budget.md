# Unfinished requests and unread replies got daemons OOM-killed

**Found by** a model tester, without any fault: 1,000 concurrent listings of one worker killed two of three daemons, and 96 workers that each missed
1,000 keys of 1,024 bytes killed one.

**Cause.** A channel limited its requests by count. Its limit on unsent bytes stopped only new requests, of which 1,024 had started by then.

**Fix.** All channels share one `ByteBudget`, in chunks of 64 KiB, for their requests and their output.

| Kind | Without memory |
|---|---|
| A read or a write | It stays in the socket. After 250 ms without progress, the channel refuses up to 1,024 requests, which the client repeats, so that a cancellation behind them arrives. |
| A listing | It waits in its channel until its page has room, before any owner is asked. |
| A value of up to 32 KiB | Its size is unknown at the start, so each read reserves the channel's recent mean. A reply that still does not fit is dropped, and the client repeats the read. |

**Rejected.** Keeping the list gateway's reservation until a page is sent: one paused worker would then stop all listings of its node. For the same reason, each channel
may have 16 reads, 16 writes and one reply without a reservation, so the memory still grows with the workers that pause during a listing.
Refusing at once would make each client repeat 1,024 requests every 10 ms.

**Result.** All 3,000 listings of the first case succeed, and the daemons peak at 536 MiB, against 534 MiB with four listings at a time.

**Tests.** `channel_memory_test`.

**Cost.** None above the noise of a busy machine: in four alternating runs of `client_benchmark`, 1,000 batched misses took 4.6 to 6.5 ms (0.5.0: 5.5 to 6.9), 1,000
asynchronous puts 11 to 15 ms (12 to 18), a listing of 1,000 keys 0.51 to 0.71 ms (0.54 to 0.88), and their `remove_prefix` 8.7 to 11.7 ms (9.0 to 10.9).
32 workers that each read 2,000 private copies of 32 KiB finish in 2.1 s with a peak of 289 of 320 MiB; the daemon of 0.5.0 is killed.
