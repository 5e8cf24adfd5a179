#pragma once

#include "protocol/metadata/etcd_log.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Deletes the entries from etcd that this node's log has trimmed. Any number of nodes may do that at once.
class EtcdLogTrimmer {
 public:
  explicit EtcdLogTrimmer(Context& context) : context_(context) {}

  // Reports a poll that found anchor in etcd, and entry_count entries up to head_index.
  void record_poll(const EtcdLogAnchor& anchor, uint64_t head_index, uint64_t entry_count);

 private:
  // Runs the last of transactions_, and then the others.
  void run_next_transaction();

  Context& context_;
  bool is_running_ = false;
  std::vector<MetadataTransaction> transactions_;
};

}  // namespace coblob::protocol
