# Two crashes after the removal of a slow member stopped a shard for a whole copy

Found by a model tester, on real processes.

**Symptom.** A backup at 20 Mbit/s left a shard of 70 MB, and the other two members were killed 2 s later. The shard was `unavailable` for 28.9 s.

**Cause.** The joiner delays its backfill for a slow member. It then took over without the data, and had to copy all of it over the slow link.

| Option | Verdict |
|---|---|
| No delay for a slow member | Not built: it brings back the copies that the delay saves, and two crashes during the copy have the same effect. |
| An incomplete owner orders puts and fetches missing keys on demand | Not built: conditions, listings, quotas and absences all need the whole shard. |
| **The slow node rejoins** | Chosen. Only the writes since its removal cross its link. |

**Fix.** An incomplete owner without a member of the last full replication replaces a joiner by one of them (`recall_complete_holder`). That node copies the recent
writes from the oldest joiner and the rest from its own kept replica, and the owner hands over to it. Our first version still timed out in the simulator, because the owner's own
backfill filled the slow link. The holder now answers no backfill while its own one advances.

**Result.** 1.3 s in the tester's script. In the simulator, with a link of 30 kB/s and a round trip of 300 ms, the handover follows the crashes by 4 s.

**Cost.** Two more records. The slow node owns the shard until a joiner is complete. A holder that has restarted is not recalled.

**Test.** `SlowHolderServesAfterBothCompleteMembersCrash`; mutation `complete_holder_is_not_recalled`.
