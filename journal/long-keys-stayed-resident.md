# Long keys mapped most of the node into a worker without prefaulting

**Found by** a model tester. With keys of 55 bytes, the resident size grew by up to 790 MiB instead of 160 MiB.

**Cause.** A key above 40 bytes is in the arena. A lookup maps its huge page, but recorded only the pages of the slot and the value.

**Fix.** The lookup also records the key's page.

**Cost.** A second probe of the index, only for long keys without prefaulting.

**Test.** `MemoryAccounting.LongKeysCountInTheResidentSizeWithoutPrefaulting`.
