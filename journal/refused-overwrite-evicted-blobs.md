# A refused overwrite evicted blobs, and its own key

Model testers overwrote an evictable blob with a value that could never fit, once under a quota and once on full nodes. The put
failed, and its key and other blobs were gone. The same value under a new key evicted nothing.

**Cause.** The replaced blob counted as room twice: the growth omitted it, and so did the unevictable bytes. The put seemed to
fit until its own demand had evicted the old value.

**Fix.** A quota compares the new blob's whole footprint with the unevictable bytes of the other keys (`QuotaClaim`). A member
omits the replaced blob from the bytes that it can evict (`StagedValues::subtract_replaced_blob`).

**Elsewhere.** A put also seemed to fit while other owners had not reported unevictable blobs within their credit. The coordinator now
evicts for a demand only if it fits beside all credit that has not come back.

A put that [only one member refuses](refused-put-evicted-on-another-member.md) needed a second round.

`OverwriteThatCannotFitEvictsNothing`, `OverwriteThatCannotFitTheMemoryEvictsNothing` and
`PutThatCannotFitBesideUnreportedBlobsEvictsNothing` show the bugs.
