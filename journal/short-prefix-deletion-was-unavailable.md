# `delete_prefix` with a short timeout gave `unavailable`

**Found by** a model tester: 217 of 3,000 calls with timeouts up to 2 ms, on a healthy cluster. 0.3.0 has it too.

**Cause.** Each delete gets at least 1 s, and that time, instead of the call's, decided whether an unsent or refused delete showed an outage.

**Fix.** The deadline of the call decides.

**Test.** `test_short_timeout_of_delete_prefix_never_gives_unavailable`. It sweeps the timeout, so it can miss the bug but cannot fail falsely.
