# `set_ttl` copied values to incomplete replicas until the daemons were OOM-killed

**Found by** a model tester. Two of five full nodes crashed, and a worker renewed each time to live. The survivors reached 1.4 times
`memory.replicas`, the kernel killed one, and 33 to 66 of 1,255 blobs answered `data_lost`.

**Cause.** The request has no payload, so the owner asked no member for memory. But a member that has not copied the blob gets the whole value
with the entry, and counted nothing for it until the commit.

**Fix.** Admission uses the blob that a write will store, not the payload of its request. On an under-replicated shard, a renewal takes from the write
allowance, or reserves memory like an overwrite. A joiner that lacks the value logs the entry as a put. The same change covers three smaller gaps: the head
that a dataset update produces, an empty value, and a joiner that does not know its record yet. A fully replicated shard is unaffected.

**Rejected.** A joiner that records only the version and the expiry. Its replica would be no source for the entries after its base, which a
salvage needs, and the saved file would need a new kind of blob.

**Cost.** Where a joiner has no room, `set_ttl` gives `out_of_memory`, as an overwrite does: 1,163 of 1,255 renewals in the tester's case, with the
survivors at 1.12 times the budget.

**Tests.** `JoinerMemoryScenario`. Seeds with small memory check `growth_without_consent`.
