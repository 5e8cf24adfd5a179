# A stalled data connection fails a node's calls

Found by a model tester, on real processes: behind a proxy that acknowledged but did not forward one data connection, and on a link that
dropped only packets above 1,400 bytes, a node's puts to one owner failed for as long as it was watched.

**Cause.** Link probes use the connection of the heartbeats, so their replies clear the suspicion. The transport sees only missing
TCP acknowledgements.

**Open; no fix was tried.** A probe on the data connection waits behind the backlog of an overload, and would start detours that add to it.
`StalledDataConnectionFailsWrites` is expected to fail.
