# The cost of a call from Python

The goal for a cached `get` was under 300 ns and twice the speed of py-lmdb. All figures are from CPython 3.11.7 (no
PGO), nanobind 3.1 and py-lmdb 3.1 on a shared 32-vCPU guest with a load average of 50 to 100. The same binary ran at
two speeds, about 1.8x apart, probably depending on the sibling hardware thread, so instruction counts (callgrind,
200,000 calls minus 0 calls, interpreter loop included) rank the variants better than the times do.

## Cached `get` of 512 bytes

Times are the range over five alternating runs, each the best of 150 batches.

| Variant | Instructions | Hit, ns | Absent key, ns | Kept |
|---|---|---|---|---|
| nanobind method with keyword arguments, nanobind `View` | 1,545 | 144-246 | 4,273-6,790 | no |
| The same with `nb::pooled()` | 1,332 | 112-200 | 3,700-7,225 | no |
| nanobind method, `View` as a plain CPython type | 1,191 | 107-217 | 3,715-7,036 | yes |
| Plus `METH_FASTCALL` for `get(key)`, errors set without a C++ exception | 834 | 82-136 | 675-1,190 | yes |
| The last, but releasing the GIL on every call | 1,285 | 132-230 | 739-1,560 | no |

- Plain nanobind already met 300 ns. The CPython API removes 46% of the instructions, which the comparison with a
  reused LMDB transaction needs. Every other call stays on nanobind.
- The unexpected cost was the absent key: throwing `nb::python_error` takes 3 to 5 µs.
- Releasing the GIL on a hit looks cheap with one thread. Beside one busy Python thread, reads fell from 1.0-1.7 million
  to 21,000-294,000 per second, because a release can lose the GIL for a 5 ms switch interval. So `get` tries
  `Client::get_cached` first. `get_into`, `get_many` and `get_snapshot` still release the GIL once per call.
- Of the remaining instructions, 265 are the interpreter loop and about 270 the lookup. A free list for `View` objects
  could save about 70; it was not tried. `KeyHandle` is not exposed: a `str` caches its UTF-8 form, and the hash of a
  short key is a small part of the call.

Against py-lmdb in the same run (`python/benchmarks/time_calls.py`, five runs):

| LMDB usage | py-lmdb / coblob |
|---|---|
| One transaction per read, which like coblob returns the current value | 6.5-7.3x |
| One transaction reused (an old snapshot), 300 keys | 2.6-2.9x |
| One transaction reused, a database with two keys | 1.9-2.2x |

## The other calls

Ratios are py-lmdb / coblob in the same run; each change affects only its own row.

| Call | Cause | Change | Before | After |
|---|---|---|---|---|
| `put` of a strided 64 MiB array | `PyBuffer_ToContiguous` is a generic copy per element | The object's own `tobytes` | 0.35x (186 ms) | 0.63x (114 ms) |
| `list` of 10,000 keys | `NamedTuple.__new__` is Python code | A struct sequence | 0.63x | 0.90x |
| `get_array`, against a bare `np.frombuffer` | Slicing and checking the header on each read | `struct` reads it; the checks are cached with the parse | 0.70x | 0.87x |
| `get` of an absent key | `Error.__init__` in Python, and a dictionary lookup of the type | Attributes set from C++; types cached | 0.78x | 1.16-1.45x |

Small writes and short listings take 200 to 450 µs against LMDB's 5 to 9 µs. That is the round trips to other nodes,
which LMDB does not make; `put_async` overlaps them, to 11-13 µs per write.
