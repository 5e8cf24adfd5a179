// The part of Directory that brings a sharer up to date after writes have settled without it.
#include "protocol/coherence/directory.h"

namespace coblob::protocol {
namespace {

constexpr size_t kMaxOpenRoundsForRepetition = 1024;

}  // namespace

void Directory::record_missed_round(Entries::iterator position, const Round& round) {
  // Any other node revalidates its copies before it reads again.
  NodeSet sharers = round.awaited_nodes & services_.grantor.get_lease_holders();
  if (sharers.empty()) return;
  Entry& entry = position->second;
  if (&round == &entry.rounds.back()) entry.sharers |= sharers;
  if (round.version == kEvictionVersion) return;
  outdated_sharers_ |= sharers;
  services_.grantor.add_outdated_sharers(sharers);
  if (const auto earlier = missed_rounds_.extract(entry.missed_round_id)) sharers |= earlier.mapped().sharers;
  missed_rounds_[entry.missed_round_id = round.id] = {position, std::move(sharers)};
}

void Directory::record_missed_answers(Entry& entry, const NodeSet& sharers) {
  const auto missed = missed_rounds_.find(entry.missed_round_id);
  if (missed == missed_rounds_.end()) return;
  has_missed_answers_ = true;
  if (!(missed->second.sharers -= sharers).empty()) return;
  missed_rounds_.erase(missed);
  entry.missed_round_id = 0;
}

void Directory::repeat_missed_rounds(const Replica& replica) {
  if (outdated_sharers_.empty()) return;
  NodeSet recipients = outdated_sharers_ & services_.grantor.get_readers();
  // A late sharer becomes a reader only after it has answered, and no write waits for these rounds.
  if (context_.now >= next_repetition_time_) {
    next_repetition_time_ = context_.now + kMaxRetryTimeout / 2;
    recipients |= outdated_sharers_ & services_.grantor.get_late_sharers();
  }
  const NodeSet expired_sharers = outdated_sharers_ - services_.grantor.get_lease_holders();
  if (!has_missed_answers_ && expired_sharers.empty() && recipients.empty()) return;
  has_missed_answers_ = false;
  outdated_sharers_ = {};
  for (auto next = missed_rounds_.begin(); next != missed_rounds_.end();) {
    auto& [position, sharers] = next->second;
    if ((sharers -= expired_sharers).empty()) {
      position->second.missed_round_id = 0;
      next = missed_rounds_.erase(next);
      continue;
    }
    outdated_sharers_ |= sharers;
    const NodeSet targets = sharers & recipients;
    if (!targets.empty() && position->second.rounds.empty() && open_rounds_.size() < kMaxOpenRoundsForRepetition)
      prepare_current_round(position, replica).awaited_nodes = targets;
    ++next;
  }
}

}  // namespace coblob::protocol
