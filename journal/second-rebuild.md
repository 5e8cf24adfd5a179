# A second rebuild from the same files repeated the first

**Found by** a model tester, on real processes, after a lead of another.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The nodes that ran after the first rebuild crashed. After the second, 20 of 20 puts got a version at or below an earlier one. | Epochs and node IDs came only from saved files. | The exported last start has the highest epoch, and both maxima include it. | `test_second_rebuild_repeats_no_version_of_the_first` |
| Declared nodes kept serving after the second rebuild. | They recognized a rebuild only by its higher epochs. | Each shard record has the time of its rebuild, and a later one counts too. | `test_declared_node_whose_start_no_file_knows_exits` |

**No fix is possible** for the versions if no node that ran after the first rebuild can be exported: both rebuilds then have the
same input. An epoch has 24 bits, too few for a time.

**Open.** A model tester ran the first rebuild with a clock that was 1 h ahead, and the declared node survived the second.
`check_rebuild` requires a later time. Accepting any other time was rejected, untried: a healthy cluster would then exit if etcd were
restored to the data of the earlier rebuild. The expected failure `tests/known_issues/test_fast_clock_at_a_rebuild.py` shows it.
