# Passing the directory on at a handover

Every change of owner was a takeover: four messages between the new owner and each node, and no write settled until the slowest node had answered.
That was tolerable while owners changed only after failures. Moving shards off weak machines takes 15 to 25 handovers a second, and on
400 busy machines writes spent 9% of their time at such barriers. [failover.md](../docs/failover.md#a-handover) has the result.

| One handover, scripted in the simulator | Before | Now |
|---|---|---|
| Messages to and from a sharer with copies | 4, and 2 for each further batch | 0 |
| A sharer of another key is paused | The handover was postponed until its lapse | A write takes under 20 ms |
| The old owner is 300 ms late | | A write takes under 350 ms, and no copy is revalidated |

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| Replicate the directory to the backups all the time | Each miss would cost two more messages. |
| Transfer first, then store a record that says so | The directory is frozen for the whole change of the record, which takes up to a second on busy machines. |
| No directory: the first write of each key goes to all nodes | Most writes create keys that one node reads. |
| A flag in the record tells the sharers not to revalidate | Unsafe, see below. The fallback would also need etcd. |
| The old owner pushes it when it learns of the record; the lease reports announce the success | Chosen. The new owner has to hear from the old one anyway. Nothing announces a failure, so the fallback is the unchanged takeover. |

## Wrong guesses

- **A sharer can simply keep its lease across the record.** A report grants leases on all shards of its sender, also on one whose record it has not
  seen. The sharer would see no gap while the old owner stops waiting for it. It needs a report from after the import. The model's
  `resumes_after_import` shows the stale read.
- **The sharer must know since which term the directory was passed on.** A first version carried that term. It is redundant: a sharer with an unchecked
  copy and a valid old lease keeps the barrier closed, and an owner with a closed barrier passes nothing on.
- **Rows can be imported on arrival.** A push of the old owner can still be in flight for an entry that the new owner has not committed. A round with the
  older version and an eviction would leave that copy untracked. The import now waits for the inherited entries.
- **Only the last known owner can send a directory.** With handovers 20 ms apart, the heartbeats still named earlier owners, and the notices went out:
  70 revalidated copies in 40 handovers. The barrier now takes the previous owner from the record.
- **One deadline of L/2 is enough.** A random seed lost all pages during a short isolation, and writes then waited 2 s for an old owner that was
  responsive. The wait now ends a retry timeout after the last sign of progress.

## What remains

- Subscriptions get a gap and register again, as after a takeover. The old owner's undelivered events would have to precede those of the new one.
- Writes wait for the last page, also if their keys were in an earlier one. The transfer of a full directory, 262,144 keys, was not timed.
- A sharer whose read lease lapses between the record and the report revalidates.
- An owner that skips a record, such as an intent just before the new term, refuses the transfer.
