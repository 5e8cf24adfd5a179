# A second forced repair lowered versions

**Found by** the design of [forced repairs](starts-and-repairs.md), and kept as a limit. A model tester showed it on real processes.

**Symptom.** A cluster was restored from the same backup several times, each time with `repair-etcd --force`. The second or third repair gave a key a lower
version than the one before, and a read with the earlier version as `min_version` timed out.

**Cause.** Both repairs have the same files and an empty etcd. They differed only by a random skip below 4,096 epochs, which is lower in half of the cases.

**Fix.** The wall clock is the only input that differs. The skip is now 512 times the square root of the age of the saved file or disk log, in seconds.

| Age | Skipped epochs | More after two minutes |
|---|---|---|
| 1 hour | 30,720 | 507 |
| 1 day | 150,496 | 104 |
| 30 days | 824,304 | 19 |
| 180 days | 2,019,124 | 7 |

The second repair is higher if that gain exceeds the epochs that a shard has used after the first. A repair takes at most a quarter of the epochs below 2^23, from which
Java's signed versions are negative, so a clock that is years ahead cannot use them up. At that limit, on a node that has joined, or if the clock is before the file's time, it adds the random number as before.

| Option | Verdict |
|---|---|
| One epoch for each second of age | Not built. A backup of 97 days would use all positive versions. |
| Epochs from the absolute time | Not built. It orders all repairs, but decades in 23 bits give one epoch in minutes, and two attempts within that time would repeat versions for certain. |
| The age of the cluster instead of the file | Not built. It orders repairs from any two files, but a cluster of 194 days would reach the limit of a quarter in its first repair, and no release has stored that age. A factor low enough for ten years needs up to an hour between two attempts. |
| The versions that workers and cache-only nodes have seen | Not built. They need not outlast the cluster, and a version can be stored anywhere. |

**Cost.** Epochs: 55 forced repairs from files of one day fit below 2^23, instead of about 450.

**What remains.** A second repair from a much newer file has a smaller age, and so lower epochs, if no node of the first answers
(`ForcedRepairFromANewerFileLowersTheEpochs`, an expected failure). Its inputs are those of a first repair, and the earlier one can have used any number of epochs, so no rule is right
for all histories. The same holds for a clock that was set back, and for more changes of a shard between the repairs than the skip has gained.

**Tests.** `LaterForcedRepairFromOneFileHasHigherEpochs` and `ForcedRepair.SkipGrowsWithTheAgeAndKeepsVersionsPositive`.
