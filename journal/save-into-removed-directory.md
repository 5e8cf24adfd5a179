# A save failed forever in a removed state directory

Found by a model tester who read the code of 0.3.0.

**Symptom.** If `node.state_directory` was removed while the daemon ran, each attempt of the save failed.

**Cause.** Only the start created the directory.

**Fix.** The save creates it too.

**Cost.** None.

**Test.** `SavedFileTest.SaveRecreatesARemovedDirectory`.
