# Bounding the disk log

The log [filled its disk](disk-log-filled-its-disk.md). It must stay within three times `memory.replicas` (R) with replicas (L) of up to 9/8 R, and no checkpoint
may be deleted before its replacement is synced.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Start a pass earlier, and nothing else | Commits still outgrow any margin, and a disk that others have filled needs room for a whole pass. |
| Refuse writes above a size | An owner refuses only if all members are overloaded, so one slow member still fills its disk. |
| Always reserve one pass | The checkpoint of a lost or moved shard cannot be rewritten and keeps all its segments. A crash wastes a partial checkpoint, so the reserve shrinks with each. |
| A file for each shard | A durable write would no longer share one sync with the others, and the format changes. |
| Pace the checkpoints, compact segments near the limit, and end a stream at it | Chosen. The format stays. |

## The rules

The capacity is the lesser of 2.875 R and the log plus the free space, which each batch measures.

1. A pass starts when the garbage exceeds half of what the capacity leaves beside 2 L, at most L and at least L/8. Each committed byte then owes L divided by that
   allowance to the scan, so a pass ends within the capacity even if it frees nothing before.
2. Three segments below the capacity, the scan pauses while finished segments are copied without the records that the last synced header no longer needs. The
   member reports a backlog, so owners delay writes if all members do.
3. A commit that would exceed the capacity, or take the room of the largest checkpoint, ends only its own stream. Durable writes
   [wait for the new checkpoint](log-budget-failed-healthy-disks.md), unless the disk is the limit. Dropping the whole queue would also drop finished checkpoints, and a loaded node would never recover.

## Cost

Three daemons on one disk and four cores, with other builds and tests on the machine (load average about 30 on 32 cores). R is 256 MiB, and each row overwrites 512 MiB
in puts of 64 KiB. Release 0.5.0 and the fix alternated three times. The rates of one build vary by up to a factor of two, so only the bytes are reliable.

| Fill | Writers | Puts/s in 0.5.0 | Puts/s now | Bytes written per byte put | Peak log in R |
|---|---|---|---|---|---|
| 40% | 1 durable | 816, 768, 498 | 434, 602, 943 | 1.6 and 1.6 | 1.47 and 1.44 |
| 40% | 4 durable | 1829, 1461, 1088 | 1050, 1532, 1649 | 1.7 and 1.8 | 1.41 and 1.11 |
| 40% | 1 ordinary | 3264, 3087, 3191 | 2034, 3908, 2826 | 1.7 and 1.8 | 1.33 and 1.44 |
| 95% | 1 durable | 738, 666, 607 | 587, 628, 648 | 1.5 and 3.5 | 3.30 and 2.41 |
| 95% | 4 durable | 1707, 1586, 1282 | 1128, 1428, 1057 | 1.8 and 3.9 | 3.22 and 1.49 |
| 95% | 1 ordinary | 5039, 2337, 2624 | 2461, 3148, 1962 | 1.8 and 3.3 | 2.44 and 2.61 |

Four durable writers of a full node were slower in each pair, by 10 to 34%. The steady log of 1.5 R leaves room for the first checkpoints after a crash.

## What remains

Small values are copied into the queue, so their scan gets at most a quarter of `memory.staging` per write of the disk. With 50,000 blobs of 900 bytes and six durable
writers of 3 MiB on ext4 volumes of exactly 3 R, one node reached rule 3 seventy times in 8 s. No put failed, the log peaked at 2.61 R, and the failure ended with the load.
That was measured while rule 3 still counted as a failure at once.

After other files had filled those volumes, durable writes succeeded 0.8 s after about 15 MiB were freed, beside logs of 63 to 79 MiB.
