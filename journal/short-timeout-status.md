# A short timeout gave `unavailable`

A model tester found that writes with a timeout of 100 ms gave `unavailable` while their daemon was paused. They expired in
the client's queue, and only replies were subject to the rule for short timeouts. Such a write now gives `timeout`.

Test: `ShortTimeoutNeverGivesUnavailable`.
