# An overfull cluster of three does not take a removed member back

**Found by** the simulator, as `no_progress` in seed 34163.

**Symptom.** `memory.replicas` is 1,432 bytes, and two nodes hold 2,023. A late swap removes the third from three shards, and it refuses
to rejoin two of them for lack of memory. A key of one expires. Two members cannot commit its delete, so its reads stay `unavailable`.

**Open.** It is the known issue that a shard without a third member refuses deletes, here without a lasting fault. We did not trace why the
nodes exceed their limit by more than an eighth, and tried no fix.
