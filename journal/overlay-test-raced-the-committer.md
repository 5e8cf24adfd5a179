# The overlay tests raced the page committer

**Found by** a model developer: `OverlayTest` failed in 6 of 30 repeats on a busy machine, because `make_room` returned false.

**Cause.** `make_room` can release only pages that the `PageCommitter` has finished, and counts the pending ones as used. In each
traced failure, that thread had committed 12 to 20 MiB of the view's 61 MiB. The product is right: those pages are about to
exist, and the daemon retries a refused request. The tests asked only once.

**Fix.** The fixture waits until the pages of the view are committed. No assertion has changed.
