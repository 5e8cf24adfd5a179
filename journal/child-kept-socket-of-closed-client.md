# A child that was forked just after close kept its parent's pins

**Found by** a model tester. A worker closed its client during an overlay request and forked at once. Both processes had a private copy
of the view, but 110 MiB stayed retained, and an overwrite failed with `resource_exhausted` in 5 of 12 rounds.

**Cause.** `close` dropped the session's channels, but the background thread still referred to one while it polled. The fork handler
closes only the sockets of sessions, so the child kept that one, and the daemon kept the parent's pins. A blocked caller could
keep the other socket in the same way.

**Fix.** The socket is closed when its channel leaves the session, under the mutex that a fork takes. `shutdown` would be wrong:
it would also end the pins of an earlier child that shares the socket.

**Test.** `ChildInheritsNoSocketOfAClosedClient`.
