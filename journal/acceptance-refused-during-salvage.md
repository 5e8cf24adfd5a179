# `accept-data-loss` printed a refusal although the salvage completed

**Found by** a model tester.

**Cause.** The command repeats its request until no shard is lost, and the daemon refuses each request while a holder is silent.

**Fix.** After its first acceptance, the command treats a refusal as progress that is still pending. If its timeout ends first,
the error has the refusal. The daemon's check is unchanged, so no further loss is accepted while a holder is silent.

**Test.** `test_acceptance_outlasts_a_node_that_is_silent_during_the_salvage`.
