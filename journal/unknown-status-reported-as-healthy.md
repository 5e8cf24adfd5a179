# Unknown status was reported as healthy

**Found by** a model tester who followed the operator's procedures.

| Symptom | Fix |
|---|---|
| A node that waited for a quorum with the only copy said `Safe to stop  yes`, and stopped without a warning. | It says no, and warns, if it has started with a saved file or a disk log. |
| Its `coblob_awaited_nodes 0` silenced a critical alert. | It exports no metric about the shards. The two alerts with a minimum also ignore nodes that reach fewer peers, which covers 0.5.0. |
| `accept-data-loss` on a cache-only node said "No shard is lost." | It refuses there, and before a join. |
| `/ready` of a cache-only node succeeded while all writes failed. | The parent sends the counts of the shards that refuse writes. |

**Cause.** The status started with counts of 0 and `is_safe_to_stop = true`, and these nodes left them untouched.

The status document keeps its numbers, and has `is_cluster_state_known`. With `null`, the command line of 0.5.0 would fail against a new daemon
during an upgrade, as would programs that compare the counts.

**Tests.** `StopIsUnsafeWhileANodeWithASavedFileWaitsToJoin`, `StatusOfAChildCountsTheReadOnlyShards`, `MetricsOmitTheClusterWhileItIsUnknown`,
`alerts_test.yml` and `test_status_names_parents_and_children`. The simulator's check `unsafe_stop` failed 155 of 1,000 seeds before the fix.
