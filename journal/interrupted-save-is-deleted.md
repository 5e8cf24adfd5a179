# A start deleted the complete file of an interrupted save

Found by a model tester who read the code of 0.3.0.

**Symptom.** A daemon that is killed during the `fsync` of its save leaves a complete `replicas.tmp`. The next start deleted it.

**Cause.** The start took every temporary file for a partial one.

**Fix.** It verifies the checksum, and keeps a complete file as `replicas.bin.interrupted-*`. It does not load that file, because
the save may have followed a failed check.

**Cost.** That start reads the file once.

**Test.** `SavedFileTest.FileOfAnInterruptedSaveIsKeptOnlyIfComplete`.
