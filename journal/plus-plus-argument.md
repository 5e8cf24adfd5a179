# `coblob list ++` listed all keys

**Found by** a model tester. Any argument `++` was dropped.

**Cause.** CLI11 ends a subcommand at `++`, and has no setting for that.

**Fix.** The argument is escaped with a NUL byte before parsing, and each option removes the escape.

**Test.** `test_two_plus_signs_are_an_ordinary_argument`.
