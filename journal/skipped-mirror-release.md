# An idle child kept the mirror after a concurrent fork

**Found by** a model tester, by reading. It reproduces if one thread of an idle child releases its last large view while another forks:
the child keeps the mirror mapped, and so the memory of a daemon that exits later.

**Cause.** `record_view_release` must not wait for the mutex of the fork registry, and nothing repeated a failed `try_lock`.

**Fix.** It sets a flag, which each holder of that mutex checks after unlocking.

**Limit.** The mutex of the connection is also only tried. In an idle child, `create_buffer` and `flush` hold it for microseconds without
starting the background thread. A release in that interval is made up for only by the next release, fork or request. Not reproduced.

**Test.** `IdleChildReleasesTheMirrorDespiteAConcurrentFork`.
