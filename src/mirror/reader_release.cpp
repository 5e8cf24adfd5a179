// The methods of MirrorReader that keep views valid across a fork and after the end of a session.
#include "mirror/reader.h"
#include "platform/futex.h"

namespace coblob::mirror {
namespace {

// It is higher than in every ancestor process, and only changes while the process has one thread.
uint32_t process_generation = 1;
uint32_t child_generation = 1;  // Only prepare_fork sets it, and one fork runs at a time.
std::atomic<void (*)(uint64_t) noexcept> forked_release_listener = nullptr;

}  // namespace

void release_forked_pin(PinLine& line) noexcept {
  if (line.owner_generation != process_generation) return;
  const uint64_t byte_count = get_size(get_pinned_location(line.pin.load()));
  LoanState expected = LoanState::kLent;
  if (line.loan_state != expected || !line.loan_state.compare_exchange_strong(expected, LoanState::kReleased)) {
    release_pin(&line.pin);
  }
  if (const auto listener = forked_release_listener.load()) listener(byte_count);
}

void set_forked_release_listener(void (*listener)(uint64_t byte_count) noexcept) { forked_release_listener = listener; }

FileDescriptor MirrorReader::prepare_fork() {
  child_generation = process_generation + 1;
  if (!owns_region_) return {};
  suspension_flags_ |= kForking;
  visit_pins(*region_, [this](uint32_t index, Location /*location*/, bool /*is_transient*/) {
    region_->pin_lines[index].owner_generation = process_generation;
  });
  FileDescriptor file = create_worker_region();
  child_region_mapping_ = map_worker_region(file.get());
  auto& copy = *reinterpret_cast<WorkerRegion*>(child_region_mapping_.data());
  visit_pins(*region_, [&](uint32_t index, Location location, bool /*is_transient*/) {
    copy.pin_lines[index].pin = location;
    copy.pin_lines[index].owner_generation = child_generation;
  });
  copy.pin_count = region_->pin_count.load();
  copy.thread_count = region_->thread_count.load();
  return file;
}

void MirrorReader::lend_pins_to_child() noexcept {
  if (is_file_unmapped_) return;
  is_child_borrowing_ = true;
  ++region_->borrower_count;
  if (!owns_region_) return;
  has_lent_pins_ = true;
  visit_pins(*region_, [this](uint32_t index, Location /*location*/, bool /*is_transient*/) {
    LoanState expected = LoanState::kNone;
    region_->pin_lines[index].loan_state.compare_exchange_strong(expected, LoanState::kLent);
  });
}

void MirrorReader::reclaim_lent_pins() noexcept {
  if (!has_lent_pins_ || region_->borrower_count != 0) return;
  has_lent_pins_ = false;
  for (PinLine& line : std::span(region_->pin_lines).first(region_->get_pin_count())) {
    if (line.loan_state.exchange(LoanState::kNone) == LoanState::kReleased) release_pin(&line.pin);
  }
}

void MirrorReader::resume_in_parent() noexcept {
  child_region_mapping_ = {};
  is_child_borrowing_ = false;
  suspension_flags_ &= ~kForking;
}

void MirrorReader::resume_in_child() noexcept {
  process_generation = child_generation;  // The same for each reader of the process.
  owns_region_ = has_lent_pins_ = false;
  is_borrowing_ = std::exchange(is_child_borrowing_, false);
  if (!is_borrowing_) adopt_child_region();
  // fork does not copy the page tables of shared mappings.
  for (std::atomic<uint64_t>& populated_end : populated_ends_) populated_end = 0;
  suspension_flags_ &= ~kForking;
}

void MirrorReader::adopt_child_region() noexcept {
  if (child_region_mapping_.data() == nullptr) return;
  if (!child_region_mapping_.try_move_over(region_mapping_.data())) {
    // The inherited views still refer to the parent's region, so their pins in the copy are never released.
    region_mapping_.release_ownership();
    region_mapping_ = std::exchange(child_region_mapping_, {});
    region_ = reinterpret_cast<WorkerRegion*>(region_mapping_.data());
  }
  thread_count_ = region_->thread_count.load();
  owns_region_ = true;
}

bool MirrorReader::release_inherited_mirror(size_t max_copied_bytes) noexcept {
  try {
    discard_unpinned_pages();
    // No other thread is in a lookup, so later ones can use the zeros of the header as their index.
    slots_ = reinterpret_cast<const IndexSlot*>(header_);
    bucket_count_ = 1;
    retained_pages_->unmap_discarded_pages(
        round_up(kLeaseTableOffset + shard_count_ * sizeof(SharedDeadline), getpagesize()));
    release_mirror(max_copied_bytes);
  } catch (const std::exception&) {
    // The pins, of this process or borrowed, protect the views until release_mirror succeeds.
  }
  if (!is_borrowing_) adopt_child_region();
  child_region_mapping_ = {};
  return is_file_unmapped_;
}

std::vector<PageRange> MirrorReader::discard_unpinned_pages() {
  if (resident_set_) resident_set_->stop_unmapping();
  released_cluster_id_ = get_cluster_id();
  overlays_.release_file_mappings();
  if ((suspension_flags_.fetch_or(kReleased) & kReleased) == 0) {
    for (size_t bucket = 0; bucket < kChangeBucketCount && region_->waiter_count != 0; ++bucket) {
      if (region_->bucket_waiter_counts[bucket] != 0) wake_futex_waiters(header_->change_counts[bucket]);
    }
  }
  if (!can_track_views()) return {};
  std::vector<PageRange> pinned_ranges = retained_pages_->find_pinned_ranges(*region_);
  retained_pages_->discard_unpinned_pages(pinned_ranges);
  return pinned_ranges;
}

bool MirrorReader::release_mirror(size_t max_copied_bytes) {
  const std::vector<PageRange> pinned_ranges = discard_unpinned_pages();
  if (is_file_unmapped_) return true;
  // The pages exceed the views if these are small and scattered, and the reverse if many views show one value.
  uint64_t page_bytes = 0;
  for (const PageRange& range : pinned_ranges) page_bytes += range.end - range.begin;
  if (std::min(page_bytes, count_view_bytes()) > max_copied_bytes && !is_borrowing_) return false;

  // A mapping of one page keeps the whole file in memory, so pinned pages become private copies.
  retained_pages_->copy_pinned_pages(pinned_ranges);
  is_file_unmapped_ = true;
  if (std::exchange(is_borrowing_, false)) --region_->borrower_count;
  return true;
}

uint64_t MirrorReader::count_view_bytes() const noexcept {
  uint64_t byte_count = 0;
  visit_pins(*region_,
             [&](uint32_t /*index*/, Location location, bool /*is_transient*/) { byte_count += get_size(location); });
  return byte_count;
}

}  // namespace coblob::mirror
