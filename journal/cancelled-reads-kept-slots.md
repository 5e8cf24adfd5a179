# Cancelled reads blocked the client

Model testers found that 256 cancelled reads with `min_version` blocked all later calls of a client for up to an hour. The
client told the daemon nothing, and the daemon stops reading a socket that has 256 unanswered requests.

Worker protocol 4 adds `CancelRequest`. A client sends at most 255 reads, so waiting reads alone never stop the daemon from
reading it. It is sent when the slots are needed or after a second, because the fetch of a short wait should still fill the
cache. The cost: this library refuses a daemon of an earlier release.

Tests: `InterruptedReadsFreeTheirSlots` and `test_cancelled_reads_do_not_block_later_calls`.
