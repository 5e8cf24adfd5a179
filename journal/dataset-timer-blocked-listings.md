# A dataset's timer blocked every listing of a read-only cluster

**Found by** a model tester. One of three nodes stopped within 10 s of a commit. `export`, `list` and `du` then ended as `unavailable`
until it returned, although the user had set no time to live.

**Cause.** A commit stores `NAME/.dataset/timer` with a time to live. Its expiry is a write, which two members cannot commit, and a listing
waits for each expired key in its page. Leases and pins did the same.

**Fix.** A listing of a prefix does not wait for the expiry of a dataset's own keys, and shows them until it has committed. A dataset only
retains more while such a key exists. A read or `stat` of one still waits, so an ended pin never opens.

**Rejected.** Omitting expired keys of any kind: a backup's expiry can be later than the owner's, so the key could return after a
failover. Listing them would weaken the promise that users' programs rely on, as for locks.

**Test.** `test_export_from_a_read_only_cluster_after_the_expiry_of_a_pin`.
