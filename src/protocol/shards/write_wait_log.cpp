#include "protocol/shards/write_wait_log.h"

#include <absl/strings/escaping.h>

namespace coblob::protocol {
namespace {

// As in the label of coblob_waiting_writes.
constexpr std::array kWriteStageNames{"owner_queue", "staging", "replication", "invalidation", "term_barrier"};
constexpr size_t kMaxLoggedNodeCount = 4;

}  // namespace

void WriteWaitLog::run_timers() {
  if (context_.now < next_check_time_) return;
  next_check_time_ = context_.now + kSlowWriteThreshold / 4;
  const auto log_wait = [this](WriteStage stage, const std::string& key, Time start_time,
                               const NodeSet& awaited_nodes) {
    const Duration wait = context_.now - start_time;
    if (!limits_[stage].admit_line(wait, context_.now)) return;
    std::vector<NodeId> nodes = awaited_nodes.to_vector();
    nodes.resize(std::min(nodes.size(), kMaxLoggedNodeCount));
    context_.write_log(LogLevel::kWarning, "a write of key '", absl::CHexEscape(key), "' to shard ",
                       context_.get_shard(key), " has waited ", wait / 1ms, " ms in stage ",
                       kWriteStageNames[static_cast<size_t>(stage)], " for ", awaited_nodes.size(), " nodes: ", nodes);
  };
  admission_.visit_oldest_waits(log_wait);
  for (const auto& [id, shard] : table_.get_owned_shards()) {
    const OwnerHandle owner = shard->borrow_owner();
    if (!owner) continue;
    owner->get_replicator().visit_oldest_waits(log_wait);
    owner->get_directory().visit_oldest_waits(log_wait);
  }
}

}  // namespace coblob::protocol
