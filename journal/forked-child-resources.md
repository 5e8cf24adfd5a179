# A forked child kept the inherited mirror

A model tester found three faults in a forked child.

| Symptom | Cause | Fix |
|---|---|---|
| An idle child kept a dead daemon's memory | It has no thread that notices the exit | It copies views of up to 64 MiB in total during the fork |
| `out_of_memory` under the documented `RLIMIT_AS` | The inherited mirror stayed reserved | It unmaps all but the header and the pinned ranges |
| `get_cached` never succeeded | Only other calls started the thread | A miss starts it |

The copy costs each child time and memory. A thread in each child would avoid that, but breaks children that call `unshare`
or close all descriptors.

Tests: `IdleChildDoesNotKeepTheMirror`, `ChildNeedsNoAddressSpaceForASecondMirror` and `GetCachedConnectsAChild`.

## A child that released its large views

It kept the mirror until its first call, because only the fork and the background thread copied views. The release of an inherited
view now repeats the step of the fork once the remaining views total at most 64 MiB. It needs no thread, and a byte count
keeps it from visiting all pins at each release. That one release takes as long as the copy.

Tests: `IdleChildReleasesTheMirrorWithItsLargeViews` and `tests/python/test_idle_child.py`.

## A child of a process with two clients never released its views

A model tester found this in the fix for idle children: 200 MiB stayed pinned after a delete. Each reader raised the process's generation
in the child, so with two readers it no longer matched the pins, and their releases were ignored. All readers now set the same value
(`ChildOfAProcessWithTwoClientsReleasesItsViews`).
