# A put that one member refused evicted blobs on another

**Found by** a model developer, as the rest of [the refused overwrite](refused-overwrite-evicted-blobs.md).

**Cause.** Each member queued the reservation, and so started its evictions, before the others had answered.

**Fix.** If the owner knows that a member may lack memory, its request defers evictions. A member that would have to wait then only says so, and one that pulls the value says that it has accepted.
Once no member can refuse, the owner repeats the request without that flag. It takes effect with cluster version 7.

**Cost.** One more round trip for a put that waits for evictions. Its effect on real nodes is not measured. Other writes have no further message.

**Limit.** A member that has accepted can still refuse if another write takes its memory meanwhile, or if the owner's figure of that memory was out of date.

**Test.** `PutThatAnotherMemberRefusesEvictsNothing`.
