# Waiting writes block the other calls of their client

**Found by** a model tester, by reading.

**Fixed: one write blocked cancellations.** A client sends at most 255 reads, so that the daemon keeps reading and sees their `CancelRequest`.
One waiting write took the last slot, so the cancelled reads stayed until that write ended, and a `stat` timed out after 20 s. Up to 255
waiting reads now have slots of their own. The cost is up to 511 requests per channel instead of 256.

**Fixed: 256 writes blocked the reads.** The daemon had stopped reading the socket. It now stops only at a further write, and the client
keeps such a write in its own queue, where reads pass it and a cancellation withdraws it. A cancelled write still runs, so it keeps its slot.

| Design | Verdict |
|---|---|
| Free the slot of a cancelled write | Not built: a worker that cancels and repeats its writes could take the node's whole `memory.staging`. |
| Parse ahead in the daemon | Not built: the shutdown notice assumes that requests start in order. |
| Hold back the writes of `put_async` too | Not built: they would wait for the client's thread after each reply, instead of in the socket. |

**Tests.** `InterruptedReadsFreeTheirSlotsBesideAWaitingWrite`, `InterruptedWritesFreeTheirSlots` and `WritesBeyondTheSlotsWaitInTheClient`.
