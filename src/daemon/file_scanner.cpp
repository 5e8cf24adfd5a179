#include "daemon/file_scanner.h"

namespace coblob::daemon {
namespace {

constexpr uint64_t kScanWindowSize = 4 << 20;
constexpr ptrdiff_t kHugeFolioSize = 2 << 20;
constexpr size_t kParallelReadCount = 4;

}  // namespace

void FileScanner::read_until(uint64_t end) {
  const ByteSpan bytes = file_.get_bytes();
  for (; read_end_ < end; read_end_ += kScanWindowSize) {
    for (uint64_t offset = read_end_ + reads_.size() * kScanWindowSize;
         reads_.size() < kParallelReadCount && offset < bytes.size(); offset += kScanWindowSize) {
      const ByteSpan range = bytes.subspan(offset, std::min(kScanWindowSize, bytes.size() - offset));
      const auto policy = offset == 0 ? std::launch::deferred : std::launch::async | std::launch::deferred;
      reads_.push_back(std::async(policy, &MappedFile::read_pages, &file_, range));
    }
    reads_.front().get();
    reads_.pop_front();
  }
}

Value FileScanner::start_copy(ByteSpan bytes) {
  if (!window_ || window_->bytes.size() >= kScanWindowSize) {
    // The page cache frees only whole folios, so each window overlaps the previous one.
    const std::byte* start = file_.get_bytes().data();
    if (window_) start += (window_->bytes.data() + window_->bytes.size() - start) / kHugeFolioSize * kHugeFolioSize;
    window_ = std::make_shared<Window>(file_, start);
    get_loader().set_source(window_);
  }
  window_->bytes = {window_->bytes.data(), bytes.data() + bytes.size()};
  return loader_->start_copy(bytes);
}

void FileScanner::finish_copies() {
  if (loader_) loader_->finish_copies();
}

}  // namespace coblob::daemon
