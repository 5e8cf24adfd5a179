# Three gaps in the first identity checks

**Found by** a model tester who tried to break those checks.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A rebuild used one outdated file and ignored three current ones, and 76 of 100 reads were then old. 0.3.0 did not do that. | The three nodes were passed to `--destroyed`, and the outdated file did not list their incarnations. | The restore refuses to ignore newer shard records. It cannot use them either, because they may be from a restored etcd. | `test_restore_refuses_to_ignore_the_newest_records` |
| Drained nodes accepted a backup of etcd from before an upgrade or a rebuild, and 55 of 100 reads were old. | `last-record.bin` counted only in its own history. | It also has the cluster ID and the first shard's epoch, which rises with each full restart and rebuild. | `test_drained_node_refuses_a_backup_from_before_a_rebuild` |
| `--restore-records` always failed beside a silent name server. | Its first write had one attempt of 2 s. | It first repeats a read. | `test_restore_waits_for_a_slow_lookup` |
