# A new owner gave up the disk copy of a member that it had never heard

**Found by** the simulator: `disk_copy_dropped` in seeds 59026 and 95152 on 69053024. Both have nodes without persistence.

**Symptom.** A shard went from three members with persistence to two, and counted as fully replicated, although spares with disks were running.

**Cause.** Nodes learn of each other's disks from the lease trees, which carry only the rows of nodes that report. An owner that had started after a former
member had fallen silent never got its row. It counted [the disks that had left](placement-ignored-disks.md), and took an unknown one for none.

**Fix.** A former member counts unless it is known to lack persistence. The rule still applies only if some node is known to have persistence, so it changes
nothing in a cluster without any.

**Cost.** With mixed settings, an unheard member without persistence can make the owner replace a joiner by a spare with a disk, or report the shard as
under-replicated until that member returns or is declared destroyed.

**Test.** `NewOwnerReplacesTheDiskCopyOfAMemberThatItHasNeverHeard`. With the fix, both seeds pass on that commit.
