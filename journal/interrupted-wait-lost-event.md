# An interrupted wait lost an event

A model tester found that a subscription lost an event, without a gap, if it arrived while a Python signal handler ran
inside `wait_for_event` and then raised. The library took the event, and the binding discarded it to raise the exception.

The binding now waits without taking the event, and takes it with the GIL held.

Test: `test_interrupted_wait_keeps_the_event` in `tests/python/test_interrupted_calls.py`.
