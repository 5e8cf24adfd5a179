# A miss takes the fastest replica

On 400 busy machines, workers waited half of their time for the first read of new keys. A miss asked a backup after twice the median round
trip, or at once if the owner's last answer had been late ([backup-reads.md](backup-reads.md)). We tried two changes:

- **Choice.** Each node keeps a mean answer time for every other node, and asks the faster backup at once if it is clearly faster than the owner.
- **Reuse.** A backup's answer also serves the later reads of that key, for 200 ms or 1 s. The prototype simply assumed that no write intervenes,
  so it gives an upper bound. The checker found its stale reads as soon as it applied to hot keys.

`coblob_simulator load --nodes 128 --seconds 25` on the busy hosts, one run each. Runs of similar variants differ by up to about one point.

| Reads served | Before owners followed [capacity](../docs/placement.md); floor 86.0% | With that; floor 85.8% | Requests to backups per node, with that |
|---|---|---|---|
| Earlier rule | 77.6% | 82.8% | 2,446 |
| Choice, if a third faster (kept) | 78.4%; 78.2% | **83.2%** | 3,558 |
| Choice, if a tenth faster | 79.9% | 83.3% | 4,971 |
| Reuse for 1 s; for 250 ms | 79.9%; 80.5% | | |
| Choice and reuse | 82.0%; 81.5% | 84.2% | 1,655 |

Each node sent about 4,500 fetches. On a later recording of 400 machines, which we had not used to choose, the kept rule served 84.7% instead of 84.2%,
against a floor of 87.9%. On the calm day both served 98.2%. So the choice gains about half a point, for 35 more requests per node and second.
The simulator charges CPU time for those, but does not let them lengthen the round trips as they do on machines.

## Why reuse is not built

It gained 3.5 points while weak machines owned shards, but only one point once they no longer do. For that, it would add a lease with its own safety rules:

| Design | Obstacle |
|---|---|
| The backup names its readers in its next `AppendReply` | A backup that crashes names nobody, so each copy must also expire with that backup's leases. |
| The backup acknowledges no entry of the key for 200 ms | A read followed by a write blocks the whole log of the shard. A removal, a takeover, a directory transfer and a stop must each await the promise too. |

Neither was model-checked.

## What remains

The gap to the floor is 2.6 points. Reuse would close one of them. Workers also wait 2 to 3% of their time for cached keys, nearly all on late nodes. The floor itself
is the reader's own round trip, which only subscriptions or fewer packets can lower.
