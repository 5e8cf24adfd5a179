# An owner revoked a healthy node's read lease after its own isolation

**Found by** the simulator: `healthy_lease_expired` in seeds 24214 and 81812 on 69053024. The known issue with that check had another cause.

**Symptom.** An owner was cut off for 0.6 s, which is too short for a failover. When it returned, all cached reads of another node stopped for a few cycles.

**Cause.** A round that started during the isolation awaited one sharer. Its resends back off, so the next one was due 0.3 s after the return. But the owner had its
read lease again at once, and only that kept it from reporting the round's whole age as the sharer's delay.

**Fix.** An owner that regains its read lease resends its late rounds, which also ends their writes sooner. It reports no further sharer until it has had the lease for
one round timeout, R plus eight round trips. The rule that withholds cache leases after P is unchanged.

**Cost.** One more resend of each late round after an owner's lapse. An owner that lapses more often than once in that timeout revokes nobody.

**Test.** `BrieflyIsolatedOwnerRevokesNoReadLease` fails without the fix for isolations of 450 to 600 ms.
