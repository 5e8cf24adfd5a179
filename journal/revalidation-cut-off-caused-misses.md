# The cut-off of a long revalidation caused misses

**Found by** a model tester, as a regression of [the fix for stalled writes](revalidation-stalled-writes.md). After a failover on
links of 100 Mbit/s, nodes that cached many keys of the shard missed on 2-14% of their reads, and on most with keys of 1,000 bytes.

**Cause.** The term barrier held back every reply of the shard until every sharer had checked all its copies. To bound that wait, a
sharer gave up its old lease after 1 s. But a write needs only the copies of its own key to be checked.

**Fix.** The cut-off is removed. A sharer marks its requests as prolonged from 125 ms after its first reply. Once the barrier awaits
only such sharers, a reply about one key waits for a *check* instead: a round with the key's current version to all of them. It omits
the value, which a sharer with an older copy requests. Later replies about a checked key need no further check. Revalidations of one
or two batches, as in the tests with 400 nodes, cause no check.

On six real nodes, one of them 60 ms away with 9,000 keys, the reads of that node waited for 1.35 s before the fix and not at all after it.
The first write after the crash took 0.99 s and 0.85 s (one run each).

**Safety.** A reply needs that no node can read an older state of its key.

- The barrier awaits no earlier owner, and each node that it awaits has named this term. Such a node serves and grants nothing in an
  earlier term, and discards replies to its earlier fetches. So older states remain only in those caches.
- The owner has committed all inherited entries, so the check has a version that no copy or late refill of an earlier term exceeds
  with another state. After its answer, a sharer has no copy, or a current one that the directory tracks.
- A round stops waiting for a sharer without a lease. Each of these sharers is admitted, which counts as a grant after it has learned
  of the term, and so outlasts its lease from the old owner.
- The round of a write removes the sharers from the directory, because its version keeps older fetches out of their caches. A check has
  no newer version, so it keeps them. For the same reason it does not start while the newest round is an eviction, which its answers would end.
- The barrier stays closed, so listings wait, and a successor inherits the awaited sharers.

**Failed attempt.** The waiting replies were first attached to the check's round, behind those of a newer write. 17 of 6,000 seeds, with
every request marked as prolonged, then got events out of order. The replies of a key now wait in one queue, and two thirds of the seeds
mark each request after the first.

**Not built.** Extending the old lease during the revalidation would keep the hits for any number of copies, but listings would then
wait without a bound. As in 0.3.0, reads miss if the revalidation outlasts that lease.

**Cost.** During a prolonged revalidation, the first write of a key takes up to two more round trips and a message to each such sharer.
A listing waits for the last batch of three or more such sharers, at most until the old leases end. With fewer, that was
[a regression](distant-sharer-stalled-listings.md). A request has one more byte.

**Tests.** `LongKeysOnASlowLinkStayHitsThroughAFailover`, `WriteDoesNotAwaitALongRevalidation` and the `ProlongedRevalidationScenario`s;
the mutations `key_check_*` and `listing_skips_revalidations`.
