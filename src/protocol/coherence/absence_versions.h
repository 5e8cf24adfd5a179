#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/key_hash.h"
#include "base/types.h"

namespace coblob::protocol {

// Gives each absent key of a shard a version that is at least that of its last delete, and that never falls. Writes of
// other keys rarely change it, so a snapshot can compare the versions of two reads.
class AbsenceVersions {
 public:
  static constexpr size_t kMaxDeleteCount = 1024;

  // Call it for each committed delete, in order.
  void record_delete(std::string_view key, Version version) {
    delete_versions_[hash_key(key)] = version;
    if (delete_versions_.size() <= kMaxDeleteCount) return;
    min_version_ = std::max(min_version_, version);
    delete_versions_.clear();
  }

  void raise_floor(Version version) { min_version_ = std::max(min_version_, version); }

  // A new epoch can remove keys without a call of record_delete, so it starts at commit_version.
  Version get_version(std::string_view key, Epoch epoch, Version commit_version) {
    if (std::exchange(epoch_, epoch) != epoch) min_version_ = std::max(min_version_, commit_version);
    const auto position = delete_versions_.find(hash_key(key));
    return position != delete_versions_.end() ? std::max(position->second, min_version_) : min_version_;
  }

 private:
  Epoch epoch_ = kNoEpoch;
  Version min_version_ = 0;
  absl::flat_hash_map<uint64_t, Version> delete_versions_;  // By key hash.
};

}  // namespace coblob::protocol
