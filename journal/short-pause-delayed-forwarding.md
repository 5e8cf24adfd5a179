# A short pause delayed forwarding around a cut link

**Found by** a model tester, before the release of postponed link probes. An owner paused for 0.55 s, and soon afterwards one of its links
was cut. Writes took 1.2 to 2 s instead of at most 0.4 s.

**Cause.** The router took a probe that the pause had delayed for evidence of a queue. For up to 4 s it then postponed probes, and did
not adopt the peer's forwarder.

**Fix.** The first late reply causes a second direct probe, and a prompt reply erases the `LateLink`.

**Cost.** One more probe each time a link becomes late.

**Test.** `RouterTest.AdoptsAForwarderAfterAPauseOfThePeer`.
