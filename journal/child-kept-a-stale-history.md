# A cache-only node kept its history ID under a parent of 0.5.0

**Found by** a model tester, before the release. After a loss during a rolling upgrade, upgraded owners refused all commits of that node's workers.

**Cause.** Only a `HistoryNotice` changed the [ID](history-id.md), and such a parent sends none.

**Fix.** The admission by such a parent sets the ID to 0, which no owner checks.

**Test.** `ChildKeepsNoHistoryIdUnderAParentThatAnnouncesNone`.
