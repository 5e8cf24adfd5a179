# The current generation was reported as expired

**Found by** a model tester. **How it showed:** a worker got a generation from `wait_for_change`, and one on a node that was 150 ms late was told that it does not exist.

**Cause:** the repeated, linearizable read was a hit on the previous head. It promises that no node returns an older state, not that none has shown a newer one.

**Fix:** before it denies a generation, the client asks the head's owner with a `stat`, which is answered once that state has settled, and reads again.

**Test:** `GenerationThatAnotherNodeShowsIsNotDenied`.
