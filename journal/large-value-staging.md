# Handing a large value to the daemon

A replicated 64 MiB write should take under 80 ms, and the worker must not be able to change a published value.

## Options

| Option | Verdict |
|---|---|
| Stream the bytes through the socket | Not built: hundreds of wake-ups per value, and no `create_buffer`. |
| `process_vm_readv` | Not built: one copy less, but it needs ptrace permission, and the daemon runs as another user. |
| A sealed memory file per value | Not built: each write pays for new pages and holds a descriptor, and sealing needs the worker to unmap its buffer. |
| One sparse staging file per client, which the daemon copies with `pread` | Chosen. No round trip, so `put_async` never waits; a crashed writer leaves nothing; no SIGBUS in the daemon. |

The daemon copies up to 512 KiB on the control thread, and larger values on four threads, one value at a time.

A worker whose write has timed out may reuse the bytes while the daemon still copies them. Keeping the extent until the
reply does not protect a `Buffer` that the caller still owns. So a token precedes each value: the worker changes it
when it abandons a write, and the daemon checks it after the copy.

## Page allocation

The first 64 MiB `put` of a client spent 60 ms of CPU time in the client, the worst gap in `client_benchmark`. A probe,
in CPU milliseconds for 64 MiB, three runs on a loaded machine:

| Fill | New pages | Existing pages | `pread` | Free |
|---|---|---|---|---|
| `pwrite` | 47, 66, 63 | 20, 30, 30 | 15, 21, 21 | 13, 18, 18 |
| `MADV_POPULATE_WRITE`, `memcpy` | 69, 96, 96 | 17, 25, 24 | 19, 21, 22 | 27, 26, 26 |
| `MADV_COLLAPSE`, `memcpy` | 327, 29, 28 | 20, 20, 21 | 9, 9, 10 | 1, 1, 1 |

End to end in ms, alternated, from `client_benchmark --benchmark_filter='first_large|^put/cpp/671'`:

| Staging | First write of a client | Later writes |
|---|---|---|
| `pwrite` | 103, 109, 157 | 64, 60, 73 |
| Huge pages from 4 MiB on (kept) | 59, 78, 98 | 36, 44, 62 |

The first attempt with huge pages was slower than `pwrite` (109-145 ms for later writes). It copied with
`std::ranges::copy`, which took 38 ms with GCC 12 where `memcpy` takes 6.
