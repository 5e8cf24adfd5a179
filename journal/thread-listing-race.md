# A test could fail when a thread of the daemon exited

**Found by** a model tester, by reading. `test_only_the_control_thread_has_a_raised_priority` listed `/proc/PID/task` and
then asked for each priority. The daemon starts a short thread for each etcd request, so the second step could raise
`ProcessLookupError`.

**Fix.** The test skips a thread that has exited, and checks all others as before.
