# `put_async` waited for another thread's fork

Suspected by a model tester.

**Symptom.** With a paused daemon and open views, `put_async` waited 1 s for each client of the process.

**Cause.** The fork handler holds each client's mutex while the daemon attaches the child's pins.

**Fix.** Meanwhile, asynchronous writes and `prefetch` take a second mutex, which the handler releases while it waits. Releasing the
first one would let other threads create views that the child's pins lack. Attaching an empty region before copying the pins would let a
scan of the daemon miss a pin in both regions.

**Limit.** `os.fork` holds the GIL, so all Python threads still wait for it.

**Test.** `AsynchronousCallsDoNotWaitForAForkThatAwaitsTheDaemon`.
