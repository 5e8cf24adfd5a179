# A second rebuild from the same files repeated the first

**Found by** a model tester, on real processes, after a lead of another.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The nodes that ran after the first rebuild crashed. After the second, 20 of 20 puts got a version at or below an earlier one. | Epochs and node IDs came only from saved files. | The exported last start has the highest epoch, and both maxima include it. | `test_second_rebuild_repeats_no_version_of_the_first` |
| Declared nodes kept serving after the second rebuild. | They recognized a rebuild only by its higher epochs. | Each shard record has the time of its rebuild, and a later one counts too. | `test_declared_node_whose_start_no_file_knows_exits` |
| They still did if the first rebuild's clock was 1 h ahead. | An earlier time looked like a restored etcd. | The rebuild stores the declared names. On a rebuild with an earlier time, a node exits if its name is among them. | `test_fast_clock_at_a_rebuild.py` |

**No fix is possible** for the versions if no node that ran after the first rebuild can be exported: both rebuilds then have the
same input. An epoch has 24 bits, too few for a time.

**Rejected.** Exiting on any other time would stop a healthy cluster if etcd were restored to the data of the earlier rebuild. Raising
the time above that of each exported last start would add nothing, because such an export already raises the epochs.

**Cost.** One key for each declared name. After such a restore, the nodes whose names the earlier rebuild had declared save their
replicas and exit, because they read the same data as after a second rebuild.
