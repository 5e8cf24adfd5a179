#pragma once

#include "protocol/leases/lease_grantor.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Tracks the backup leases under which the backups of one shard answer misses (backup_reader.h). A backup lease is a
// direct cache lease that also ends when its holder learns of its removal or of a later term, so a TermBarrier awaits
// it like any other.
//
// Invariant: a node with a backup lease of this term has every committed entry in its log.
class BackupLeaseGrantor {
 public:
  BackupLeaseGrantor(Context& context, Router& router, const LeaseGrantor& grantor, ShardId shard)
      : context_(context), router_(router), grantor_(grantor), shard_(shard) {}

  // backup must have just been granted a direct cache lease.
  void record_grant(NodeId backup);
  NodeSet get_holders() const;
  // While this is true, the owner must not commit.
  bool has_removed_holder() const;
  void handle_answer(NodeId sender, const RemovalAnswer& answer);
  // Forgets the removed holders whose leases have ended, and notifies the others.
  void check_removed_holders();

 private:
  struct Grant {
    ShardMember holder;
    Time expiry;
    std::optional<Epoch> removal_epoch;  // Of the first notice. An earlier answer can be about an earlier removal.
    Time notice_time = kDistantPast;
    uint32_t notice_count = 0;
  };

  bool is_removed(const ShardMember& holder) const;

  Context& context_;
  Router& router_;
  const LeaseGrantor& grantor_;
  const ShardId shard_;
  std::vector<Grant> grants_;  // The newest for each holder.
};

}  // namespace coblob::protocol
