# `CoblobUnderReplicated` did not fire

**Found by** a model tester. One node died while the replica memory was full, or while etcd was down.

**Cause.** The rule excluded isolated nodes by their readiness, and both causes make all nodes unready.

**Fix.** It uses the nodes that see the most responsive nodes.

**Test.** `tests/operations/alerts_test.yml`.
