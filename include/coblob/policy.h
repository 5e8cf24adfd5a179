// The policies of key prefixes. A key has the policy with the longest prefix that it starts with.
#pragma once

#include <cstdint>
#include <string>

namespace coblob {

struct Policy {
  // A put that would enlarge the blobs of the policy beyond this fails with kQuotaExceeded, unless evictions make room.
  // Zero means unlimited. Each blob counts once, as its value, its key and 320 bytes.
  uint64_t quota_bytes = 0;
  bool is_evictable = false;  // The default of WriteOptions::evictable. It changes no stored blob.

  friend bool operator==(const Policy&, const Policy&) = default;
};

struct PolicyInfo {
  std::string prefix;
  Policy policy;
  uint64_t used_bytes = 0;       // In the whole cluster, as of about a second ago.
  uint64_t evictable_bytes = 0;  // Part of used_bytes.
};

}  // namespace coblob
