# A `numpy.timedelta64` was taken as seconds

A model tester stored a blob with a `ttl` of three months, and it expired after three seconds. A duration accepted any object
with `__float__`, which discards the unit of a `timedelta64`.

NumPy's time types now raise `TypeError` in all units, as those from microseconds to days already did. They are not converted,
because a month has no fixed length. A `timedelta` is read with `total_seconds`, so `timedelta.max` no longer overflows.

Tests: `tests/python/test_python_arguments.py`.
