# Lifetimes and threads in the Python package

**`View` has no `release`.** The first plan copied `mmap`: count buffer exports and refuse to release while any exist.
But `numpy.ndarray(buffer=view)` ends its export at once and keeps only a reference, so the count would be zero under a
live array. Only the reference count is reliable, so it alone releases the pin.

**`publish` does not consume its `Buffer`,** for the same reason. Raising `BufferError` or copying while exports exist
would both have missed that array. The C++ `publish` now takes a const reference.

**Asynchronous writes have no Python callback.** Callbacks run on the client's background thread. One that waited for
the GIL would delay every other asynchronous reply, and would need the GIL during interpreter exit. `PendingWrite`
wraps a `std::shared_future` instead. A caller that ignores it would lose failures silently, so `flush` and the end of a
`with` block raise the first one.

**Daemon threads at exit.** CPython before 3.14 calls `pthread_exit` in a thread that takes the GIL during finalization.
The unwinding reaches a `noexcept` destructor and the process aborts with "terminate called without an active
exception". `acquire_gil` blocks the thread instead. Without that, the exit test ends with SIGABRT.

**Arrays are `.npy` files** rather than a private header, so that `coblob get` and other languages give something
readable. NumPy parses that header with `ast.literal_eval`, so the result is cached by the header's bytes.

**Non-contiguous buffers are stored in C order.** Storing a transposed array in memory order would silently transpose
it for a reader that calls `reshape`.

## Planted faults that the tests detect

| Change | Failure |
|---|---|
| Blocking calls keep the GIL | The reading thread stalls for 2.0 s. |
| Counters write without `if_version` | The counter test fails. |
| Separate `get` calls replace `get_snapshot` | The snapshot test sees mixed generations. |
