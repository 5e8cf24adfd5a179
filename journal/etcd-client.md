# etcd client

A failover issues a few dozen compare-and-swaps that are on the critical path, and 1,000 daemons poll. The choices below
follow from that and were checked against etcd 3.4.23 in `tests/etcd`. The alternatives were not timed.

| Problem | Choice | Alternative and its fault |
|---|---|---|
| Many swaps at once | Up to 96 nested transactions in one request, each followed by a read of its key. 2,000 swaps take fewer than 50 revisions. | One request each needs a thread and a connection each. One flat transaction fails as a whole. |
| A paused member accepts connections and never responds | After 50 ms, a swap is also sent to the next member. Only one attempt can find the expected revision. | A short timeout turns a slow disk into unknown outcomes. A long one stalls failover. |
| Idle threads | One thread per attempt, which exits. Two connections per member are kept. | In a fixed pool, a swap can wait behind a read. |
| Polling | A read of one key returns the store's revision. The range is read only if that has grown. | `min_mod_revision` alone visits every key of the prefix on each poll. |
| A member without quorum | Linearizable reads, which fail there. | Serializable reads succeed with old data, so the client never moves on. |
| Dense node IDs | The `version` of a counter key, not hedged. | The revision is sparse. |

Since the record log, the client only sends flat transactions that the protocol builds, so the first row is history: one entry now
carries up to 96 records. The log requires that no attempt is sent twice, because the copies could reach two branches of etcd with one ID.
libcurl silently repeats a request whose reused connection closes before the reply. Its pre-request callback now aborts that repetition.

cpp-httplib built with `select` cannot use descriptors above 1,023, which a daemon with 1,000 peers has. Debian's
library imports `poll` and not `select`.
