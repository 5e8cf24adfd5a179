# A paused 0.3.0 daemon keeps running after the upgrade

**Found by** a model tester.

**Symptom.** A daemon was paused while the others were stopped and upgraded. After it resumed, it served no value and the others
rejected its connections. But it cannot read their node records, takes them as gone, and answers `data_lost`. After SIGTERM
it started with the new release and read all blobs.

**Fix.** It inferred the loss from shard records whose members it did not know. Those now have
[a format that it cannot read](fork-of-a-shard-record.md), so it answers `unavailable` until it is stopped.

**Why the new release does not end it.** 0.3.0 exits only for a declaration, or for a readable record that gives its name to a
newer daemon. A starting daemon cannot tell a paused node from a running cluster that it is cut off from, so writing either
would let one mistaken start stop that cluster. Refusing to start beside a silent old node would block the upgrade of any
cluster with a dead machine, because `declare-destroyed` needs a running daemon.

**Test.** `tests/upgrade/test_paused_previous_release.py`.
