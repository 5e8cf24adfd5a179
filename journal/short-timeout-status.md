# A short timeout gave `unavailable`

A model tester found that writes with a timeout of 100 ms gave `unavailable` while their daemon was paused. They expired in
the client's queue, and only replies were subject to the rule for short timeouts. Such a write now gives `timeout`.

A second model tester found the same status while the daemon was dead: the call returned the failure of the last attempt to
connect. It now gives `timeout`, with the message of that failure. In return, only a call with a longer timeout reports a
dead daemon by its status. `IdleClientUnmapsADeadDaemonAndKeepsItsViews` expected `unavailable` at 100 ms, contrary to the
documentation, and now expects it at 1 s.

Tests: `ShortTimeoutNeverGivesUnavailable` and `ShortTimeoutWithoutADaemonGivesTimeout`.
