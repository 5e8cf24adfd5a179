# A failed import kept late expiries

**Found by** a model tester. The puts of an import waited 4 s, and one failed with `out_of_memory`. 14 of 20 blobs expired 4 s late, with no warning,
and a repeated import kept them. They also stayed late while the import's input pipe stalled.

**Cause.** The [correction of expiries](delayed-import-lengthens-time-to-live.md) was skipped after any failed put, only a successful import printed
the count of late blobs, and corrections started only with the next blob or the end of the input.

**Fix.** Only a failed correction ends the corrections, so a failing import can take one more timeout. The error of a failed write or a damaged archive
includes the count. An import that has waited 0.5 s for input finishes its writes and their corrections.

**Tests.** `test_failed_import_corrects_the_expiries_and_reports_late_ones` and `test_import_corrects_the_expiries_while_its_pipe_stalls` in
`tests/cli/test_import_time_to_live.py` fail without the fix.
