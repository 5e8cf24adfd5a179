# Config errors blamed a key that the file lacked

**Found by** a model tester. `ownership_lease = "500ms"` alone gave "protocol.suspicion_timeout is not set", without a
line.

**Cause.** A check of two settings always named the same one.

**Fix.** If that one is absent, the error has the line and the value of the other. This covers memory budgets, wildcard
addresses, `[tls]` and `[[access]]` too.

**Test.** The table of invalid configs in `tests/daemon/config_test.cpp`.
