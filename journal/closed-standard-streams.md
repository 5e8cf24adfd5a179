# Log lines inside acknowledged blobs

A model tester found that a worker or a `coblob import` that started with a closed standard output or error stored its
log lines inside blobs. The staging file took the lowest free descriptor, so `write(2, ...)` changed values that the daemon
had yet to copy. Sockets, regions and received files had the same fault.

Before the library creates or receives a descriptor, it gives each closed standard stream an `O_PATH` placeholder, on which
I/O still fails with `EBADF`. Both programs do so at their start. It costs one `poll` per read of a worker socket.

| Alternative | Why not |
|---|---|
| Only move the new descriptor above 2 | Another thread can write to it first. The move remains for a stream that is closed during the call |
| Close the placeholders afterwards | That could close a file which the application has installed with `dup2` meanwhile |
| `/dev/null` as the placeholder | `coblob get KEY >&-` would succeed without output |

Tests: `tests/client/standard_streams_test.cpp` and `tests/cli/test_closed_streams.py`.
