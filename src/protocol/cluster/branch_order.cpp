#include "protocol/cluster/branch_order.h"

#include <algorithm>
#include <map>

namespace coblob::protocol {
namespace {

struct MarkPair {
  RecordMark original{.rank = kFirstEpoch};
  RecordMark fork{.rank = kFirstEpoch};
};

// A commit needs all members, and a member that is in both records has seen only one branch of them.
bool has_independent_members(const MarkPair& marks, uint64_t common_epoch) {
  const std::vector<ShardMember>& members = marks.original.members;
  const auto is_new = [&](const ShardMember& member) { return member.join_epoch > common_epoch; };
  return marks.fork.rank > common_epoch && std::ranges::any_of(members, is_new) &&
         std::ranges::all_of(members, [&](const ShardMember& member) {
           return is_new(member) || std::ranges::count(marks.fork.members, member) == 0;
         });
}

}  // namespace

std::optional<uint64_t> find_common_epoch(const RecordMark& first, const RecordMark& second) {
  for (uint64_t epoch = std::min(first.rank, second.rank); epoch != 0; --epoch) {
    const std::optional<WallTime> first_time = first.find_proposal_time(epoch);
    const std::optional<WallTime> second_time = second.find_proposal_time(epoch);
    if (!first_time || !second_time) break;
    if (first_time == second_time) return epoch;
  }
  return std::nullopt;
}

std::optional<std::string> find_forked_shard(const std::vector<RecordMark>& original,
                                             const std::vector<RecordMark>& fork) {
  std::map<std::string, MarkPair> shards;
  for (const RecordMark& mark : original) {
    if (parse_shard_key(mark.key)) shards[mark.key].original = mark;
  }
  for (const RecordMark& mark : fork) {
    if (parse_shard_key(mark.key)) shards[mark.key].fork = mark;
  }
  // One shard does not suffice: the original branch may have changed it only after its data was put back.
  // A record is stored after its own proposal, with any delay, and before that of its successor.
  WallTime original_start = WallTime::max();
  WallTime fork_start = WallTime::max();
  std::optional<std::string> forked_key;
  for (const auto& [key, marks] : shards) {
    const std::optional<uint64_t> epoch = find_common_epoch(marks.original, marks.fork);
    if (!epoch) return std::nullopt;
    original_start = std::min(original_start, marks.original.find_proposal_time(*epoch + 2).value_or(WallTime::max()));
    fork_start = std::min(fork_start, marks.fork.find_proposal_time(*epoch + 1).value_or(WallTime::max()));
    if (has_independent_members(marks, *epoch)) forked_key = key;
  }
  return original_start < fork_start ? forked_key : std::nullopt;
}

std::vector<RecordMark> get_record_marks(const std::vector<MetadataItem>& items) {
  std::vector<RecordMark> marks(items.size());
  std::ranges::transform(items, marks.begin(), get_record_mark);
  return marks;
}

}  // namespace coblob::protocol
