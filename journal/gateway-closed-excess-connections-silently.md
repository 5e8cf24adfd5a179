# The gateway closed excess connections without an error

**Found by** a model tester: of 190 connections above `--max-connections`, 64 got `ERR max number of clients reached`.

**Cause.** A refused connection stays open until its reply is delivered, so their number is limited, and the others were just closed.

**Fix.** Without TLS, those get the error with one `send` before the close. With TLS that would need a handshake, whose cost is what the limit bounds.

**Test.** `test_each_excess_connection_gets_the_error`.
