# `WAIT` confirmed a write that no node had

**Found by** a model tester: after a `SET` that gave `OUTCOME_UNKNOWN`, `WAIT 2 1000` returned 2, and the key was absent.

**Cause.** The reply was a constant, which is right only for acknowledged writes.

**Fix.** It is 0 after an unknown outcome. Nothing ever decides that outcome, but a pooled connection must become usable again. So the state ends once a
`WAIT` has reported it and a later write has succeeded. Repeating only the `WAIT` keeps giving 0.

**Test.** `test_wait_does_not_confirm_a_write_with_an_unknown_outcome`.
