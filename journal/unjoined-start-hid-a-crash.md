# A start that did not join hid a crash from the rebuild

**Found by** a model tester.

**Symptom.** Three nodes crashed. One restarted, and etcd was lost between its registration and its first read. The rebuild counted two
crashes, and 40 of 60 linearizable reads returned old values instead of `data_lost`.

**Cause.** That start saved a file with only its own record, which counted as current and listed the crashed start as an ancestor.

**Fix.** An ancestor counts as a crash unless its replicas were loaded, or a node that had joined knew of its stop or of a later start.

**Test.** `StartThatDidNotJoinHidesNoCrashFromTheRebuild`.
