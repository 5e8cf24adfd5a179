# The simulator's checker rejected a salvaged put

**Found by** a run of 100,000 simulator seeds: seed 55193 at commit 2c9c0b6.

**Symptom.** `unexplained_value` for version 2.63 of a key. All answers were right. A put ended as `outcome_unknown` during a full stop
and was committed as 2.63. A failed `if_absent` reported that version. No client read the bytes until an accepted loss had given them
the version of the salvage.

**Cause.** The checker was wrong. It explains a version of an unknown write by a put that has no known version. The read after the
salvage gave the put a version, so the put no longer counted, although its original version was still unknown.

**Fix.** A put that is first read after a salvage explains one more state: the one directly before that salvage, if it is a value of an
unknown write and was first observed after the put started.

**Regression.** A model reviewer showed that the first fix accepted three illegal histories:

- A retained put applied twice. A loss cleared its latest salvaged version although an earlier one was retained, so it also counted as
  undecided. It now keeps the retained version.
- A put explained a version at which its condition was false. `if_version` now needs the expected version directly before, and
  `if_absent` needs an absence, an expiry or a removal with an unknown outcome, which then explains no other absence.
- An acknowledged put explained a new version after its loss. It now explains only its acknowledged version or that of a later salvage.

**Rejected.** Counting such a put as undecided would also let it explain a version that was later replaced or deleted.

**Cost.** None. The protocol is unchanged.

**Test.** `SalvageKeepsAPutThatOnlyAFailedConditionObserved` and `UnacknowledgedPutExplainsTheVersionBeforeItsSalvage` fail without the
fix. The seed passes at 2c9c0b6 with the first fix, with the same digest. `RejectsSecondApplicationOfARetainedPut`,
`RejectsSalvagedPutIfAbsentOverAValue`, `RejectsSalvagedCompareAndSwapOverAnotherVersion`, `SalvagedPutIfAbsentConsumesOneUnknownDelete`
and `RejectsSecondApplicationOfAnAcknowledgedLostPut` fail with the first fix alone. The other `SalvageCheckerTest`s cover similar legal
and illegal histories.
