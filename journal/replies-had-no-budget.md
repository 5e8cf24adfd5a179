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
