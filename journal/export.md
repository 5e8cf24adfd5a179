# The archive of export and import

A backup must keep any key and its time to live, stream in bounded memory, detect damage, and run near the speed of the
disk or of `put_async`. Figures are from five nodes on one 32-vCPU guest with a virtual disk of 1.2-1.9 GiB/s.

## Format

| Question | Options | Choice |
|---|---|---|
| Container | A format of our own; zip; tar | ustar, through libarchive. It streams in both directions, and `tar` lists and extracts it |
| Keys | Member names; a pax header per member; an index per batch | An index before each 1,000 blobs. A key can hold NUL and `../`, which no member name may, and a pax header adds 1 KiB per blob |
| Damage | One checksum at the end; one per blob | One per blob, so that a streaming import never stores a damaged value. The checksums of the indexes form a chain, which detects a removed or moved batch |
| Truncation | The tar trailer; an end marker | An end marker with the totals. libarchive accepts an archive that ends between two members |
| Interruption | Writing in place; a rename | A temporary file, synced and then renamed |

These choices were made by reasoning; the rejected options were not built.

## Speed

`tools/probes/time_export.py` on an otherwise idle machine, each run in seconds. Every `put_async` and import has a new cluster.

| | 2,560 blobs of 4 MiB | 1,000,000 blobs of 512 B |
|---|---|---|
| Export | 11.8, 7.2, 7.9 | 11.2, 7.0, 9.8 |
| Disk write of the same size | 7.2, 8.0, 8.9 | 0.5, 0.9, 0.8 |
| Import | 13.1, 13.0, 11.6 | 8.2, 7.9, 8.1 |
| `put_async` | 8.9, 7.3, 5.4 | 8.0, 6.8, 7.1 |
| Disk read | 7.3 | 0.7 |

Small blobs are limited by the daemon's work per request, and large ones by the disk. The first `put_async` of 10 GiB in
a run took 19.7 s, probably because the hypervisor had to supply the memory. So the probe starts its clusters without a
pause and does not count that run.

The limits on pending work bound the private memory to 45 MiB in these runs: an export has four batches of 8 MiB or
1,000 blobs under way, and an import 2,048 writes or 32 MiB. The limits were not varied for this table.

## Attempts

| Change | Result |
|---|---|
| Verifying every file before the first write | It reads the file twice, and was the largest gap to `put_async`. Kept for files of up to 256 MiB, and for any file without an end marker |
| Starting writeback at once and dropping written pages | Kept. Ten GiB of new page cache competes with the node's memory |
| Reading ahead on another thread, in batches | Kept. Writes that start one at a time cost a system call each |
| `O_DIRECT` reads, one block of 4 MiB ahead; 2.5 GiB, busy machine | 2.6, 2.9, 2.5 s against 3.1, 2.0, 1.8 s for buffered reads |
| The same, four blocks ahead, idle machine | 1.78, 1.96, 1.85, 1.96 s against 2.42, 1.67, 1.72, 1.71 s; the disk alone took 1.34-1.59 s. Reverted: see the commit "Read an imported file with O_DIRECT" |

The guess behind `O_DIRECT` came from a profile in which the copy out of the page cache took 42% of the import's CPU
time. System time did fall, from 1.0-1.9 s to 0.8-0.9 s, but user time rose by 0.2 s and the elapsed time did not improve.

## Reads that bypass the cache

An export first read through its node's cache, on the guess that the eviction policy drops blobs that are read once. That
policy weighs reads against size, so many small blobs displaced larger ones in use. With a cache of 307 MiB, an export of
600,000 blobs of 512 B evicted 2,403 of a worker's 3,000 blobs of 64 KiB, even while the worker read them twice a second.

A fetch can now ask for a reply that is not cacheable, which the protocol already had for a full directory. The same test
then has no miss. The simulator sends one read in ten this way.
The speeds above were measured before this change. After it, an export of 2.5 GiB on a busy machine took 1.75 and 1.54 s,
and the disk 1.67 and 1.37 s.

## Safe defaults

An import replaced newer values and restarted each time to live, so it revived an expired lock.

- It now writes with `if_absent` and compares the values of the refused keys in batches. Failing on every present key
  would make an interrupted import impossible to repeat. A pipe cannot be checked beforehand, so a conflict does not stop
  the other blobs. 30,000 blobs of 512 bytes take 0.1-0.2 s if they are absent, and 0.3-0.4 s if they are present.
- The header of format 1 already had the time, so the format stays. The export adds its elapsed time to each time to live.
  [An archive of 0.2.0](old-archive-expired-early.md) lacks that.
- A rename is atomic but changes the owner. The temporary file therefore gets the attributes of the previous one, and is
  copied into it only if `fchown` fails. Hard links are not preserved, because `cp -al` rotates backups with them.
- A member in the wrong position can mean damage or a repacked archive. Searching the rest of the input for the expected
  member tells which. Restoring any order would need random access, so the error has a `tar` command instead.
