# Pushes were refused because of another key's version

**Found by** a model tester. Puts of new keys alternated with puts of a progress key of the same version slot, and 34 to
37 of 40 blobs were not pushed.

**Cause.** A merged round keeps its position but has the newest version, so the later rounds of its slot looked old. A
fetch reply can overtake rounds too, so sorting the rounds would not suffice.

**Fix.** The last 16,384 keys have exact versions. A key raises its slot only when it leaves them.

**Cost.** About 700 KiB per node.

**Test.** `PushGateRefusesOldVersionsOfRecentAndForgottenKeys`.
