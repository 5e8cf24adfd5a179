# Placement ignored which members had a shard on disk

**Found by** model testers, with disks of a limited rate and with nodes that lacked `persistence.enabled`.

**Symptoms.** After three such nodes had replaced three others, a power loss took all 300 durable puts. One such node, as an owner, lost
over 100 of 400. Without any fault, puts failed while three of six nodes drained, and while a rolling restart enabled persistence.

**Cause.** The planner knew the replicas in memory. Disks reached it as one flag, which only cleared the history, and which an owner without
persistence always set. A drain therefore removed the last member with a checkpoint, after which the shard refused writes, and any node could
take the place of a disk copy.

**Fix.** Each node reports the state of its disk log in its row of the lease trees. The owner knows which members have a checkpoint.

| Rule | Ends |
|---|---|
| The history stays until as many nodes with persistence have joined as have left, and the owner replaces a joiner without it. | The loss of disk copies by any path, also by a repair |
| A drain or a move takes no spare with a worse disk, and the stop assessment says so. | Copies that would have to be repeated |
| A member with a checkpoint leaves only after the earlier joiners have theirs. Their checkpoints count as progress of a drain. | Failed puts in a drain |
| A handover goes to a member with a checkpoint if there is one. | Failed puts while persistence is enabled |
| An owner without persistence awaits the disks of the others. | The loss through one such node |

**What failed.** The first version let an owner without persistence clear the history unless it knew that a former member had a disk. After a
restart of all nodes it knows nothing about their predecessors. The new simulator check found that within 400 seeds. It now needs to know
that none had one.

**Cost.** A drain of several members of a shard waits for two rounds of checkpoints. Each memory row has one more byte, and each health report four.
The reports need cluster version 7.

**Tests.** `disk_placement_scenario_test.cpp`, each with a mutation in `mutations/disk_placement.toml`. Every seed checks
`durable_write_not_on_disk` and `disk_copy_dropped`, and some seeds have mixed settings.
