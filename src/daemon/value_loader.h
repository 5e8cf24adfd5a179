#pragma once

#include <asio/thread_pool.hpp>
#include <deque>
#include <future>
#include <vector>

#include "base/value.h"

namespace coblob::daemon {

// Copies the values of a file on several threads, because new pages cost one thread more time than the disk needs.
// Use it on the thread of the allocator, which must move no value meanwhile.
class ValueLoader {
 public:
  explicit ValueLoader(ValueAllocator& allocator);
  ~ValueLoader() { threads_.join(); }

  // Keeps source alive until the copies that start before the next call have ended.
  void set_source(std::shared_ptr<const void> source);
  // The result has its bytes after finish_copies. Blocks while too many copies are unfinished.
  Value start_copy(ByteSpan bytes);
  void finish_copies();

 private:
  struct Range {
    MutableValue value;
    size_t offset = 0;
    ByteSpan bytes;
  };
  struct Job {
    std::vector<Range> ranges;
    std::shared_ptr<const void> source;
    std::future<void> completion;
  };

  void submit_job();
  void finish_oldest_job();

  ValueAllocator& allocator_;
  std::shared_ptr<const void> source_;
  std::vector<Range> ranges_;  // Of the next job.
  size_t range_bytes_ = 0;
  std::deque<Job> jobs_;
  asio::thread_pool threads_;
};

}  // namespace coblob::daemon
