# etcd's NOSPACE alarm

A model tester raised the alarm, and every node still reported `Safe to stop: yes`. The first node of a rolling restart drained, and
then waited for etcd. Failovers continued under the alarm only because etcd 3.4 omits nested transactions from its quota check, which
[etcd-io/etcd#22134](https://github.com/etcd-io/etcd/pull/22134) fixes. The record log has no nested transactions, so no record changes under
the alarm with any etcd, and the operator has to learn of it before a node fails.

| Way to detect it | Result |
|---|---|
| A refused transaction | Only a node that proposes a record sees one, which is after the failure. |
| `/v3/maintenance/alarm` with `GET` | etcd sends this request through Raft, so each poll of each node would be a synced write. Not tried. |
| The `errors` of `/v3/maintenance/status` | Chosen. A member answers from memory. |

Each node polls every second, or every 20 ms times `cluster.expected_node_count`, so that a cluster sends at most 50 requests per second. The poll
goes only to the endpoint that answered the last transaction, and never changes that choice: a member without a quorum answers it too.

A transaction that fails with this error can have been applied ([etcd-io/etcd#16659](https://github.com/etcd-io/etcd/issues/16659)), so the
protocol treats it like any other unknown outcome.

**Not tested:** an etcd after 3.4.23. The available conda-forge builds end at 3.4.16. `test_space_alarm.py` models the newer quota with a proxy.
