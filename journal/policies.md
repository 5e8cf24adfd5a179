# Quotas, eviction and set_ttl

After temporary tables had filled the store, 200 of 200 new curves failed. Changing the time to live of 61 MiB took a put of
77 ms. [policies.md](../docs/policies.md) has the result. Only the chosen designs were built; the others were rejected by argument.

## Counting a quota

| Option | Result |
|---|---|
| A share of the quota for each shard | Refuses a 64 MiB blob under a quota of 100 GB with 1,600 shards or more. |
| Sums in the health reports of the lease trees | The first draft. A sum is two or three cycles old, 0.2 to 0.3 s. The test's writers reach 600 MiB/s, so they would pass a quota by about 150 MiB, which is more than a small node has. Sums cannot tell a shard that moves from one that is counted twice, nor find the oldest blob of all. Each lease message would carry 64 counters. |
| One coordinator that grants credit | Chosen. Far from the quota, a write needs no message. Near it, a write waits for one report. |

With 32 simulated nodes that all write new keys at once (`ManyOwnersScenario`), a quota of 20 blobs admitted 20, and one of 1,000
admitted 1,000. With eviction, the use peaked at 94 of 100 and 941 of 1,000.

The price is the pacing of the reports, 200 µs for each node, which limits the coordinator to 5,000 a second. A refusal takes
about two of these intervals: 10 ms on the 32 nodes, and by that rule 160 ms on 400. An evictable prefix whose quota is small for
its rate is limited in the same way: 4,000 blobs took 2.0 s through a quota of 100, and 0.36 s through one of 1,000.

## Eviction

The draft said: an owner evicts when a member is 90% full, down to 85%, oldest blobs without sharers first. Four parts of that fail.

| Draft | Failure | Instead |
|---|---|---|
| The owner decides | The put's shard may have no evictable blob, while other shards on the same member have many. | The member asks the owners of all its shards. |
| 90% of the limit | With 92% of other data, each evictable blob is deleted at once, beside 8% of free memory. | 90% of what the other data leaves. |
| Marks alone | A value above the headroom fails, and a fast writer takes the freed memory first. | Reservations wait in a queue, and count toward the excess. |
| Without sharers first | In a pipeline, every old blob has been read, so the victims would be those that the consumer is about to read. | Cached blobs are passed over only up to half. |

Placement must also count evictable blobs as free. Otherwise four nodes at 90% find no spare after one fails, and the shards
with two members can never evict.

Two mistakes showed only in runs:

- A reservation stopped waiting once its deletes were in the log. The older check of the repair limit then refused it, and the retry lost
  its turn: 37 ms instead of under 20 ms in `PutWaitsForTheEvictionsThatMakeItsRoom`.
- All growing writes waited behind the first reservation. A put of 50 MiB into three nodes full of 100-byte blobs needs about 100,000
  deletes, and the slowest of the other unevictable puts and that one took 2.95 s. Now those that fit pass, and the slowest small one took 0.03 s.

That put itself still waits for one delete for each victim, at 40,000 or more a second on three shared cores. A put of 256 MiB
among such blobs can therefore reach its timeout. A delete of a range of versions would remove that limit, but each replica
would have to find the same victims, and each cached one still needs its own round.

## set_ttl

| Option | Result |
|---|---|
| Keep the version | A fetch reply with the old time to live and the change would have no order. Each copy would need a second counter. |
| A log entry without a value | A joiner lacks the blob, and so can a salvage. Each path that copies a log would need a rule for that. |
| A put of the blob's own buffer, whose messages omit it | Chosen. A backup restores the payload from its replica, or refuses the `Append`, which is then repeated in full. |

It takes 0.2 to 0.4 ms for 512 B and for 61 MiB, where a put of 61 MiB took 81 ms in the same run.

## Cost

Callgrind counted the instructions of `Node` on 32 simulated nodes for one second of 12,000 puts of 512 B, half of them to new keys.
That is the reference rate for each node. It omits the transport and the kernel.

| Version | Instructions | Of those, for policies |
|---|---|---|
| No policy, first version | 702 M | About 9 M, mostly calls that found no work |
| No policy, with those checks inline | 694 M | 2.8 M, or 0.4% |
| 64 policies with quotas, which cover all keys | 747 M | 53 M more, or 7.6%: 4,400 for each write, of which 1,900 are five searches of the prefixes |
