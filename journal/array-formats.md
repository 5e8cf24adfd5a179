# Formats for arrays and tables

## Sets

Twenty curves that were written one by one could be read in two generations. A transaction across shards would put a
commit protocol on the data path. One blob is atomic already and costs one invalidation, so a set is one safetensors file,
which other tools read.

| Question | Options | Choice |
|---|---|---|
| Who parses the header | Python's `json` and a second parser for C++; one parser in C++ | One, on nlohmann's SAX interface. Its `json` sorts the names, and `ordered_json` searches linearly for each |
| Alignment | Padding arrays, which other readers would list; gaps, which the format forbids; an order | Arrays are ordered by the largest power of two, up to 64, that divides their size. The header keeps the caller's order |
| Repeated reads | A cache by key and version; a cache by the header's bytes | By bytes, per thread. It needs no lock, survives a rewrite with the same shapes, and cannot confuse clusters |
| Python arrays | All at once; on access | On access |

From Python on a busy machine, in µs. The `safetensors` package copies, and builds every array.

| Set | One array, new header | One array, cached header | All arrays | `safetensors.numpy.load` |
|---|---|---|---|---|
| 20 arrays | 46 | 3.0 | 35 | 83 |
| 10,000 arrays | 10,100 | 50 | 12,400 | 58,600 |

The 50 µs were the hash and the comparison of the header, and the worst gap to a plain `get`. Hashing only 2 KiB at each end
brought them to 17 µs, on a quiet machine on which the other rows were up to twice as fast too.

## bfloat16 and float8 in `.npy`

`numpy.save` describes them as raw bytes (`<V2`), and `put_array` then failed to cast the array to that type. For
`float8_e5m2` it writes `<f1`, which is no NumPy type. Writing `bfloat16` as the `descr` would make the file unreadable
without `ml_dtypes`, and raw bytes alone would return a useless dtype. The header is a Python literal, so the real `descr`
follows it as a comment, which `numpy.load` ignores.

## Slices of Arrow tables

Bytes that Arrow's IPC writer produced for 10 of 20,000 rows:

| Column | Slice | After `concat_arrays` | After `take` |
|---|---|---|---|
| `string`, `list`, sparse union, run-end encoded | 504-848 | 464-840 | |
| `string_view`, also nested | 1,001,016 or more | The same | Not implemented |
| `list_view` | 40,552-160,472 | 552 | 160,472 |
| Dense union | 576-160,520 | 160,448 | 528 |
| Dictionary | 1,080,528 | The same | The same |

The guess was that one of the two functions would compact every type. Each type needs its own step; see
[table-slices-stored-excluded-rows.md](table-slices-stored-excluded-rows.md).
A dictionary is left whole by default: pruning it changes the categories and their codes, and a reader that indexes
another array with the codes would get wrong rows. Pruning only large dictionaries was rejected, because a program would
then pass its small tests and fail on real data. With `prune_dictionaries=True`, 10 rows of a pandas frame with 200,000
categories take 1,656 bytes instead of 11.6 MB.

## PyTorch tensors

`Tensor.numpy` and NumPy's DLPack import refuse bfloat16 and float8, so the bits pass through an integer view. The package
looks for `torch` only in `sys.modules`. The tests use real PyTorch. Debian's 1.13 has no float8, and the wheel takes 47 s
and 5.4 GB to install, so only the stage that runs pytest installs it.

PyTorch has no read-only tensor, so `get_tensors` copies. Median milliseconds with one thread:

| Method | 10 x 1 KB | 300 x 4 KB | 100 x 100 KB | 150 x 1.6 MB | 6 x 40 MB |
|---|---|---|---|---|---|
| `frombuffer` and `clone` for each tensor | 0.052 | 1.65 | 0.68 | 151 | 195 |
| A `bytearray` for each | 0.040 | 1.28 | 3.38 | 172 | 155 |
| `torch.empty` and `memmove` for each | 0.037 | 0.74 | 3.26 | 167 | 190 |
| One `mmap` with `MADV_HUGEPAGE` | 0.054 | 1.96 | 1.73 | 26 | 22 |
| One NumPy allocation (chosen) | 0.038 | 1.20 | 0.68 | 30 | 22 |
| Floor: a copy to a reused buffer | 0.001 | 0.03 | 0.36 | 23 | 16 |

Page faults dominate, and NumPy requests huge pages. The cost is that the storage cannot grow: `resize_` raises, and
PyTorch 2.16 then leaves the tensor with the new shape, as for any `frombuffer` tensor. That choice was
[later reversed](failed-tensor-resize.md).

A copy-on-write mapping of the mirror would share the weights between workers. It was not built: its unwritten pages
follow the file, and a client that closes or forks may replace its views with copies and release their pins, after which
the tensors would show other blobs.
