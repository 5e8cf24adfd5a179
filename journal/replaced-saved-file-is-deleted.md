# The daemon deleted a saved file that it never loaded

Found by a model tester on 0.3.0.

**Symptom.** An operator copied the right file over an outdated one that the daemon had already loaded. The daemon then
removed it, although it had the only copy.

**Cause.** The file was identified by its inode number, which `cp` keeps and a new file often gets again.

**Fix.** It is identified by its size and its stored checksum, which are read again just before a removal or a replacement.
Times would not do, because `cp -p` sets them.

**Cost.** None.

**Test.** `SavedFileTest.LoadedFileThatWasOverwrittenIsNeitherReplacedNorRemoved`.
