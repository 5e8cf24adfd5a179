# The version of an absence fell

**Found by** a model tester, by reading. A simulator scenario confirmed it.

**Symptom.** An owner committed a write and reported another key as absent at that version. Its successor had two members and could not
decide the entry. It reported the absence one version lower, and a `min_version` read of the first version timed out. No value was
wrong. The seeds miss it, because the checker does not order two absences.

**Cause.** The floor of the absences was the owner's commit version at its first read of the epoch.

**Fix.** The floor includes the inherited entries, whether they are undecided or commit later in the epoch. An undecided entry counts
only once the backup holds it, or the next owner might lack it. From then on no commit bound can exclude it: its own key could otherwise
be served as absent at the version of its put.

**Rejected.** `unavailable` for every absent key is simpler, but would last until a third node joins.

**Cost.** In that state, an absence is `unavailable` until the backup has answered an append. After one was served, a returning
former owner that becomes the second member no longer decides the entry; a third member does.

**Test.** `UndecidedEntryDoesNotLowerTheVersionOfAnAbsence` fails without the fix.
