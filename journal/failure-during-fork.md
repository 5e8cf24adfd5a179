# A failure during `fork` changed open views

A model tester found three ways in which a fork left a view without a pin.

| Trigger | Effect | Cause |
|---|---|---|
| No free descriptor | The parent's view became zeros | Both processes kept one region, so the child released the parent's pins |
| A paused daemon and a tight `RLIMIT_AS` | The child's view showed another value | The failure of the private copy was ignored |
| The socket path led to another daemon | The same | The pins were attached to that daemon |

A fork handler cannot fail, but each fallback needed a resource. The only fallback now needs none: the parent marks its
pins as lent and defers their release, and the child keeps the parent's socket open until it has copied its views. Each pin
records which process may release it. The parent keeps its session, so it needs no second mirror.

The cost: if such a fork fails, or its child ends before it could copy, the pins that this client lends stay set until the
worker exits. A pipe could report the child's exit, but needs descriptors.

Tests: `ForkFailureTest` in `tests/client/fork_failure_test.cpp`, which fails each allocation, mapping and descriptor.
