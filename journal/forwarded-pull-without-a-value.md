# A forwarded pull without a value crashed the daemon

**Found by** `peer_message_fuzzer`. No daemon sends this message, so it takes a faulty peer.

**Cause.** The limit on retained values reads the size of each value, and a `ForwardedPull` with an absent payload passed a null one.

**Fix.** The message is malformed unless it names a large value.

**Test.** `ForwardedPullNamesALargeValue`.
