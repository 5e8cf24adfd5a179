# The release candidate on 400 machines

## The question

Since the [run at full size](full-size-moves.md), a slow member of a large shard is awaited, kept replicas take newer values, and a third member can join without memory.
No run has destroyed storage machines while the load was measured. Does the release candidate keep serving, and keep every key, through a pause, a partition and two destroyed machines?
One machine cannot show that, because the late hosts and the repair traffic of 400 machines interact.
