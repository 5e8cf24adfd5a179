# Paused cache-only nodes got all their parents killed

**Found by** a model tester. With 16 paused, subscribed children each, the kernel killed up to three of three storage nodes of 256 MiB within 3 s, and all blobs were lost.

**Cause.** Each stream could queue 64 MiB, whatever `memory.total` and the number of children were. Congestion stopped values, but not events.

**Fix.** All streams share a sixteenth of `memory.total`, or 16 MiB. Above half of that, a stream with more than an equal share is congested, and its events
become one gap, which is sent when the congestion ends. Drops and replies cannot be omitted, so above the whole budget the parent disconnects its latest child.

**A tester broke the first fix.** Twelve healthy children that each awaited 2 MiB of replies over a link of 1 Gbit/s exceeded the budget, and lost their parent.
Only a child with over 4 MiB, twice its read window, is now disconnected for the shared budget, so the streams can hold 4 MiB for each child.

**Requests.** Each child limits its own requests in bytes, but a parent serves 64 of them. They now share one more `memory.staging`, and each has 256 KiB for requests that need not wait. A refused request is repeated by the child.
A listing without memory, or of a congested child, gets a page of 64 keys. `WaitingReadsOfChildrenStayWithinTheBudgetOfTheirParent` shows it.

**Test.** `test_paused_children_take_bounded_memory_of_their_parents_and_get_gaps` and `ChildrenThatAwaitTheirReadsKeepTheirParent`.
