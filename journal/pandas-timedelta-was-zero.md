# A `Timedelta` of pandas 2 was taken as 0 seconds

A model tester passed the difference of two timestamps, 60 s, to `close(timeout=...)`. It ended at once, with 654 to 1,518 of
5,000 writes stored. As a `ttl`, the value was refused.

nanobind's conversion read the C fields of `datetime.timedelta`, which pandas 2 leaves at 0 for the units `s` and `ms`. The
client now calls `total_seconds`, at the cost of one method call for a duration that is not a number.

Test: `test_timedelta_subclass_is_not_taken_as_zero` in `tests/python/test_python_arguments.py`. pandas 3 sets the fields, so
the test also has a subclass that behaves like that of pandas 2.
