# Another cluster at the address of a crashed node blocked the start

**Found by** a model tester, on real processes. 0.3.0 also fails.

**Symptom.** A node crashed and was replaced, and a daemon of another cluster with the same `cluster.name`, or of 0.3.0, then ran at its
address. After a planned stop, none of the four nodes started, and the error falsely suggested that etcd had lost data.

**Cause.** The admission ignored another cluster only at the address of a node that is recorded as stopped.

**Fix.** A daemon with another history and cluster ID counts only if it has the same etcd endpoints, or cannot use its own. An earlier
release does not count at the address of a record with a token, because it cannot have registered after that. A
[copy of this cluster](copy-of-a-cluster-blocks-the-start.md) still blocks the start.

**Tests.** `tests/operations/test_reused_peer_address.py` and `StartIgnoresAnEarlierReleaseAtTheAddressOfANodeWithAToken`.
