# Large revalidation batches saturated the new owner's link

**Found by** a model tester, before the release of larger batches. Eight nodes with links of 100 Mbit/s cached 16,000 keys of 200 bytes
in one shard. After its owner crashed, its writes took 4.3 to 5.7 s, and those of healthy shards up to 3.9 s.

**Cause.** Every reply doubled the batch, up to 4,096 keys of any size. The batches of all sharers took longer than the retry timeout of
125 ms, so their duplicates filled the link.

**Fix.** A batch stops growing at about 64 KiB of keys. It doubles only after a reply within 31 ms, and is halved otherwise, down to
256 copies. The same writes take 1.1 s and 0.06 s.

**Cost.** Batches do not grow if the round trip exceeds 31 ms. These keys need about 2 s on that link, so sharers still ended their old
lease after 1 s, and missed for about 0.6 s, until [that cut-off was replaced](revalidation-cut-off-caused-misses.md).

**Tests.** `LongKeysLimitRevalidationBatches` and `LateRepliesLimitRevalidationBatches`.
