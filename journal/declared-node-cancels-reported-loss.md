# A declared node with an old file canceled the loss that a rebuild had reported

**Found by** a model tester, on real processes.

**Symptom.** `--restore-records` reported lost shards. A node that had been passed to `--destroyed` then started with its old file.
The shards left `data_lost` by themselves, and 40 of 40 linearizable reads were stale.

**Cause.** The rebuild gave a lost shard three declared nodes as members, for the memberships that no file knows. A recovery takes
one member without a log as proof that its membership committed nothing.

**Fix.** The members are now three unused IDs, for which nobody can answer. The declared nodes are in the record's history, so a
salvage still asks them.

**Cost.** If such nodes return with current files, the shards need `accept-data-loss`, also after another rebuild. The salvage kept 100
of 100 blobs, with new versions.

**Test.** `test_file_of_an_earlier_etcd_outage`, with returning nodes.
