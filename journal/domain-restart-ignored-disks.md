# The assessment of a domain's restart ignored the disks

**Found by** a model tester: `coblob status --failure-domain` said `Safe to stop  yes` for the node with the only working disk log of its shards. After its restart began, 10 of 10 puts failed.

**Cause.** Only the assessment of a single node's stop considered the disk logs.

**Fix.** A domain is not safe to stop if it has the only working disk logs of a shard, and the disk of another member is failing. The rule of the single node would not do:
it also refuses if all other members have persistence disabled, which is the last step of the rolling restart that disables it. A domain without a working disk log of the shard stays safe to stop,
because its restart makes nothing worse and may be the repair.

**Tests.** `test_domain_with_the_only_working_disk_log_is_not_safe_to_stop` and `test_last_domain_with_persistence_is_safe_to_stop`.
