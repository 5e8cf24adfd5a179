# A stop during a load overwrote open views

**Found by** a model tester who read the order of the daemon's last steps.

**Symptom.** A node restarted with a disk log and got a second stop signal during the load. About 1 MB of a worker's open view then had the
bytes of other keys.

**Cause.** The daemon destroyed its worker server, which dropped the pins of workers that still ran, and then finished the load so that it
could save the replicas. The log's replaced values started a pin scan, which saw no worker and freed the view's extent. A rollback of the
machine and a failure of the node took the same path.

**Fix.** The destructor of `WorkerServer` calls `MirrorWriter::close_for_workers`, so every path that hangs up on workers passes it, also in a
cache-only node. It empties the index, so that no lookup can set another pin, and records all pins. Each later scan visits them.

| Rejected | Why |
|---|---|
| Destroy the server after the save | Calls would hang during a save that is retried, and the next change of the order would bring the bug back. |
| Stop all reclamation | The load needs the extents of the values that it replaces. |
| Only cancel the leases before the last scan | A lookup that has loaded its deadline could still pin a value. |

**Tests.** `test_stop_during_a_load_changes_no_view` stalls the load, and fails with 0.5.0. `ClosedMirror.*` has the two rules.
