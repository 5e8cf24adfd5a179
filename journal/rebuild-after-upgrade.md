# No daemon started on a rebuilt etcd after an upgrade

A model tester rebuilt the etcd of a cluster that 0.1.0 or 0.2.0 had created. All daemons exited with "record 'cluster'
differs from the one that the saved file knows".

**Cause.** The restore stores the cluster record in the current format, and the admission compared a hash of its bytes.

**Fix.** The record's mark is the cluster ID. Restoring the original bytes would not have helped an etcd that is already rebuilt.

**Test.** `test_upgraded_cluster_survives_a_rebuild_of_etcd`, for the golden files of each release. The upgrade tests had never
rebuilt etcd, and ran only the programs of 0.1.0. They now run those of 0.3.0.
