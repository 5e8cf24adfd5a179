# A stalled data connection failed a node's calls

Found by a model tester, on real processes: behind a proxy that acknowledged but did not forward one data connection, and on a link that
dropped only packets above 1,400 bytes, a node's puts to one owner failed for as long as it was watched.

**Cause.** Link probes use the connection of the heartbeats, so their replies clear the suspicion. The transport sees only missing
TCP acknowledgements.

**Fix.** If a request or an append is late although a link probe returns promptly, `DataLinkMonitor` sends a probe on the data
connection. If that stays unanswered while two in a row return through a third node within a retry timeout each, both ends send
their data and pull their large values through that node, until a direct probe returns. A backlog on either node's link delays the forwarded
probes too, so it starts no detour. Probes and their replies have 9,000 bytes, because small ones would pass an MTU black hole and end the detour.
On real processes, the put behind the proxy and the one on the black hole each took 0.78 s.

**Rejected.** Replacing the connection does not help on a black hole. Forwarding only the retries would delay every call, and miss stalled replies.

**Cost.** Up to four such checks per second and node, and none in an overload. A new message type. A node that reaches no third
node with large packets stays cut off.

**Open.** A model tester cut one link of a node whose links to three others dropped large packets. Small probes chose one of those as the
forwarder, which takes no second detour, so writes failed (`ForwarderThatDropsLargePacketsFailsWrites`). No fix was tried.

**Test.** `StalledDataConnectionTest`, for requests and replies, and for all frames or only large ones. It replaces an expected failure that dropped
one message type, which no connection does. The seeds now cut data connections too.
