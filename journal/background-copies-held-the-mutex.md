# Private copies of a batch blocked the client, and a snapshot repeated them

**Found by** a model tester. At the limit on views, `put_async` waited for 243 ms during an asyncio snapshot of 180 MiB. With a key that
changed 20 times per second, the snapshot timed out, and the client completed about 40 puts in 5 s.

**Cause.** `BatchReadCall` copied all values in one step, under the mutex of the client. Each pass of a snapshot, also of a blocking one,
copied them again, so the passes outlasted the interval of the changes.

**Fix.** A batch releases the mutex after each MiB of copies, between two values. A snapshot reuses each copy whose version is unchanged.
The tester's snapshot then finished in 0.1 s, and the longest `put_async` took 30 ms on a busy machine.

Keeping a transient pin until the caller takes the results was not built: one slow miss would keep all those values beyond the limit.

**Second fix: copies without the mutex.** The mutex was still held for one whole value, for a file reply, and for all keys that one
`wait_for_any` found changed. A call now copies at most 1 MiB under it. Each further value is a read request in a `CopyQueue`, which pins
its value only at its turn, and goes to the daemon if the value has left the cache. A call does not expire while it has such copies.

| Option | Verdict |
|---|---|
| All copies on the background thread | Undone: a blocking caller is idle anyway, and several of them can copy in parallel. |
| Steps of 1 MiB under the mutex | Not built: the mutex is not fair, so it needs a sleep after each step. |
| Copy a file reply when its result is taken | Not built: a batch would keep all its files in the daemon's cgroup. |

**Files of paused workers.** Each kept one file reply beyond the daemon's memory limit. The worker now copies a file from its end and truncates
it, which shows its progress without a message. The daemon truncates a file that stops shrinking. `F_SEAL_GROW` keeps a late step of the worker from
extending a revoked file with zeros. Charging the files to the budget for reads was not built, because a paused worker would delay the others.

Four batches of twelve file replies of 16 MiB took 1.06, 1.17 and 1.19 s before, and 1.15, 1.09 and 0.89 s after, in turns on three busy cores.

**Tests.** `test_snapshot_at_the_limit_copies_each_blob_once`, `PrivateCopyOfAWaitDoesNotDelayAsynchronousWrites`, `SteppedCopyTest` and
`test_file_replies_to_paused_workers_stay_within_the_memory_limit`.
