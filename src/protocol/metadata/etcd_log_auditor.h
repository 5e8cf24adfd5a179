#pragma once

#include "protocol/metadata/etcd_log.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Finds the damage in etcd that only a starting node would notice otherwise. The records follow from the log, so it
// writes back those that were changed without an entry. Damaged entries need a repair.
class EtcdLogAuditor {
 public:
  explicit EtcdLogAuditor(Context& context) : context_(context) {}

  // Makes the next audit due at once, also before the node has joined.
  void request_audit() { is_requested_ = true; }
  // revision and entry_count are from a poll that found no new entry.
  bool is_audit_due(Revision revision, uint64_t entry_count);
  // result is that of make_image_read.
  void record_audit(const EtcdLogAnchor& anchor, const TransactionResult& result);
  // Returns why no node without a log could start at the last audit, or an empty string.
  const std::string& get_damage() const { return damage_; }

 private:
  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("etcd_log_auditor");
  bool is_requested_ = false;
  Time last_check_time_ = context_.now;
  Revision audited_revision_ = 0;
  std::string damage_;
};

}  // namespace coblob::protocol
