# redis-py repeated a long pipeline

**Found by** a model tester. With all defaults and a round trip of 2 ms, a pipeline of 300,000 `INCR`s applied its first commands several times.

**Cause.** The gateway received 16 KiB, and executed those commands before it received again. Linux wakes a blocked sender only after a large part of its buffer has left, which took longer than
redis-py's timeout of 5 s. redis-py then sends the whole pipeline on a new connection.

**Fix.** If a connection is still with a blocking thread at a check of the timeouts, within 250 ms, the event loop receives for it into a backlog. The blocking thread releases the connection's mutex while it waits for the daemon.
Backlogs grow only while half of `--max-request-memory` is free, and each stays below the free part of the other half. So one takes at most a quarter, and leaves room for the next.

Receiving between two commands would need no mutex. But during a stall each command takes 4 s, and the send of one large value would still time out.

**Cost.** A client that sends faster than its commands run, such as a bulk load, now takes up to 512 MiB of the gateway's memory by default.

**Limit.** A pipeline beyond its share waits in the socket, as before. Any finite memory has such a pipeline.

**Tests.** `test_gateway_receives_a_pipeline_while_its_commands_wait` and `test_waiting_pipelines_leave_request_memory_to_others`.
