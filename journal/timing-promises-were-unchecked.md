# CI did not check P6 and P7 under slow nodes

Found by a model that reviewed the history of the tests.

**Gap.** The call recorder checks hits and write delays only on request, because a busy machine would fail them. It set no bound on
a write, and allowed any miss, while another node had a bandwidth, CPU or loss fault. The simulator's seeds bound operations at 2 s,
but not under slowdowns. `LoadedFaultTest` has one seed for each fault, and no absences.

**Change.** The recorder allows such a write P + L, the longest bound of P7, and no miss. `timing_promises_test.cpp` checks both
promises in simulated time. Longest write stalls of its four seeds, none with a miss:

| Fault | Stall |
|---|---|
| Pause, one or two crashes, isolation, partition of two nodes | 0.76-0.89 s |
| Drain; 2% of a core; one cut link | 0.06 s; 0.1 s; 0.26 s |
| 300 ms late; packet loss; 5 Mbit/s | 1.7 s; 1.7 s; 2.2 s |

It found [one bug](owner-without-etcd-blocked-repair.md#most-nodes-without-etcd). `TimingChecksTest` shows that the checks fail without
refills, with a cache lease of 500 ms, and with a node lease of 1.1 s. The simulator charges no CPU time for work, so its CPU limit is
only a series of pauses. Pushes after a recovery remain unchecked by the recorder.
