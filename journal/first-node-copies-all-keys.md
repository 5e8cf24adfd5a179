# The first node of a start copied all its keys at once

Found by a model tester. 0.3.0 has it too.

**Symptom.** With 1,000-byte keys and `memory.replicas` at 400 of 512 MiB, the node that started first after a full stop peaked at
over 600 MiB. The limit was 576 MiB.

**Cause.** It became the owner of all shards, and an owner's backfills had no limit on their number. Each doubles the keys and the
index of a loaded replica until it ends.

**Fix.** Beyond 16 MiB of such replicas, at most four of these backfills run at once. The peak is now 435 MiB.

**Cost.** The shards of that node become available one after another.

**Test.** `test_first_node_of_a_start_does_not_copy_all_keys_at_once`, which starts the nodes one at a time. Its first version started two
together, so node 0 won only 1 to 24 of the 24 shards, and it sometimes passed without the fix.
