# The gateway kept the memory of requests that it had answered

**Found by** model testers.

| Trigger | Cause | Fix |
|---|---|---|
| 20 connections had each sent 2.5 MiB once, and kept sending `PING`. Later requests got `RESOURCE_EXHAUSTED` at 32 MiB. | A buffer shrank only after 250 ms without any input. | It shrinks after 250 ms without a long request. |
| 200 idle connections had each sent 100,000 arguments, and held 907 MiB outside `--max-request-memory`. | The parser's arrays were cleared but never freed. | Arrays of over 256 arguments are freed after their request. |

**Tests.** `test_busy_connection_returns_the_memory_of_an_answered_request` and `test_idle_connections_keep_no_memory_of_long_requests`.
