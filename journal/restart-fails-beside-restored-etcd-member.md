# A healthy node could not restart beside a restored etcd member

**Found by** a model tester. Release 0.3.0 has the bug.

**Symptom.** The first of three etcd endpoints was restored from an older backup. A restarting node exited and advised a
rebuild, although the other two members had the current data.

**Cause.** A daemon took its ID from the first endpoint with a cluster record, and its admission judged that endpoint.

**Fix.** A daemon first reads the newest record of a majority of the endpoints, and the allocation of its ID requires the
newest of those. The node's own files would not do as the reference: a new node has none.

**Cost.** One more read per start on a majority of the endpoints. If no majority answers, the start waits for one read
timeout. A daemon still exits if all endpoints that it compares are outdated.

**Test.** `test_starting_nodes_skip_a_restored_member` in `tests/operations/test_etcd_history.py`.
