# An archive of 0.2.0 revived blobs that had long expired

**Found by** a model tester. A blob with a day to live, exported 30 days earlier, was imported with another day.

**Cause.** Release 0.2.0 measured each time to live at an unrecorded time during the export. So that no blob expired early, the import counted
from its own start.

**Fix.** It counts from its start or from a day after the export's, whichever is earlier. The exact time is not in the archive, so a blob can
still live up to a day too long, and expires early only if its export took over a day.

**Test.** `test_blob_of_a_0_2_0_archive_that_has_long_expired_is_skipped`.
