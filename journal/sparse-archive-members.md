# An archive with sparse members was called damaged

**Found by** a model tester. `tar --sparse` had repacked an export with a blob of zeros.

**Cause.** libarchive skips holes and reports the offset of each block, which the reader ignored.

**Fix.** The reader returns zeros up to each block's offset and to the end of the member. `archive_read_data` does that
too, but copies every value once more.

**Test.** `test_import_of_sparse_members`.
