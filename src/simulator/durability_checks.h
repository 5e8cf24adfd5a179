// The promises of docs/persistence.md, checked with what the clients have observed.
#pragma once

#include "simulator/client.h"

namespace coblob::simulator {

// Returns for each key the state that a salvage from the disks must keep, or replace by a newer one. It is that at the
// newest write of its shard that was durable, synced or salvaged before. The failed condition of a durable write syncs
// its shard. If has_all_disks, a write also counts if another one was acknowledged that started over max_lag after its
// acknowledgement.
std::map<KeyIndex, VersionFloor> find_durable_floors(Cluster& cluster, bool has_all_disks);

// Checks that each shard has a prefix of its writes after a salvage.
class PrefixCheck {
 public:
  // Call it before Checker::allow_loss, which forgets the versions of the writes that may be lost.
  explicit PrefixCheck(Cluster& cluster);

  // outcomes has a read of each key after the salvage.
  void check_prefixes(const std::vector<ReadOutcome>& outcomes) const;

 private:
  // True if a write without a known version, or one from first_version on, can have made key absent.
  bool may_be_absent(KeyIndex key, Version first_version) const;

  Cluster& cluster_;
  std::vector<WriteRecord> writes_;
};

}  // namespace coblob::simulator
