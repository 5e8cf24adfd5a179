# Unread pushes evicted copies that workers read

**Found by** a model tester. With full directories, 20,000 unread pushes withdrew all 500 pushed blobs that a worker
kept reading.

**Cause.** An owner learned of a read only through a fetch, which a pushed copy never needs. While pushes had under an
eighth of the directory, they also evicted fetched entries.

**Fix.** A push evicts only pushed entries, and a sharer keeps its copy in such a round if a worker has read it. Only
then does the entry displace a fetched one, as its miss would have.

**Cost.** A directory can hold 8/7 of its limit, which is below the hard limit of 5/4.

**Test.** `test_unread_pushes_do_not_evict_pushes_that_were_read` and
`UnreadPushesEvictNothingFromADirectoryOfFetchedCopies`.
