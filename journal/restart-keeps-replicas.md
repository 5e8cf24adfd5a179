# A restart that keeps its replicas

A rolling restart by SIGTERM copied each node's replicas out, and the balancer copied as many back: 4.5 TB twice at the reference size. The new daemon
also served no worker until it had loaded its file, which takes longer than a call's timeout at 10.5 GiB.

## What already worked

A backfill omitted the values that a retired replica has, also a loaded one, and a large shard waited for a silent member. But the wait ended when that
member exited or drained, and it could be restored only under its old ID. So no restart used either, also none from a disk log.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a node know that it will return? | SIGUSR2, which systemd's `RestartKillSignal` sends. | Keeping the replicas on SIGTERM would leave two copies after each removal or spot notice. |
| Who is the third member meanwhile? | A substitute that takes only new entries. | Commits on two members would break the first invariant. |
| Does it reserve the shard's memory? | Only once the wait has ended. | One of three domains needs half as much memory again on the others, and reservations count against puts. |
| Where is the wait stored? | A flag in the node record. The shard's history names the replaced member. | A field in the shard record needs another epoch to end the wait. |
| How does another thread load values? | It parses with placeholders, and the control thread allocates 2 MiB of them at a time. | The arena has one writer. Loading to the heap first would double the memory, and mapping the file would read it twice. |
| How does the daemon serve during the save? | The retired replicas are frozen, and the headers go last. | Copying the keys in pages needs a cursor that survives the loss of its replica. |

A node registers before it has verified its replicas, so the headers have their own checksum, and a later mismatch ends the incarnation like a crash.

## What the scenarios found

Nine simulated nodes in three domains, 720 kB in each domain, and a write to one of six keys every 25 ms. Each domain restarts once.

| State | Values copied |
|---|---|
| The plan for the intent erased the awaited node that it had just named, so all shards were copied | 2,728 kB |
| Without that bug. The balancer moved shards from the substitutes to the nodes that had just returned. | 164 to 332 kB |
| The balancer pauses while a shard has a substitute | At most the 72 kB that had changed |

A successor first counted as loading only once it was responsive. For a moment after its registration it is neither that nor restarting, so a
reboot of over 30 s ended the wait.

## Not done

The new daemon starts with an empty cache. It does not prefetch the keys that the old one's workers read.
