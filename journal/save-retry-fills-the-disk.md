# Each retry of a save left another file

Found by a model tester on 0.3.0.

**Symptom.** When the state directory could not be opened or synced, a stop wrote one more full copy every second.

**Cause.** The sync follows the rename, so the retry took its own file for one that an operator had put there.

**Fix.** A retry replaces the file of the earlier attempt. A daemon also syncs the directory at its start, and exits with
the cause if that fails.

**Cost.** One `fsync` at the start.

**Test.** `SavedFileTest.RepeatedSaveReplacesItsOwnFile`.
