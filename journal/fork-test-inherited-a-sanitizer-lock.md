# A fork test inherited a lock of AddressSanitizer

**Found by** a model developer: `client_cluster_test` failed once under ASan, and the log was lost. In 23 repeats on three cores,
`ChildDoesNotDisturbItsParent` failed once, because the child's `flush` timed out.

**Cause.** The test forks while another thread writes. The allocator of GCC 12's AddressSanitizer has no fork handlers, so the child can inherit
one of its locks. In a loop of such forks, one of the first 106 children hung, with its background thread in `SizeClassAllocator64::GetFromAllocator`.
The product is right: glibc's allocator has those handlers.

**Fix.** Under ASan alone, the writer thread ends before each fork and starts again after it. Other builds run the test as before, and no assertion
has changed. None of 2,937 observed children then hung. The client's background thread can still allocate during a fork, in any forking test; no such hang was seen.
