# A separate cluster from copied files and the original blocked each other's start

**Found by** a model tester, on real processes. It was a regression: 0.3.0 starts in both cases.

**Symptom.** A separate cluster was rebuilt from copies of the saved files, and one of its nodes ran at the address of a drained node
of the original. After a planned stop, none of the original's nodes started. With no shared address, the copy's nodes refused to start
if the running original had been rebuilt twice since.

**Cause.** The admission took a daemon with the same cluster ID and a higher node ID for a successor of this cluster, on an etcd that
a backup has since replaced. Every rebuilt copy has both.

**Fix.** The records cannot tell a successor from a copy, but a copy has its own etcd. The greeting has a hash of `etcd.endpoints`,
and says whether the sender can use its etcd. A daemon with another history is ignored if it has other endpoints and they work.
Comparing node names would have fixed only the first case.

**Cost.** A successor whose endpoints are spelled differently counts only from its next read of etcd. The other cluster still blocks
the start while its own etcd is down.

**Tests.** `tests/operations/test_reused_peer_address.py`.
