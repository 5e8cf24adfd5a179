// Replaces operator new and the sized operator delete of the program that links it.
#pragma once

namespace coblob::daemon {

// From now on, the calling thread keeps up to 1,024 freed blocks of each small size for its next allocations. glibc
// keeps seven, and then merges and splits chunks for each request of a batch. At most one thread may call this, and it
// must run until the process exits. It has no effect under a sanitizer. See journal/message-cost.md.
void enable_allocation_cache();

}  // namespace coblob::daemon
