// A subscription that resumes after a restart or a change of parent was accepted before, and its worker cannot be told
// of a refusal. So it has room even if new ones have reached their limits first.
#pragma once

#include "base/operations.h"

namespace coblob::protocol {

constexpr size_t get_prefix_limit(bool is_resumed) { return (is_resumed ? 2 : 1) * kMaxPrefixesPerNode; }
constexpr size_t get_subscription_limit(bool is_resumed) { return (is_resumed ? 2 : 1) * kMaxSubscriptionsPerNode; }

}  // namespace coblob::protocol
