# `get_array` returned field names that were never stored

A model tester renamed the fields of a copy with `copy.dtype.names = ...`. Every later `get_array` of a blob with the same
header had the new names, because the header cache handed out one mutable dtype. `put_array` used the caller's dtype as a
cache key, and so stored old nested names.

A structured dtype is now built for each read, and is no cache key. A cached `get_array` with two fields takes 4.9 µs
instead of 1.8 µs.

A related fix: the comment that names `ml_dtypes` types
was located by a text search, which a field name could mislead. The parser's end offset locates it now.

Tests: the two tests of renamed fields, and `test_dtypes_of_ml_dtypes`, in `tests/python/test_python_formats.py`.
