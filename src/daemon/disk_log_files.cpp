#include "daemon/disk_log_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <deque>
#include <future>

#include "daemon/mapped_file.h"
#include "daemon/value_loader.h"
#include "platform/clock.h"
#include "protocol/format/disk_log_format.h"

namespace coblob::daemon {
namespace {

constexpr size_t kHeaderReadSize = 2 << 20;
constexpr size_t kPrefetchedSegmentCount = 2;

class SegmentFiles final : public protocol::SegmentSource {
 public:
  SegmentFiles(std::filesystem::path directory, ValueAllocator& allocator, protocol::LoadStepSink add_step)
      : directory_(std::move(directory)), loader_(allocator, std::move(add_step)) {}

  std::map<uint64_t, uint64_t> list_segments() override { return list_segment_files(directory_); }

  void visit_header(uint64_t segment, const Visitor& visitor) override {
    const MappedFile file(get_segment_path(directory_, segment));
    // This daemon will delete segments on the strength of what it loads, which a killed one may not have synced.
    file.sync_data();
    file.read_pages(file.get_bytes().first(std::min(file.get_bytes().size(), kHeaderReadSize)));
    visitor(segment, file.get_bytes());
  }

  void visit_segments(const std::vector<uint64_t>& segments, const Visitor& visitor) override {
    std::deque<std::future<VerifiedSegment>> prefetches;
    auto next = segments.begin();
    for (const uint64_t segment : segments) {
      for (; next != segments.end() && prefetches.size() <= kPrefetchedSegmentCount; ++next)
        prefetches.push_back(
            std::async(std::launch::async | std::launch::deferred, &SegmentFiles::read_segment, this, *next));
      VerifiedSegment verified = prefetches.front().get();
      prefetches.pop_front();
      loaded_bytes_ += verified.bytes.size();
      loader_.set_source(std::move(verified.file));
      visitor(segment, verified.bytes);
    }
    loader_.finish_copies();
  }

  Value copy_value(ByteSpan bytes) override { return loader_.start_copy(bytes); }

  ValueLoader& get_loader() { return loader_; }
  uint64_t get_loaded_bytes() const { return loaded_bytes_; }

 private:
  struct VerifiedSegment {
    std::shared_ptr<const MappedFile> file;
    ByteSpan bytes;
  };

  VerifiedSegment read_segment(uint64_t segment) const {
    auto file = std::make_shared<const MappedFile>(get_segment_path(directory_, segment));
    file->read_pages(file->get_bytes());
    const ByteSpan bytes = protocol::verify_segment(segment, file->get_bytes());
    report_damage(segment, file->get_bytes(), bytes.size());
    return {std::move(file), bytes};
  }

  // The second name of a damaged segment outlasts its deletion, and is the same at each start.
  void report_damage(uint64_t segment, ByteSpan bytes, size_t offset) const {
    const auto is_padding = [](std::byte byte) { return byte == std::byte{}; };
    if (std::ranges::all_of(bytes.subspan(offset), is_padding)) return;
    const std::string path = get_segment_path(directory_, segment);
    if (!protocol::is_segment_damaged(segment, bytes, offset))
      return spdlog::warn("{} is torn or damaged at offset {} of {}", path, offset, bytes.size());
    const auto write_time = std::chrono::file_clock::to_sys(std::filesystem::last_write_time(path));
    const std::string new_path = fmt::format("{}.damaged-{}", path, write_time.time_since_epoch().count());
    if (!std::filesystem::exists(new_path)) std::filesystem::create_hard_link(path, new_path);
    spdlog::error("{} is torn or damaged at offset {} of {}; it is kept as {}, and its later records are not loaded",
                  path, offset, bytes.size(), new_path);
  }

  const std::filesystem::path directory_;
  ValueLoader loader_;
  uint64_t loaded_bytes_ = 0;
};

}  // namespace

std::filesystem::path get_segment_path(const std::filesystem::path& directory, uint64_t segment) {
  return directory / fmt::format("{:012}.log", segment);
}

std::map<uint64_t, uint64_t> list_segment_files(const std::filesystem::path& directory) {
  std::map<uint64_t, uint64_t> sizes;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    uint64_t segment = 0;
    std::from_chars(name.data(), name.data() + name.size(), segment);
    if (segment <= UINT64_MAX / 2 && entry.path() == get_segment_path(directory, segment))
      sizes[segment] = entry.file_size();
  }
  return sizes;
}

void load_disk_log_files(const std::filesystem::path& directory, const std::string& node_name,
                         ValueAllocator& allocator, protocol::SavedState& state, protocol::LoadScope scope,
                         const protocol::LoadStepSink& add_step) try {
  const Time start_time = read_clock();
  SegmentFiles files(directory, allocator, add_step);
  protocol::LoadStepSink queue_step;
  if (add_step) queue_step = std::bind_front(&ValueLoader::queue_step, &files.get_loader());
  for (const std::string& warning :
       protocol::load_disk_log(files, node_name, state, protocol::kMaxClusterVersion, scope, queue_step))
    spdlog::warn("the disk log in {} is damaged: {}", directory.string(), warning);
  files.get_loader().finish_copies();
  if (files.get_loaded_bytes() == 0 || scope == protocol::LoadScope::kIdentity) return;
  spdlog::info("loaded {} checkpoints, {} bytes, from {} in {} ms", state.disk_log.checkpoints.size(),
               files.get_loaded_bytes(), directory.string(),
               (read_clock() - start_time) / std::chrono::milliseconds(1));
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format("cannot load the disk log in {}: {}; to start without it, move it away",
                                       directory.string(), error.what()));
}

}  // namespace coblob::daemon
