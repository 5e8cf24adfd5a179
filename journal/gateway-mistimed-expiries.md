# The gateway mistimed expiries of commands that waited

**Found by** a model tester. `MULTI; SET k 0 NX EX 1; INCR k; EXEC` left a key that never expired if it waited for over a second. A key with a Unix
expiry time outlived it by as long as its write had waited.

**Cause.** Both kinds of time became one point on the steady clock when they were parsed, and a duration again just before the call. The first could pass within the
transaction, which then removed and recreated the key. The second started anew at the owner.

**Fix.** A duration stays one until the owner orders the write. A Unix time goes to the owner as `WriteOperation::expiry_time`, also with `set_ttl`.
Whether a time has passed is decided once, when it is parsed. `Client` has no call for that field with every kind of write, so the gateway links the client
statically, as the bindings do.

`EXPIRE` also applied `NX` together with `XX`, `GT` or `LT`, and `GT` with `LT`, which could delete the key. It now refuses them as Redis does.

**Tests.** `test_time_to_live_does_not_end_within_a_transaction`, `test_unix_expiry_time_holds_however_long_the_write_waits` and `test_expire_refuses_conflicting_options`.
