# A node exits if its first etcd endpoint is from before a rebuild

**Found by** a model tester. The node keeps its saved file, but advises another rebuild although two of three endpoints are
current. 0.3.0 does that too.

**Cause.** The allocation of a node ID compares revisions only within the history of the first endpoint that answers.

**Open.** Not tried: choose the history of the majority.

**Test.** `tests/known_issues/test_endpoint_of_an_earlier_history.py`, which is expected to fail.
