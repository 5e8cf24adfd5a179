# A daemon wrote a saved file that its successor refused

**Found by** the simulator: a monitor could not decode a replica's header in seed 100238 on c8151c40. Release 0.5.0 does not have the bug.

**Symptom.** The daemon exits with "a saved replica is malformed", so all replicas of that file are out of reach.

**Cause.** A saved file can hold a checkpoint that its writer had loaded from the disk log. If the log has a later one, the next load omits its blobs and raises its base to its commit.
A stop before that replica became obsolete saved it again, but the header of a checkpoint must have a base of 0.

**Fix.** Such a replica is not saved, and is not offered for a salvage. It has neither blobs nor a log. Accepting the header would have broken a rollback to 0.5.0.

**Test.** `SupersededCheckpointOfASavedFileLeavesTheNextFileReadable`. The offer for a salvage was found by reading, and has no test of its own.
