# Unfinished handshakes blocked a node's peer port

**Found by** a model tester. 1,100 connections without a certificate, each sending one byte every 2 s, made all large writes of
a node fail.

**Cause.** The listener stopped accepting at 1,024 handshakes, and each byte restarted a handshake's timeout.

**Fix.** At that limit it aborts the oldest handshake that has lasted 5 s, or whose host has over 128. Always aborting the
oldest is simpler, but when 1,000 nodes connect at once, none might finish.

**Cost.** A second descriptor for each incoming connection until its handshake ends.

**Test.** `test_unfinished_handshakes_do_not_block_peers` in `tests/faults/test_exhausted_resources.py`.
