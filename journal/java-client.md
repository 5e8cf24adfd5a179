# The Java client

**Problem.** A cached read should take under 200 ns, and no closed view may read reused memory. Java 17 has no final foreign function API, and cannot revoke a `ByteBuffer`.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| JNI over the C++ API | The C API | `coblob_close` frees a client that no other thread may use, so each call would need a guard. `Client::close` is thread-safe, and a `Cleaner` frees the object later. The hit is inlined too. |
| The native library is in the jar | A library in `java.library.path` | One file works with any JDK. It costs a temporary file, and a directory that is not `noexec`. |
| Accessors are JNI calls | `sun.misc.Unsafe` | Later JDKs warn about it and will remove it. Not measured. |
| A view belongs to one thread | A reference count | `close` then cannot release the pin during another thread's read, without an atomic operation. |
| The `Cleaner` watches the buffer that JNI created | Its read-only duplicate | A slice refers to the first buffer, not to the one that it was taken from. With the `Cleaner` on the duplicate, the test's slice loses its bytes. |
| Snapshots and transactions count started and finished calls in two `LongAdder`s | Only a `Cleaner` | A worker that allocates little would keep the native tables of all its generations. One counter would be shared by the readers of all threads. |
| A future completes in its executor | On the background thread | A dependent action that calls the client would deadlock there. |

## Measurements

`TimeCalls.java 100`, three alternating runs on an idle 32-core guest. The ranges are those of the runs' medians.

| | The first version | Now |
|---|---|---|
| `get`, `getLong` and `close` of 512 B | 247-317 ns | 128-155 ns |
| The same with `asByteBuffer` | 53-69 µs | 153-238 ns |
| A `get` of 16 MiB afterwards | 28-30 ms | 105-134 ns |

- The first version passed the key as a `byte[]` and the view as a `long[]`, which took three more transitions between native code and the JVM. Now both pass through a direct buffer of the thread.
- It also exported every buffer, and requested a collection after 65,536 of them. Their pins then filled the worker's limit, so later views were private copies: that is the last row. Values of up to
  16 KiB are now copied. Larger buffers can still hold 256 MiB of pins until a collection, which on a small node has the same effect.
- `getBytes` takes 0.65 µs, against 0.2 for `getInto`. We did not trace that; it allocates the array.
