#include "dataset_format/head_update.h"

#include <algorithm>

namespace coblob::dataset {
namespace {

bool accepts_attempt(const Head& head, const AttemptId& attempt) {
  return attempt.epoch >= head.min_epoch && attempt.epoch <= head.epoch;
}

Refusal apply_change(Head& head, CommitUpdate& update) {
  if (update.if_generation && update.if_generation != get_last_generation_number(head))
    return Refusal::kGenerationMismatch;
  if (!accepts_attempt(head, update.commit.attempt)) return Refusal::kExpiredAttempt;
  head.settings = {update.retained_generation_count.value_or(head.settings.retained_generation_count),
                   update.collection_interval.value_or(head.settings.collection_interval)};
  head.log.commits.push_back(std::move(update.commit));
  return Refusal::kNone;
}

// The manifest names the previous one, which a collection may have deleted if the base has changed since.
Refusal apply_change(Head& head, const CompactionUpdate& update) {
  CommitLog& log = head.log;
  if (update.previous_base_generation != log.base_generation || update.generation <= log.base_generation ||
      update.generation > log.get_last_generation())
    return Refusal::kGenerationMismatch;
  if (!accepts_attempt(head, update.manifest)) return Refusal::kExpiredAttempt;
  log.commits.erase(log.commits.begin(),
                    log.commits.begin() + static_cast<ptrdiff_t>(update.generation - log.base_generation));
  log.base_generation = update.generation;
  log.manifest = update.manifest;
  return Refusal::kNone;
}

Refusal apply_change(Head& head, const CollectionUpdate& update) {
  const uint64_t generation = head.log.get_last_generation();
  uint64_t min_generation = generation - std::min<uint64_t>(generation, head.settings.retained_generation_count - 1);
  if (!update.is_forced) min_generation = std::min(min_generation, head.epoch_start_generation);
  head.min_generation = std::max(head.min_generation, min_generation);
  head.epoch_start_generation = generation;
  ++head.epoch;
  const uint64_t retained_epoch = update.is_forced ? head.epoch : head.epoch - 1;
  head.min_epoch = std::max(head.min_epoch, std::min(retained_epoch, update.min_leased_epoch.value_or(UINT64_MAX)));
  return Refusal::kNone;
}

Refusal apply_change(Head& head, const TimedCollectionUpdate& update) {
  if (update.epoch != head.epoch) return Refusal::kNone;
  const uint64_t start_generation =
      std::clamp(update.last_generation, head.epoch_start_generation, head.log.get_last_generation());
  const Refusal refusal = apply_change(head, CollectionUpdate{.min_leased_epoch = update.min_leased_epoch});
  head.epoch_start_generation = start_generation;
  return refusal;
}

// A library that names no history cannot read a head with a gap, so its update is from before that gap.
bool is_from_other_history(const Head& head, const UpdateContext& context) {
  return context.sender_history_id == 0 ? !head.gaps.value.empty() : context.sender_history_id < context.history_id;
}

// Gives the last commit a number that no earlier history has used. Returns false if it has one already.
bool add_gap(Head& head, const UpdateContext& context) {
  const uint64_t index = head.log.get_last_generation();
  const uint64_t min_number = std::max(context.reset_version + 1, index == 1 ? context.get_recreation_version() : 0);
  if (!context.allows_gaps || context.sender_history_id == 0 || get_generation_number(head, index) >= min_number)
    return false;
  head.gaps.value.push_back({index, min_number});
  return true;
}

size_t get_max_head_size(const HeadUpdate& update) {
  const auto* commit = std::get_if<CommitUpdate>(&update.change);
  return commit != nullptr && !commit->clears_entries ? kMaxHeadSize - kHeadReserveSize : kMaxHeadSize;
}

}  // namespace

UpdatedHead apply_head_update(ByteSpan head_bytes, ByteSpan update_bytes, const UpdateContext& context) {
  std::optional<Head> head = decode_stored_object<Head>(head_bytes);
  std::optional<HeadUpdate> update = decode_stored_object<HeadUpdate>(update_bytes);
  if (!head || !update) return {Refusal::kMalformed};
  if (update->dataset_id != head->dataset_id) return {Refusal::kOtherDataset};
  if (is_from_other_history(*head, context)) return {Refusal::kOtherHistory};
  const Refusal refusal = std::visit([&](auto& change) { return apply_change(*head, change); }, update->change);
  if (refusal != Refusal::kNone) return {refusal};
  std::string bytes = encode_stored_object(*head);
  if (bytes.size() > get_max_head_size(*update)) return {Refusal::kHeadFull};
  // The gap uses the reserve, so that a sender can find the cause of a refusal without the context.
  if (std::holds_alternative<CommitUpdate>(update->change) && add_gap(*head, context))
    bytes = encode_stored_object(*head);
  if (bytes.size() > kMaxHeadSize) return {Refusal::kHeadFull};
  return {Refusal::kNone, std::move(bytes), get_last_generation_number(*head)};
}

}  // namespace coblob::dataset
