# False positives of the pin filter admit views above the limit

**Found by** a model tester. On default nodes of 2 GiB with 240,000 open views of 64 bytes, one `get_many` of cached 2 MiB blobs pinned
970 and 862 MiB against a limit of 717 MiB. Overwrites then failed with `resource_exhausted`.

**Cause.** A hit treats a value of any size as already pinned if its one bit in the pin filter is set. 240,000 pins set 60% of the bits.

**Open.** No fix was tried, for lack of time. A filter per size class would leave false positives among values of one size. A filter of
only the largest values would turn shared views of the others into private copies.

**Test.** `tests/known_issues/test_views_beside_many_small_views.py` is expected to fail.
