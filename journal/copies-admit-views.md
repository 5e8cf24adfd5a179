# A private copy in progress admitted a view above the limit

**Found by** CI: `test_views_are_copied_only_beyond_the_borrowed_memory` failed now and then. With 80 MiB of views open and a limit of 89.6, the
first read of 20 MiB was a private copy, but the second was pinned.

**Cause.** A copy pins its source. A scan during the copy counted that pin as a view, so the value was "already pinned", and any view of it cost
nothing. Another thread's recount made the same mistake, and so did the pins of `get_into`.

**Fix.** Such a transient pin holds its location with a size that no value has. Scans and recounts still protect the bytes, but do not count them.

| Option | Verdict |
|---|---|
| A flag beside the pin | Not built: a scan can run between the two stores. |
| The top bit of the location | Not built: it halves the largest `memory.total`. |

**Cost.** `pin_count` and `pinned_bytes` of a worker leave out its copies in progress.

**Test.** `PinLimitTest.CopyInProgressAdmitsNoViewOfItsValue` fails without the fix. `Pin.TransientPinKeepsTheBytesOfAnySize` covers the encoding.
