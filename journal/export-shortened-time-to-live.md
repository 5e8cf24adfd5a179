# An export shortened each time to live

**Found by** a model tester. After an export during a failover, restored blobs expired 0.9 s early. After an isolation of
7 s, the import skipped live blobs as expired.

**Cause.** The export took each remaining time as of the start of its `list` or `stat` call, but an owner measures it when
the request arrives, which may be a late retry. The archive's header was also timed before the export's own start.

**Fix.** The export reads the clock after each reply, and before it writes the header, so every error lengthens the time.
That alone would extend the blobs of the shards that answered at once by the whole wait. A page that has a time to live and
took over 250 ms is therefore listed once more.

**Cost.** That second listing. A restored blob can expire later than the original by the duration of one call.

**Test.** `tests/cli/test_export_time_to_live.py` bounds the expiry on both sides. Without the fix it was 4.9 s early.
