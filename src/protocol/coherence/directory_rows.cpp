// The functions of Directory that pass its entries to the next term (directory_transfer.h), or take over copies of an
// earlier term without a revalidation.
#include "protocol/coherence/directory.h"

namespace coblob::protocol {
namespace {

// Each costs a round to all nodes.
constexpr size_t kMaxWideKeyCount = 32;

}  // namespace

Directory::RowSource Directory::release_rows() {
  open_rounds_.clear();
  missed_rounds_.clear();
  pushed_entries_.clear();
  return [entries = std::make_shared<Entries>(std::exchange(entries_, {}))]() -> std::optional<DirectoryRow> {
    if (entries->empty()) return std::nullopt;
    const auto extracted = entries->extract(entries->begin());
    auto& [key, entry] = extracted->entry;
    if (!entry.rounds.empty()) entry.sharers |= entry.rounds.back().awaited_nodes;
    return DirectoryRow{key, std::move(entry.sharers), entry.absence_version, entry.rounds.empty(), entry.is_pushed()};
  };
}

void Directory::record_changed_key(const std::string& key) {
  if (!barrier_.is_open()) changed_key_hashes_.insert(hash_key(key));
}

void Directory::import_row(const DirectoryRow& row, const Replica& replica) {
  const bool is_current = row.is_settled && !changed_key_hashes_.contains(hash_key(row.key));
  auto position = entries_.find(row.key);
  if (position == entries_.end()) {
    position = insert_entry(row.key, replica);
    if (is_current) position->second.absence_version = row.absence_version;
    if (row.is_pushed) mark_pushed_entry(position);
  }
  Entry& entry = position->second;
  // The round below has no newer version, so a reply to an earlier fetch can still fill a cache after its answer.
  entry.sharers |= row.sharers;
  if (is_current) return;
  // For the same reason, that answer must not complete an eviction.
  if (!entry.rounds.empty()) entry.sharers |= entry.rounds.back().awaited_nodes;
  prepare_current_round(position, replica);
  // The replies of the earlier rounds must wait for these sharers too.
  for (Round& round : entry.rounds) round.awaited_nodes |= row.sharers;
}

void Directory::finish_import(const NodeSet& backup_readers) {
  attach_waiting_replies();
  barrier_.record_transfer(backup_readers);
  send_barrier_replies();
}

// This can open the barrier, after which a later event of a key would pass those that still wait.
void Directory::cancel_import() {
  barrier_.stop_awaiting_transfer();
  send_barrier_replies();
}

std::optional<WideTermNotice> Directory::take_wide_notice(const Replica& replica) {
  if (!barrier_.take_wide_notice()) return std::nullopt;
  if (!wide_notice_) wide_notice_ = {shard_, term_, track_wide_keys(replica)};
  return wide_notice_;
}

std::vector<TrackedKey> Directory::track_wide_keys(const Replica& replica) {
  const std::optional<GrantAge> grants = barrier_.find_earlier_grants();
  if (!grants) return {};
  std::vector<TrackedKey> keys;
  size_t visit_count = 0;
  for (const auto& [key, entry] : entries_) {
    if (++visit_count > kMaxEntriesPerEvent || keys.size() == kMaxWideKeyCount) break;
    if (4 * get_sharers(key).size() >= barrier_.get_sample_size()) keys.push_back({key});
  }
  if (keys.empty()) return {};
  services_.grantor.inherit_grants({*grants});
  for (auto& [key, min_version] : keys) {
    import_row({key, grants->sharers}, replica);
    min_version = entries_.find(key)->second.rounds.back().version;
  }
  attach_waiting_replies();
  return keys;
}

void Directory::record_term_progress(const NodeSet& reporters, const TermProgress& progress) {
  barrier_.record_progress(reporters, progress);
  send_barrier_replies();
}

void Directory::attach_waiting_replies() {
  std::vector<Reply> replies = std::exchange(barrier_replies_, {});
  for (auto& [key, key_replies] : std::exchange(check_replies_, {}))
    std::ranges::move(key_replies, std::back_inserter(replies));
  std::map<std::string, std::vector<Reply>> round_replies;
  for (Reply& reply : replies) {
    const auto position = reply.key ? entries_.find(*reply.key) : entries_.end();
    if (!reply.key) {
      shard_replies_.emplace_back(0, std::move(reply));
    } else if (position != entries_.end() && !position->second.rounds.empty()) {
      round_replies[position->first].push_back(std::move(reply));
    } else {
      barrier_replies_.push_back(std::move(reply));
    }
  }
  // They precede the replies of the rounds, because the events of a key must stay in order.
  for (auto& [key, key_replies] : round_replies) {
    std::vector<Reply>& later_replies = entries_.find(key)->second.rounds.front().replies;
    std::ranges::move(later_replies, std::back_inserter(key_replies));
    later_replies = std::move(key_replies);
  }
  for (auto& [id, reply] : shard_replies_) id = context_.allocate_id();
  send_shard_replies();
}

void Directory::record_informed_backup(NodeId backup) {
  if (barrier_.is_open()) return;
  barrier_.record_informed_backup(backup);
  send_barrier_replies();
}

}  // namespace coblob::protocol
