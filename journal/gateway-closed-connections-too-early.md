# The gateway closed connections that were making progress

**Found by** model testers.

| Trigger | Cause | Fix |
|---|---|---|
| A pipeline had a large `GET`, and its upload outlasted `--stall-timeout`. redis-py repeated it, and an `INCR` applied 11 times. | Only reading a reply counted as progress, and redis-py reads none until it has sent all. | Received bytes count too. `--max-request-memory` still bounds such a client. |
| After SIGTERM, a slow client that kept sending lost the end of a `GETDEL` reply. | The gateway closed the socket while the kernel had unsent bytes, and the next command reset the connection. | It waits until `SIOCOUTQ` is empty, as long as that falls within each `--stall-timeout`. |

**Tests.** `test_client_that_still_sends_its_pipeline_stays_connected` and `test_sigterm_delivers_the_last_reply_to_a_slow_client_that_keeps_sending`.
