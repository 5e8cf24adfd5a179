#pragma once

#include <array>

#include "base/key_hash.h"
#include "base/types.h"

namespace coblob::protocol {

// An upper bound of the version of each key's last delete, in constant memory.
class RecentDeletes {
 public:
  // Any key may have been deleted up to start_version.
  explicit RecentDeletes(Version start_version) { versions_.fill(start_version); }

  void record_delete(std::string_view key, Version version) { versions_[get_index(key)] = version; }
  Version get_max_version(std::string_view key) const { return versions_[get_index(key)]; }

 private:
  // The high bits of the hash select the shard.
  size_t get_index(std::string_view key) const { return hash_key(key) % versions_.size(); }

  std::array<Version, 64> versions_{};
};

}  // namespace coblob::protocol
