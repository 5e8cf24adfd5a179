#include "protocol/coherence/fetch_hedger.h"

namespace coblob::protocol {
namespace {

constexpr uint32_t kMaxHedgeRequests = 6;

}  // namespace

// A delay that all owners share raises the median, so overload causes no further requests.
Duration FetchHedger::get_delay() const {
  return std::max({2 * median_round_trip_, 2 * context_.health.get_round_trip(), context_.get_backoff(2)});
}

void FetchHedger::record_round_trip(NodeId owner, Duration round_trip) {
  if (owner == context_.config.id) return;
  const Duration delay = get_delay();
  median_round_trip_ += round_trip > median_round_trip_ ? delay / 32 : -delay / 32;
  if (round_trip > delay) {
    late_owners_.insert(owner);
  } else {
    late_owners_.erase(owner);
  }
}

FetchHedger::Hedge FetchHedger::start_hedge(NodeId owner) const {
  return {late_owners_.contains(owner) ? context_.now : context_.now + get_delay()};
}

void FetchHedger::send_due_request(Hedge& hedge, ShardId shard, const std::string& key) {
  if (context_.now < hedge.send_time || hedge.request_count == kMaxHedgeRequests) return;
  const ShardRecord& record = context_.map.get_record(shard);
  if (record.get_owner() != context_.config.id) late_owners_.insert(record.get_owner());
  const uint64_t id = context_.allocate_id();
  std::vector<NodeId> backups = record.get_nodes();
  backups.erase(backups.begin());
  std::ranges::sort(backups, {}, [this](NodeId node) {
    return std::tuple(node != context_.config.id, !context_.detector.is_responsive(node), late_owners_.contains(node),
                      hash_node(node, context_.config.id));
  });
  router_.send_message(backups[hedge.request_count % backups.size()], BackupReadRequest{shard, record.term, id, key});
  hedge.send_time = context_.now + get_delay() * ++hedge.request_count / 2;
  ++context_.counters.backup_read_requests;
}

}  // namespace coblob::protocol
