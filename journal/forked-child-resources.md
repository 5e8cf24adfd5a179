# A forked child kept the inherited mirror

A model tester found three faults in a forked child.

| Symptom | Cause | Fix |
|---|---|---|
| An idle child kept a dead daemon's memory | It has no thread that notices the exit | It copies views of up to 64 MiB in total during the fork |
| `out_of_memory` under the documented `RLIMIT_AS` | The inherited mirror stayed reserved | It unmaps all but the header and the pinned ranges |
| `get_cached` never succeeded | Only other calls started the thread | A miss starts it |

The copy costs each child time and memory. A thread in each child would avoid that, but breaks children that call `unshare`
or close all descriptors. A child with more than 64 MiB of views still needs one call before it notices the exit.

Tests: `IdleChildDoesNotKeepTheMirror`, `ChildNeedsNoAddressSpaceForASecondMirror` and `GetCachedConnectsAChild`.
