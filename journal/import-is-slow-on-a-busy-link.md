# An import was slow on a busy link

**Found by** a model tester, as a regression of the [correction of expiries](delayed-import-lengthens-time-to-live.md). On a link of 100 Mbit/s with
4 other writers, an import of 3,000 blobs of 10 kB with a time to live took 36 and 114 s instead of 6 to 7 s.

**Cause.** Corrections ran one at a time, and each has two round trips, which both wait behind the other traffic.

**Fix.** Corrections run in concurrent batches of up to 64 blobs and 1 MiB. The size of a batch starts at 64 KiB and is scaled so that its puts take
0.25 s, because a longer queue would make them late again. The same import now took 13 and 15 s: most of its blobs are still written twice.
Where even one put takes over 0.25 s, corrections still run one at a time.

**Test.** `test_corrections_of_expiries_overlap` in `tests/cli/test_import_time_to_live.py` fails without the fix. No test covers the scaling;
in a run through 10 Mbit/s, no expiry was over 0.5 s late.
