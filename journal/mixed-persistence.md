# How a cluster with mixed persistence settings behaves

**Problem.** The default is `persistence.enabled = false`, so one omitted line [lost durable writes](placement-ignored-disks.md). A rolling restart that
changes the setting passes through the same state on purpose.

| Option | Result |
|---|---|
| Refuse a node whose setting differs | No rolling restart could change it. |
| Fail `/ready` on the nodes without it | A rolling restart that disables it waits for `/ready` forever, and one that enables it makes all other nodes unready. |
| Store the setting in the node record | Nodes register before the cluster version is known, so all would rewrite their records after a creation or a finalization. A failing disk would need a second channel. |
| Let a spare without a disk refuse | It does not cover repairs, which must take any spare because writes wait. |
| **Report the state in the lease trees, and guard the clearing of the history** | Chosen. One rule covers every way in which a member leaves. `/ready` stays 200 and names the nodes. |

Only two events lower the number of a shard's disks: a member restarts without the setting, or is gone. A node that stops although no spare
has a disk leaves its shards under-replicated until it returns or is declared destroyed.

Sixteen nodes report in each cycle. An owner asks a member whose state it lacks. A former member of which it has never heard, and which has no
successor, counts as having no disk.
