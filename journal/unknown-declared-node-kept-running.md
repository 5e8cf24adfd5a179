# A declared node whose start no file knew kept running after a rebuild

**Found by** a model tester.

**Symptom.** Three such nodes reached the rebuilt etcd, answered a linearizable read with an old value and acknowledged a write.

**Cause.** A node looked only for a removal record with its ID and token, which the rebuild cannot write for a start that it does not know.

**Fix.** A rebuild requires that every node has stopped or is declared. So a node now exits if etcd has another history, its
cluster ID, and an epoch that only the margin of a rebuild explains. The command also prints each declared name that no file knows,
because a misspelled one counts as a crash.

**Cost.** One more small read for each retry while etcd has another history.

**Test.** `test_declared_node_whose_start_no_file_knows_exits`.
