# A stop dropped unsent replies

Found by a model tester on 0.3.0.

**Symptom.** A worker's write callback was slow while its daemon restarted. Over a third of 3,000 writes ended as
`outcome_unknown`.

**Cause.** A few hundred small replies fill a socket. The daemon exited with the rest and the shutdown notice in its own buffer.

**Fix.** At a stop, it enlarges the socket's buffer, from which the worker can read after the exit. It waits for output that
still does not fit, within the 5 s that it gives the last operations.

**Cost.** A worker that does not read its replies can delay a stop by those 5 s.

**Test.** `RestartTest.OrderlyStopDeliversItsRepliesToABlockedWorker`.
