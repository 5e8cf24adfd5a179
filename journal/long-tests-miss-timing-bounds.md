# Five long recorded tests miss the bounds of P6 and P7

**No longer seen.** Found by a developer, with `COBLOB_LONG_TESTS=1` and `COBLOB_PROMISE_ROUND_TRIP_MS=60` at 6f9db65. Five tests ran at once on 32 cores,
at a load average of about 43, so the bound on the round trip may not have held. Four of the five also failed at c9df090, on an overloaded
machine. No check of a value, a version or an outcome failed in either run. 0.3.0 was not run, and no fix was tried.

| Test | Violations | When, in the printed examples |
|---|---|---|
| `test_overlapping_faults[True]` | 23 delayed writes | After the last two crashed nodes had returned; up to 3.7 s |
| `test_mistakes[long]` | 9 delayed writes, 12 missed copies | After two crashes and after an accepted loss; on a node after its CPU limit |
| `test_late_nodes[long]` | 12 missed copies | On a node after its fault |
| `test_long_slowdowns[False-False]` | 2 missed reads | On a node after its CPU limit |
| `test_long_slowdowns[True-True]` | 74 missed reads | While another node had a CPU limit; on a node after its link's limit |

**Suspected causes,** from the code of the checker and of that release. No run has confirmed them.

| Violation | Cause | Since then |
|---|---|---|
| Misses on a node after its own fault | The checker ends a fault once all nodes are ready and replicated. A slow verdict lasted 8 s longer. During it, owners dropped that node's copies instead of refilling them, could withhold its leases, and each handover cancelled one of its leases. | No verdict withholds leases, and a handover needs no revalidation. A node with a backlog still gets no refills. |
| Misses while another node has a CPU limit | That owner grants no cache leases, and its shards moved only after 2 to 8 s, which can exceed L. | A weak owner's successor stores the record itself. |
| Writes after two crashed nodes have returned | A restarted node that takes a shard over has no list of sharers, and awaited each incarnation that had ended in the last L. | It awaits those of the last 0.5 s. |

**Result.** All five passed unchanged at "Test that a weak node gets each round once, from few nodes", in one run each. They ran one at a time on five
shared cores, at a load average of 50 to 150. We did not find out which change had ended each violation. The
timing checks need an idle machine, and still do not run in the test suite.
