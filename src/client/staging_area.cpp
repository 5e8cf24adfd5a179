#include "client/staging_area.h"

#include <fcntl.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "ipc/memory_file.h"
#include "platform/clock.h"

namespace coblob::client {
namespace {

constexpr uint64_t kUntrimmedSize = uint64_t{1} << 20;
constexpr size_t kMinHugeValueSize = 2 * kHugePageSize;
constexpr size_t kWindowAlignment = 4 * kHugePageSize;
constexpr Duration kTrimDelay = std::chrono::seconds(5);

// The token has a page of its own, so that the value is aligned for O_DIRECT.
size_t get_header_size() { return getpagesize(); }

size_t get_extent_size(size_t value_size) { return get_header_size() + round_up(value_size, getpagesize()); }

}  // namespace

// Tokens start at a random number, so that the bytes of a later value cannot be mistaken for one.
StagingArea::StagingArea() : file_(create_memory_file("coblob-staging", ipc::kStagingFileSize)) {
  std::random_device device;
  next_token_ = std::uniform_int_distribution<uint64_t>(uint64_t{1} << 62, uint64_t{1} << 63)(device);
}

void StagingArea::resume_in_child() noexcept {
  file_.reset();
  for (const std::shared_ptr<StagingWindow>& window : windows_) {
    try {
      if (window->buffer_count == 0) window->mapping.replace_with_zero_pages(0, window->mapping.size());
    } catch (const std::exception&) {
      // The window only keeps memory.
    }
  }
  mutex_.unlock();
}

std::shared_ptr<StagingExtent> StagingArea::allocate_extent(size_t value_size) {
  const size_t size = get_extent_size(value_size);
  const std::lock_guard lock(mutex_);
  std::optional<uint64_t> offset;
  try {
    offset = get_free_extents().allocate_extent(size);
    if (!offset) return nullptr;
    used_sizes_by_offset_.emplace(*offset, size);
    std::shared_ptr<StagingWindow> window = find_or_map_window({*offset, size});
    const size_t reused_size = std::clamp(used_end_, *offset, *offset + size) - *offset;
    used_end_ = std::max(used_end_, *offset + size);
    return std::make_shared<StagingExtent>(shared_from_this(), std::move(window), *offset, value_size, reused_size);
  } catch (const std::exception&) {
    if (offset) used_sizes_by_offset_.erase(*offset);
    free_extents_.reset();
    throw;
  }
}

StagingArea::FreeExtents& StagingArea::get_free_extents() {
  if (free_extents_) return *free_extents_;
  FreeExtents extents;
  uint64_t begin = 0;
  for (const auto& [offset, size] : used_sizes_by_offset_) {
    extents.free_extent({begin, offset - begin});
    begin = offset + size;
  }
  extents.free_extent({begin, ipc::kStagingFileSize - begin});
  return free_extents_.emplace(std::move(extents));
}

std::shared_ptr<StagingWindow> StagingArea::find_or_map_window(Extent extent) {
  for (const std::shared_ptr<StagingWindow>& window : windows_) {
    if (window->offset <= extent.offset && extent.get_end() <= window->offset + window->mapping.size()) return window;
  }
  unmap_unused_windows();
  const uint64_t offset = round_down(extent.offset, kWindowAlignment);
  const uint64_t size = round_up(extent.get_end(), kWindowAlignment) - offset;
  auto window = std::make_shared<StagingWindow>();
  window->offset = offset;
  window->mapping = Mapping::map_file(file_.get(), size, Mapping::Access::kReadWrite, offset);
  return windows_.emplace_back(std::move(window));
}

void StagingArea::unmap_unused_windows() {
  std::erase_if(windows_, [](const std::shared_ptr<StagingWindow>& window) { return window.use_count() == 1; });
}

void StagingArea::free_extent(uint64_t offset, size_t value_size) {
  const uint64_t end = offset + get_extent_size(value_size);
  const std::lock_guard lock(mutex_);
  used_sizes_by_offset_.erase(offset);
  try {
    if (free_extents_) free_extents_->free_extent({offset, end - offset});
  } catch (const std::bad_alloc&) {
    free_extents_.reset();
  }
  if (end > kUntrimmedSize && (!trim_time_ || value_size > kUntrimmedSize)) trim_time_ = read_clock() + kTrimDelay;
}

void StagingArea::trim_free_pages(Time now) try {
  const std::lock_guard lock(mutex_);
  if (!trim_time_ || now < *trim_time_) return;
  unmap_unused_windows();
  const FreeExtents& free_extents = get_free_extents();
  trim_time_.reset();
  for (uint64_t end = 0; const std::optional<Extent> extent = free_extents.find_next_extent(end);) {
    const uint64_t start = std::max(extent->offset, kUntrimmedSize);
    end = extent->get_end();
    if (start >= end) continue;
    const bool is_punched = fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, end - start) == 0;
    if (is_punched && end >= used_end_) used_end_ = std::min(used_end_, start);
  }
} catch (const std::bad_alloc&) {
  // trim_time_ is still set, so the next call tries again.
}

StagingExtent::StagingExtent(std::shared_ptr<StagingArea> area, std::shared_ptr<StagingWindow> window, uint64_t offset,
                             size_t value_size, size_t reused_size)
    : area_(std::move(area)),
      window_(std::move(window)),
      offset_(offset),
      value_size_(value_size),
      reused_size_(reused_size) {
  revoke_token();
}

StagingExtent::~StagingExtent() {
  if (!area_->is_owned()) return;
  if (is_buffer_) --window_->buffer_count;
  area_->free_extent(offset_, value_size_);
}

std::span<std::byte> StagingExtent::get_bytes() const {
  return {window_->get_address(offset_ + get_header_size()), value_size_};
}

ipc::StagedValue StagingExtent::get_reference() const {
  return {offset_ + get_header_size(), value_size_, get_token()};
}

std::error_code StagingExtent::write_value(ByteSpan value) {
  if (value_size_ < kMinHugeValueSize)
    return ipc::write_file_range(area_->get_descriptor(), offset_ + get_header_size(), value);
  const std::error_code error = populate_pages();
  if (!error) std::memcpy(get_bytes().data(), value.data(), value.size());
  return error;
}

std::error_code StagingExtent::clear_bytes() {
  is_buffer_ = true;
  ++window_->buffer_count;
  const std::error_code error = populate_pages();
  if (!error && reused_size_ != 0) std::memset(get_bytes().data(), 0, reused_size_ - get_header_size());
  return error;
}

// Huge pages are allocated and read twice as fast; see journal/large-value-staging.md. A failure only costs time.
void StagingExtent::allocate_huge_pages() {
  std::byte* const begin = window_->get_address(round_up(offset_, kHugePageSize));
  std::byte* const end = window_->get_address(round_down(offset_ + get_extent_size(value_size_), kHugePageSize));
  bool has_new_pages = false;
  for (std::byte* huge_page = begin; huge_page < end; huge_page += kHugePageSize) {
    // MADV_COLLAPSE needs one existing page. The first one may exist only because it holds a token.
    std::byte* const page = huge_page + kHugePageSize / 2;
    unsigned char residency = 0;
    if (mincore(page, 1, &residency) == 0 && (residency & 1) != 0) continue;
    madvise(page, 1, MADV_POPULATE_WRITE);
    has_new_pages = true;
  }
  if (has_new_pages) madvise(begin, end - begin, MADV_COLLAPSE);
}

std::error_code StagingExtent::populate_pages() {
  if (value_size_ >= kMinHugeValueSize) allocate_huge_pages();
  if (madvise(window_->get_address(offset_), get_extent_size(value_size_), MADV_POPULATE_WRITE) == 0) return {};
  return {errno, std::generic_category()};
}

void StagingExtent::revoke_token() {
  if (!area_->is_owned()) return;
  get_token() = area_->next_token_++;
  // Orders the store of the token before every later store to the bytes.
  std::atomic_thread_fence(std::memory_order_release);
}

std::atomic_ref<uint64_t> StagingExtent::get_token() const {
  return std::atomic_ref(reinterpret_cast<uint64_t*>(get_bytes().data())[-1]);
}

}  // namespace coblob::client
