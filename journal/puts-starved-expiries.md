# Puts starved expiries

Found by a model tester, on real processes.

**Symptom.** With a round trip of 10 ms and many puts with a time to live of 0.5 s in flight, deletes came 6 to 12 s late.
Expired blobs filled the replica memory, and puts gave `out_of_memory`.

**Cause.** An owner ordered expiries only while its log had fewer than 32 entries, and puts may have 1,024.

**Fix.** Each committed write lets one due expiry into the log, before the queued writes take the room. Further
expiries still yield to writes. A set of their keys keeps the scan cheap.

**Cost.** While expiries are due, writes get at most half of a saturated log.

**Test.** `PutsDoNotStarveExpiries`; mutation `writes_starve_expiries`.
