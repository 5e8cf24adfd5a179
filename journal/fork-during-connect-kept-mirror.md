# A fork during a connect kept the mirror

A model tester read in the code that a child, forked while another thread maps the mirror, inherits a mapping that no
session owns. The child then keeps the daemon's memory after the daemon exits. The mirror is now mapped under the
connection's mutex and belongs to the unfinished attachment, which the child releases. The page tables, which take long to
populate, are still populated without the mutex.

Test: `ChildUnmapsTheMirrorOfAnUnfinishedHandshake`.
