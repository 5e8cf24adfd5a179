# A crash between the two renames of a save left no file to load

**Found by** a model that read the code.

**Cause.** A save renamed the previous file to `outdated` or `unloaded`, and then its own to `replicas.bin`. After a crash in
between, the next start kept the new file as `interrupted`, because a temporary file can be that of a failed check.

**Fix.** A complete file that is meant to be loaded is first renamed to `replicas.new`. A start without `replicas.bin` uses it.
A hard link instead of the first rename would make every save fail on a file system without links.
A model tester then noticed that `--export-records` ignored that file. It now reads it too.

**Tests.** `CrashAfterTheRenameOfTheOutdatedFileLeavesTheNewOne` and `test_export_reads_the_file_of_a_save_that_lacks_its_last_rename`.
