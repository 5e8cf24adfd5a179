# Released private copies stayed in the worker's memory

**Found by** a model tester. One held copy kept each released batch of 200 MiB resident.

**Cause.** The pool returned memory only when all its blocks, of all sizes, were free.

**Fix.** Each block size is released on its own, and free blocks beyond 8 MiB of one size return their whole pages.

**Cost.** Such a block takes page faults when it is used again. Free blocks of up to 4 KiB stay resident, for reuse,
while one of their size is held.

**Test.** `test_held_private_copy_does_not_retain_released_ones`.
