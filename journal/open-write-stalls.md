# Attempts at three open delays

**Found by** the simulator and its scenarios. None of these is fixed.

**Stuck appends** (`StuckAppendsDelayAWriteByOneNodeLease`). We replaced a backup after N instead of 4 N without an answer to an
append. `timing_test` passed, but `LinkAtFiveMegabitsDelaysWritesOnlyOnce` failed. On 100 nodes with the recorded delays, 20 s had 114 record
changes instead of 91 from slot 2200, and 95 instead of 82 from slot 3900, with the same longest stall. Dropped.

**A takeover under a packet limit** (`TakeoverUnderAPacketLimitStallsWrites`). In clusters of 32 or more we marked every revalidation as
prolonged, so that writes await only [checks of their keys](revalidation-cut-off-caused-misses.md). The longest stall stayed at 3,749 ms. Dropped.

**A late first lease.** A stress build once failed seed 13768 with `healthy_lease_expired`. A script reproduces the likely cause: a new node
gets its first cache lease after about 0.4 s. If a backup's host crashes before that, the owner grants none until it has replaced the backup,
and the first lease came 0.8 to 1.13 s after the start. The check allows 1 s. No lease expires, and the node has no copies to read. The check is unchanged.
