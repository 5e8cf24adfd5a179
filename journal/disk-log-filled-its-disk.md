# The disk log filled a disk of the documented size, and no write succeeded again

**Found by** a model tester, in two ways. Six durable writers grew the log to 260 MiB for 30 MiB of replicas within seconds. A node that was 97% full needed 3.1
times `memory.replicas` under a light load.

**Causes.** A checkpoint got a fixed part of each batch, and commits any amount. A pass began at twice the replicas, and frees nothing before its end if all
checkpoints start in one segment, as in each new cluster. Nothing knew the size of the disk, and a full log could shrink only by writing a whole pass.

**Fix.** [The design](disk-log-space.md) bounds the log and lets it shrink with room for one checkpoint. The two cases now peak at 139 MiB and at 2.29 times.
`disk_bytes` no longer counts dropped batches.

**Tests.** The three of `LogSpaceScenario`, and `CompactionDropsOnlyTheRecordsOfOtherCheckpoints`. Each seed checks the size of the log (`oversized_disk_log`) and that
a compaction changes no loaded checkpoint (`lossy_compaction`, which seed 3 showed with its mutation). Seeds with failing disks also fill them. The size check
binds only in the few seeds with a small replica budget.
