# Deleted segments went unnoticed

**Found by** a model tester: a cleanup deleted all `*.log` files but the newest. The nodes stayed ready, and a power loss took 100 of 100 later durable puts, whose checkpoints were gone.

**Cause.** The writer checked only the current segment and `log.lock`.

**Fix.** The writer keeps the numbers of the segments that it has created and not deleted. It looks them up before a batch if the directory's change time differs, and at each idle check.
A missing one fails the batch, so the log repeats all checkpoints. Loaded segments need no check, because a start repeats their checkpoints anyway.

**Cost.** One `fstat` per batch, and one `faccessat` per segment after each change of the directory and in each idle second. The effect on speed is not measured.

**Test.** `test_changed_segments_are_replaced_by_new_checkpoints`.

[Truncated and replaced segments](truncated-segments-went-unnoticed.md) keep their names, and needed a further check.
