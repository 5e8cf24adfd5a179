# Many views exhausted a worker's mappings

A model tester found that a worker with 62,000 views never reconnected after a restart of its daemon. The old mirror was
split into two mappings per view, which reached `vm.max_map_count`. Each private copy above 32 KiB was a mapping too.

Pinned ranges that are less than 1/1,024 of the mirror apart now share a mapping, and discarded ranges are not mapped again.
Received values of up to 4 MiB are read into the pool of private memory, which costs one more copy of such a value.

Another model tester found that 18 MB of small views kept a dead daemon's mirror, because the limit of 64 MiB counted whole
pages. It now counts the views' bytes, so the copies can occupy up to two more pages per view.

Tests: `MappingCountTest` in `tests/client/fork_failure_test.cpp`.
