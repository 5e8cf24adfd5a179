# Reads failed while another thread imported `numpy.ma`

A model tester's load lost a reader thread to `AttributeError`. The check for masked arrays took the module from `sys.modules`,
where it appears before its classes exist. The checks for tensors and for `multiprocessing` did the same.

A missing class now means that the value is no instance of it. `multiprocessing.util` is imported, which waits for the other
thread.

Tests: `tests/python/test_python_arguments.py`.
