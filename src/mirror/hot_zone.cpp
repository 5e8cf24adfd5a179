#include "mirror/hot_zone.h"

#include <cstring>

namespace coblob::mirror {
namespace {

constexpr uint64_t kMinZoneSize = 256 << 10;  // A smaller arena lies in a few pages anyway.
constexpr uint32_t kCopiedBytesPerStep = 512 << 10;
constexpr uint64_t kSamplesPerEpoch = 1 << 20;
constexpr uint64_t kAllowanceBytesPerPeriod = 4 << 20;
constexpr uint64_t kAllowanceBytesPerCopy = 4096;  // Copying them takes as long as the rest of publish_copy.
constexpr uint64_t kRetiredBytesPerScan = 128 << 10;
constexpr uint64_t kCommitHeadroom = 4 << 20;  // So that workers map a page before it has copies.
constexpr float kPriorReadCount = 0.25;
constexpr size_t kFirstSpareTier = 2;  // The earlier tiers share the page-table line of the header.
constexpr int kMaxVictimCount = 8;
// A copy of this many bytes takes about as long as one cold read saves.
constexpr float kCopiedBytesPerRead = 16 << 10;

void copy_with_padding(ByteSpan bytes, std::byte* destination) {
  std::memset(destination + get_extent_size(bytes.size()) - kCacheLineSize, 0, kCacheLineSize);
  std::copy(bytes.begin(), bytes.end(), destination);
}

}  // namespace

// The last quarter of a small tier is for refills, whose predecessors stay until a scan.
uint64_t HotZone::Tier::get_capacity() const { return is_large() ? limit - begin : (limit - begin) / 4 * 3; }

uint64_t HotZone::Tier::get_copy_size(const Entry& entry) const {
  return entry.get_long_key_bytes() + (entry.value && entry.value_bytes <= max_value_size ? entry.value_bytes : 0);
}

// The base-2 logarithm of the reads per byte. Adding the epoch makes ranks of different epochs comparable.
double HotZone::Tier::compute_rank(const Entry& entry) const {
  return std::log2((entry.hot.read_count + kPriorReadCount) / get_copy_size(entry)) +
         static_cast<double>(entry.hot.epoch);
}

float HotZone::Tier::estimate_benefit(const Entry& entry) const {
  if (get_copy_size(entry) == 0) return 0;
  return entry.hot.read_count / ((entry.hot.write_count + 1) * (2 + get_copy_size(entry) / kCopiedBytesPerRead));
}

HotZone::HotZone(MirrorFile& file, IndexWriter& index, Reclaimer& reclaimer)
    : file_(file), index_(index), reclaimer_(reclaimer) {
  const Extent small_tiers = file.get_small_tiers();
  uint64_t begin = small_tiers.offset;
  uint64_t end = kHugePageSize;
  for (Tier& tier : tiers_) {
    const bool is_large = &tier == &tiers_.back();
    if (is_large) tier.max_value_size = UINT64_MAX;
    tier.begin = tier.limit = begin;
    tier.end = begin = is_large ? file.get_large_tier().get_end() : std::clamp(end, begin, small_tiers.get_end());
    tier.free_extents.free_extent({tier.begin, tier.end - tier.begin});
    end *= 8;
  }
}

void HotZone::start_period(uint64_t arena_bytes) {
  allowance_bytes_ = kAllowanceBytesPerPeriod;
  if (arena_bytes / kArenaBytesPerHotByte < kMinZoneSize) return;
  for (Tier& tier : tiers_) {
    const uint64_t limit = tier.is_large() ? tier.begin + arena_bytes / kArenaBytesPerLargeTierByte
                                           : tiers_.front().begin + arena_bytes / kArenaBytesPerHotByte;
    tier.limit = std::clamp(limit, tier.begin, tier.end);
    if (!tier.is_large() && tier.limit > tier.begin)
      spare_tiers_ = {std::min(&tier, &tiers_[kFirstSpareTier]), &tier + 1};
  }
}

void HotZone::insert_entry(Entry& entry) { publish_spare_copy(entry); }

void HotZone::record_read(Entry& entry) {
  ++sample_count_;
  apply_decay(entry.hot);
  ++entry.hot.read_count;
  const uint8_t tier_count = entry.hot.offset != 0 ? get_tier_index(entry.hot.offset) : kSmallTierCount;
  const bool has_large_copy = entry.hot.offset != 0 && tier_count == kSmallTierCount;
  if (spare_tiers_.empty() || has_large_copy) return;
  if (entry.value_bytes > kMaxSmallValueSize && copied_entry_ == nullptr && promote_entry(entry, tiers_.back())) return;
  if (allowance_bytes_ <= 0) return;
  for (Tier& tier : std::span(tiers_).first(tier_count)) {
    if (!promote_entry(entry, tier)) continue;
    allowance_bytes_ -= kAllowanceBytesPerCopy + tier.get_copy_size(entry);
    return;
  }
  if (entry.hot.offset == 0) publish_spare_copy(entry);
}

void HotZone::publish_new_value(Entry& entry) {
  apply_decay(entry.hot);
  ++entry.hot.write_count;
  if (entry.hot.offset != 0 && tiers_.front().estimate_benefit(entry) >= 0.5) {
    for (Tier& tier : std::span(tiers_).first(kSmallTierCount).subspan(get_tier_index(entry.hot.offset))) {
      if (publish_copy(entry, tier, tier.compute_rank(entry))) return;
    }
  }
  if (!publish_spare_copy(entry)) publish_original(entry);
}

bool HotZone::continue_large_copy() {
  if (copied_entry_ == nullptr) return false;
  Entry& entry = *copied_entry_;
  const ByteSpan bytes = entry.value->get_bytes().last(entry.hot.uncopied_size);
  const uint32_t size = std::min(entry.hot.uncopied_size, kCopiedBytesPerStep);
  const uint64_t offset = entry.hot.offset + entry.get_long_key_bytes() + entry.hot.value_size - bytes.size();
  copy_with_padding(bytes.first(size), file_.get_address(offset));
  entry.hot.uncopied_size -= size;
  if (entry.hot.uncopied_size != 0) return true;
  copied_entry_ = nullptr;
  index_.publish_entry(entry);
  return true;
}

void HotZone::erase_entry(Entry& entry) { retire_copy(entry, entry.hot); }

void HotZone::free_extent(Extent extent) { tiers_[get_tier_index(extent.offset)].free_extents.free_extent(extent); }

uint64_t HotZone::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const Tier& tier : tiers_) used_bytes += tier.used_bytes;
  return used_bytes;
}

uint8_t HotZone::get_tier_index(uint64_t offset) const {
  return std::ranges::count_if(tiers_, [offset](const Tier& tier) { return tier.end <= offset; });
}

void HotZone::apply_decay(HotState& state) const {
  const uint32_t epoch = sample_count_ / kSamplesPerEpoch;
  if (state.epoch == epoch) return;
  state.read_count = Frequency{state.read_count, state.epoch}.get_count_at(epoch);
  state.write_count = Frequency{state.write_count, state.epoch}.get_count_at(epoch);
  state.epoch = epoch;
}

bool HotZone::promote_entry(Entry& entry, Tier& tier) {
  if (tier.estimate_benefit(entry) < 1) return false;
  const double rank = tier.compute_rank(entry);
  return make_room(tier, tier.get_copy_size(entry), rank) && publish_copy(entry, tier, rank);
}

// An entry keeps its old, lower rank until it is the first of its tier.
bool HotZone::make_room(Tier& tier, uint64_t size, double rank) {
  constexpr double kHysteresis = 1;
  const uint64_t capacity = tier.get_capacity();
  if (size > capacity) return false;
  for (int count = 0; tier.used_bytes + size > capacity; ++count) {
    const auto [victim_rank, victim] = *tier.entries.begin();
    if (count == kMaxVictimCount || victim_rank + kHysteresis > rank) return false;
    victim->hot.rank = tier.compute_rank(*victim);
    tier.entries.erase(tier.entries.begin());
    tier.entries.emplace(victim->hot.rank, victim);
    allowance_bytes_ -= kAllowanceBytesPerCopy / 4;
    if (victim->hot.rank + kHysteresis > rank) continue;
    publish_original(*victim);
    // Otherwise it would take its extent again before the neighboring ones are free.
    if (tier.is_large()) victim->hot.read_count = 0;
  }
  return true;
}

bool HotZone::publish_copy(Entry& entry, Tier& tier, double rank) {
  const uint64_t size = tier.get_copy_size(entry);
  if (tier.limit == tier.begin) return false;
  const uint64_t end = std::min(tier.limit, tier.begin + tier.used_bytes / 3 * 4 + size + kCommitHeadroom);
  const uint64_t committed_end = tier.is_large() ? file_.commit_large_tier(end) : file_.commit_small_tiers(end);
  const std::optional<uint64_t> offset = tier.free_extents.allocate_extent(size, std::min(tier.limit, committed_end));
  if (!offset) return false;

  const HotState previous = entry.hot;
  entry.hot.offset = *offset;
  entry.hot.value_size = size > entry.get_long_key_bytes() ? entry.value->size() : HotState::kNoValue;
  entry.hot.uncopied_size = tier.is_large() ? entry.hot.value_size : 0;
  entry.hot.rank = rank;
  if (tier.is_large()) copied_entry_ = &entry;
  if (entry.key_block) copy_with_padding(entry.key_block->get_bytes(), file_.get_address(*offset));
  if (entry.has_hot_value())
    copy_with_padding(entry.value->get_bytes(), file_.get_address(get_offset(entry.get_value_location())));
  index_.publish_entry(entry);
  retire_copy(entry, previous);
  tier.entries.emplace(rank, &entry);
  tier.used_bytes += size;
  return true;
}

// Most keys are read too rarely to repay a copy, but together they have many reads. In a cache that is under pressure,
// the copies that have been read outrank a new entry, so a miss pays for no copy.
bool HotZone::publish_spare_copy(Entry& entry) {
  for (size_t index = spare_tiers_.size(); index-- > 0;) {
    Tier& tier = spare_tiers_[index];
    const uint64_t size = tier.get_copy_size(entry);
    if (size == 0 || allowance_bytes_ <= 0) return false;
    apply_decay(entry.hot);
    const double rank = tier.compute_rank(entry);
    if (!make_room(tier, size, rank) || !publish_copy(entry, tier, rank)) continue;
    allowance_bytes_ -= kAllowanceBytesPerCopy + size;
    return true;
  }
  return false;
}

void HotZone::publish_original(Entry& entry) {
  const HotState previous = entry.hot;
  entry.hot.offset = 0;
  entry.hot.uncopied_size = 0;
  index_.publish_entry(entry);
  retire_copy(entry, previous);
}

void HotZone::retire_copy(Entry& entry, const HotState& state) {
  if (state.offset == 0) return;
  if (state.uncopied_size != 0) copied_entry_ = nullptr;
  uint64_t size = entry.get_long_key_bytes();
  if (entry.key_block) reclaimer_.retire_location(make_location(state.offset, entry.key_size));
  if (state.value_size != HotState::kNoValue) {
    reclaimer_.retire_location(make_location(state.offset + size, state.value_size));
    size += get_extent_size(state.value_size);
  }
  Tier& tier = tiers_[get_tier_index(state.offset)];
  tier.entries.erase({state.rank, &entry});
  tier.used_bytes -= size;
  retired_bytes_ += size;
  if (retired_bytes_ < kRetiredBytesPerScan) return;
  retired_bytes_ = 0;
  reclaimer_.request_scan(0);
}

}  // namespace coblob::mirror
