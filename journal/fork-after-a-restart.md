# Forked nodes keep serving if the current nodes have restarted

**Open.** Found by a model tester, on real processes, in the fix for a [partition across a restore](partition-across-a-restore.md).

**Symptom.** Three nodes have followed a restored etcd during a partition. The current nodes are stopped, the current etcd data is put
back, and the partition ends. All current nodes then exit at their start with "Put the current etcd data back". The forked nodes
return old values to linearizable reads and acknowledge writes (4 of 4 runs).

In a variant, one forked node restarts, and the current nodes get a rolling restart after the data is back. All three forked nodes
served old values 15 s after the partition had ended (2 of 2 runs). It has no test.

**Cause.** `Admission::verify_marks` trusts the first greeting, also from a node that itself refuses this etcd, and a probe never
reaches `arbitrate_branches`. In the variant, `last_regression_` is lost with the process, and `shard_mark` is then newer than the
peers' outage.

**Untried fix.** The greeting could say that its sender refuses etcd, so that the admission can prefer a saved file that agrees with
etcd. The variant needs the arbiter's state to be saved. No fix was attempted, for lack of time.

**Test.** The expected failure `tests/known_issues/test_fork_after_a_restart.py`. It passes if the current nodes keep running.
