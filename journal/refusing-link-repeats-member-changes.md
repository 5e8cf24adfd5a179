# A link that refuses connections makes shards change their members repeatedly

**Open.** Found by a model tester, on real processes. It saw no wrong answer and no failed call, and writes took at most 0.56 s.

**Symptom.** A firewall answered the packets of one link with a TCP reset or an ICMP error. Three nodes logged 1,500 record changes for 24
shards in seven episodes of 13 s. With spares there were 21 to 33. In the simulator, 10 s cause 484 changes, and none if the link drops packets.

**Cause.** `FailureDetector::record_refusal` takes each refused reconnection as an exit, and `record_frame` withdraws that at the next
forwarded frame. The peer is then the only spare.

**Untried fix.** Ignore a refusal while forwarded frames of that incarnation arrive. The last frames of a crashed process can also arrive
after a refusal, so that could delay an ordinary failover until the lapse is proved.

**Test.** The expected failure `RefusingLinkRepeatsMemberChanges`.
