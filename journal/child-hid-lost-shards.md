# A cache-only node answered `unavailable` while all shards were lost

**Found by** a model tester. A read failed after its whole timeout, where a storage node gave `data_lost` at once.

**Cause.** No node has a lease while all shards are lost, and a node without one admitted no child.

**Fix.** A node with a quorum that knows of a lost shard admits a child that accepts any parent, which a child does after eight refusals. Reads,
writes and listings then get the parent's own answer. A status in the refusal would have needed the same rule in each forwarder.

**Cost.** Until a lease arrives, the child changes its parent after 1 to 16 s.

**Test.** `test_cache_only_node_answers_data_lost_while_all_shards_are_lost`.
