# A link that refuses connections makes shards change their members repeatedly

Found by a model tester, on real processes. It saw no wrong answer and no failed call, and writes took at most 0.56 s.

**Symptom.** A firewall answered the packets of one link with a TCP reset or an ICMP error. Three nodes logged 1,500 record changes for 24
shards in seven episodes of 13 s. With spares there were 21 to 33. In the simulator, 10 s cause 484 changes, and none if the link drops packets.

**Cause.** `FailureDetector::record_refusal` takes each refused reconnection as an exit, and `record_frame` withdraws that at the next
forwarded frame. The peer is then the only spare.

**Fix.** A refusal is ignored for 250 ms after a forwarded frame of that peer. The 10 s now cause 58 changes: the first refusal still
removes the peer once. If a peer crashes while it is reached through a forwarder, its failover can start that much later.

**Test.** `RefusalsChangeTheMembersAtMostOnce`.
