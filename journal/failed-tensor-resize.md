# A refused `resize_` left a tensor larger than its storage

Found by a model tester. PyTorch sets the shape before it finds that a storage from NumPy cannot grow.

**Fix.** PyTorch allocates each tensor, and `memmove` fills it. One storage for all would let `resize_` overwrite the next tensor.
Tensors from 4 MiB request huge pages, as NumPy does.

**Cost.** Median milliseconds of five alternating runs of `load_tensors`, on a busy machine:

| | 10 x 1 KB | 300 x 4 KB | 100 x 100 KB | 150 x 1.6 MB | 6 x 40 MB |
|---|---|---|---|---|---|
| Before | 0.06 | 1.6 | 1.3 | 63 | 40 |
| After | 0.06 | 1.9 | 1.1 | 190 | 47 |

**Test.** `test_resize_grows_only_its_own_tensor`.
