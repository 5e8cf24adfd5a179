# Blobs from an archive of 0.2.0 expired early

A documented limit of 0.3.0.

**Cause.** 0.2.0 stored each time to live as of its listing, but only the start of the export, in whole seconds. All tar members
have that time too. The import counted from it.

**Fix.** The archive has no upper bound for a listing, but its file has: the status change time. The import recognizes 0.2.0 by a
time without a fraction, and counts from that of the file plus 1 s, or from its own start for a pipe. The modification time
would be tighter after a copy, but a download can backdate it.

**Cost.** Such blobs expire late, by up to the age of the archive when it was last copied.

**Test.** `test_time_to_live_of_release_0_2_0_counts_from_the_end_of_the_export`.
