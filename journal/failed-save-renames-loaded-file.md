# A failed save renamed the loaded file

Found by a model tester, in the change that keeps outdated saved files. No release has it.

**Symptom.** A loaded file had the last copy of some shards and outdated replicas of others. A save failed on a full disk, and the
daemon was killed. Only `replicas.bin.outdated-*` was left, so the next start was empty and the shards answered `data_lost`.

**Cause.** The save renamed the loaded file before it wrote the new one.

**Fix.** It renames the loaded file once the new one is complete and synced. A crash between the two consecutive renames leaves
the new file as `replicas.bin.interrupted-*`.

**Test.** `test_failed_save_does_not_rename_the_loaded_file`.
