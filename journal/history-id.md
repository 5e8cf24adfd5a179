# How a call learns that a loss was accepted

**Problem.** A sync named only a shard and its term, so a salvaged shard answered it like any other. A call can outlast its daemon and its
parent, and a cache-only node has no shard records. So the caller needs something small to carry.

| Option | Verdict |
|---|---|
| The reset epoch of each shard, checked by its owner | Exact, but each sync and each child would carry one number for each shard, and peer messages would change. |
| The position in the record log | An owner would need the position of its last reset, which is a new field of the stored record. |
| The versions of the client's own unsynced writes | It misses the writes of other clients, which `sync_writes` also covers, and costs work for each write. |
| The sum of all reset epochs | Chosen. No record and no peer message changes, so it works before `coblob upgrade finalize`. |

The node that runs the sync compares the sum after the last answer. An owner answers only in the term of the request and each reset starts a
term, so that node then knows every reset that matters. A stale ID at the start can only cause a needless failure. The comparison is for
equality, because a forced repair of etcd can lower epochs. Each reply to a worker has the ID, since a worker can attach before its daemon has
joined, and a parent sends it to its children before each reply that follows a change.

**A loss before the sync began.** Three answers were considered.

| Answer | Verdict |
|---|---|
| Success | A program that writes, is paused during a recovery and then syncs is told that lost writes are durable. |
| `data_lost` for the rest of the client's life | Safe, but a service could never sync again without a new connection. |
| `data_lost` once for each client that connected before the loss | Chosen. It is the rule of `fsync`. |

**Cost.** Each reply to a worker has 8 more bytes. A client that lost nothing also gets one `data_lost`. Threads that share a client share that
report, as they do for a file descriptor. Nothing can tell a client of a loss from before its connection, such as `coblob sync` after a recovery.
