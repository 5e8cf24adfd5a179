# Waiting writes block the other calls of their client

**Found by** a model tester, by reading.

**Fixed: one write blocked cancellations.** A client sends at most 255 reads, so that the daemon keeps reading and sees their `CancelRequest`.
One waiting write took the last slot, so the cancelled reads stayed until that write ended, and a `stat` timed out after 20 s. Up to 255
waiting reads now have slots of their own. The cost is up to 511 requests per channel instead of 256.

**Open: 256 cancelled writes.** They keep their slots until they end or time out, and the client's reads of healthy shards wait behind them.
No answer is wrong. Neither of these designs was built:

| Design | Problem |
|---|---|
| Cancel writes in the daemon | It has stopped reading the socket, so it would have to parse ahead of requests that it has not started. The shutdown notice assumes that they start in order. |
| Hold writes back in the client, as reads are | Bulk writes would wait for the client's thread after each reply, instead of in the socket. |

**Tests.** `InterruptedReadsFreeTheirSlotsBesideAWaitingWrite` fails without the fix. `InterruptedWritesFreeTheirSlots` is expected to fail.
