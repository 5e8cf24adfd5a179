# Calls in exit handlers used freed memory

A model tester found that a failing C call in an `atexit` handler changed a byte of a value that was then stored, and that
`get_arrays` crashed there. `exit` destroys `thread_local` objects before it runs the handlers, and both calls used one.

Both objects now end through a pthread key, and are constructed again if a later destructor needs them.

Test: `tests/client/thread_exit_test.cpp`.
