#pragma once

#include "base/types.h"

namespace coblob::protocol {

// A read that waits this long counts in NodeCounters::slow_reads.
inline constexpr Duration kSlowReadThreshold = std::chrono::seconds(1);

}  // namespace coblob::protocol
