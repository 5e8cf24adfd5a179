# A sharer that returns gets its term notice late

**Found by** simulator seed 86722, the only failure of seeds 0 to 99,999 at bfb58ab. A write waited for 2.2 s, against a bound of 2 s.

A sharer was cut off for 0.7 s, during which the owner crashed. It lost the new owner's first notices. It revalidated its copies
0.26 s after its return, but a sharer answers only a notice, and the next one reached it 1.2 s later.

**Open.** Not tried: the owner repeats its notice when an awaited sharer revalidates. That adds messages to an overloaded takeover.

**Test.** `simulator_late_term_notice` expects that failure.
