# Late rounds dropped cached copies while many links were saturated

**Found by** `SaturatedLinksDelayCachedReads`, after an unrelated change had altered the course of its seed. With other seeds it failed
before that change too (3 of 14).

**Cause.** An owner makes a sharer drop its copy after 1 s, unless writes wait for many nodes. It counted them only at that instant.
With ten saturated links the count varied between 3 and 10, so one low count dropped the copies of the oldest rounds.

**Fix.** The second counts from the last time that writes waited for many nodes. Seeds 0 to 23 drop no copy, where 5 did.

**Failed attempt.** No drop while many nodes limit their rates: these links were full in the inbound direction, and few nodes had a limit.

**Cost.** After such a period, writes wait up to 1 s longer for a sharer that stays late.
