# A forked child kept its parent's staging file

**Found by** a model tester: 235 of 1,211 children that were forked during connects had its descriptor. A fork during a large write
always left the descriptor and the mapping in the child, which then kept those pages in memory after the parent had exited.

**Cause.** The child dropped only its own reference to the `StagingArea`. Those of the parent's threads and requests are never destroyed.

**Fix.** The fork handler closes the descriptor, and replaces each window by zero pages unless a `Buffer` refers to it.

**Cost.** A fork takes one more mutex for each client. An inherited `Buffer` still keeps the file.

**Tests.** `ChildDoesNotKeepTheStagingFileOfAnUnfinishedWrite`; `InheritedBufferStaysMapped` guards the exception.
