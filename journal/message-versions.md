# Rolling upgrades: a version in each frame, and a cluster version in the records

**Problem.** The codec was positional, rejected trailing bytes, and used the variant index as the message type. One added
field or message broke decoding in both directions, so each of the first four upgrades needed a full stop and had no way back.

## Encoding

| Option | Cost | Result |
|---|---|---|
| A tag and a length for each field, as in Protocol Buffers | 1 or 2 bytes for each field, and another codec for stored formats | Not built. Old nodes would silently drop fields that a relay must keep. |
| A length for each struct, so that a decoder skips unknown trailing fields | 4 bytes for each nested struct | Not built, for the same reason. Only the handshake ignores trailing fields. |
| A version for each connection | None | Only for children and workers. A forwarded frame crosses two connections. |
| **A version in each frame, and `Since<VERSION, T>` fields** | 1 byte for each frame | Chosen |

The default version has no `Since` field, so a field that is added to a shared struct cannot change a stored format by accident.

## Changes to the first design

| First design | What was wrong | Now |
|---|---|---|
| A relay encodes at the version of the frame that it received. | Most relays are no forwarders: a backup stores an entry and sends it as the next owner, and a group leader merges reports. Each would need a version per object. | A frame raises the version of its receiver, in one line of the router. Only an effective version is ever sent, so the frame is a proof. |
| A node takes the version of its files at its start. | This was built. A scenario gave a waiting daemon a file with a later version, and the simulator's monitor saw its frames leave at that version, which would cut off all old nodes after a forced repair. | It uses that version once it has registered. |
| The finalization also waits for displaced daemons. | Nobody sends to them, and their messages are dropped. Only a declaration would end the wait, and that gives up what may be the only copy of a shard. | Only the roster counts. |
| An old daemon fails on a record that it cannot read. | It reads the entries first, takes one of a later kind for damage, and advises `repair-etcd`, which would replace the log. | It reads the version record first, and its repair is refused. |
| A joined daemon never exits for a version in etcd, which can be that of another cluster. | This was built. In 5,000 seeds that all had an upgrade, a removed old daemon ran on without end in at least three, because it could not read its removal. | It exits if the cluster record is its own and it has no quorum lease. |
| Files have format versions of their own. | Each release would need a table from one number to the other. | The format version is the cluster version. |
| The disk log changes its format at the next record. | That record is added after its commit, and closing the batch there would report the commit as flushed. | The rise itself closes the batch. |
| The finalization asks the parents for old children. | A child can connect at any time, and has no record to compare. | Each stream has its own version, and the parent refuses features. |
| The client falls back to the socket for an unknown mirror layout. | It would be a second read path that no release uses. | Not built. A later daemon can give an old worker an empty mirror of its layout, which needs nothing from that worker. This is untested. |

For the same reason, a library that is newer than its daemon is left to that library: it can attach again with a lower version.

## The next release in tests

The simulator needs only another `NodeConfig::max_cluster_version`, because its monitor checks the version of each frame. The process test needs
real fields. `#ifdef` blocks would put test code into `src/`, and a wrapper that appends bytes to frames would not test `Since`. So 13 edits are
applied to a copy of the changed files, and only `src/protocol` and `src/daemon` are compiled again.

| Build of the protocol at `-O0`, on a loaded machine | CPU time |
|---|---|
| `voting` and `shards`, without precompiled headers | 10.5 s and 25.7 s |
| The same with precompiled headers | 5.9 s and 20.0 s |
| All directories in one translation unit | 115 s and 4.4 GB |

The single unit was rejected: it cannot use several cores, and any repeated name in two anonymous namespaces would break it.

The message samples store the names of the fields beside the bytes. Bytes alone miss a swap of two fields of one type.
