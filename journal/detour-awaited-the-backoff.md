# A stalled data connection stopped a healthy node's cached reads

Found by `StalledDataConnectionTest`, after unrelated changes had altered its history. The node at the far end of the stalled connection had no
read lease for about 140 ms, against P6. Release 0.5.0 has the same bug.

**Cause.** The detour starts about 0.5 s after the stall. A round that had just been resent on the stalled connection then waited for its backoff,
up to 250 ms more. At an age of 2 R, 0.6 s, its owner revoked the sharer's read lease, although the sharer was answering the newer rounds.

**Fix.** A round records which sharers its last resend reached through a forwarder. It is resent at the next tick if an awaited sharer has gained one.

| 12 nodes, stalled replies | Seeds with a cached read that waits |
|---|---|
| 0.5.0 | 5 of 60 |
| Before the fix | 6 of 60 |
| A new route ends only the backoff, and not the resend timeout of up to 167 ms (rejected) | 3 of 120 |
| Fixed | 0 of 200 |

**Cost.** One more resend of each late round when a detour starts.

**Test.** `DetourResendsAllLostInvalidationsAtOnce`, with the mutation `backoff_outlasts_a_new_route`.
