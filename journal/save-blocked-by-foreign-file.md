# A file of root blocked the save

Found by a model tester on 0.3.0.

**Symptom.** After root had copied a file to `replicas.bin`, an unprivileged daemon retried its save forever.

**Cause.** It kept the unloaded file by a hard link, which `fs.protected_hardlinks` refuses.

**Fix.** It renames the file.

**Cost.** None.

**Test.** `SavedFileTest.UnloadedFileIsKeptWithoutAHardLink`.
