#pragma once

#include <asio/thread_pool.hpp>
#include <deque>
#include <future>
#include <vector>

#include "protocol/format/load_steps.h"

namespace coblob::daemon {

// Copies the values of a file on several threads, because new pages cost one thread more time than the disk needs.
// Use it on the thread of the allocator, which must move no value meanwhile.
class ValueLoader {
 public:
  explicit ValueLoader(ValueAllocator& allocator, protocol::LoadStepSink add_step = {});
  ~ValueLoader() { threads_.join(); }

  // Keeps source alive until the copies that start before the next call have ended.
  void set_source(std::shared_ptr<const void> source);
  // The result has its bytes after finish_copies. Blocks while too many copies are unfinished.
  Value start_copy(ByteSpan bytes);
  // Passes step to add_step once the earlier copies have ended.
  void queue_step(protocol::LoadStep step);
  void finish_copies();

 private:
  struct Range {
    MutableValue value;
    size_t offset = 0;
    ByteSpan bytes;
  };
  struct Job {
    std::vector<Range> ranges;
    std::vector<protocol::LoadStep> steps;
    std::shared_ptr<const void> source;
    std::future<void> completion;
  };

  void submit_job();
  void finish_oldest_job();

  ValueAllocator& allocator_;
  const protocol::LoadStepSink add_step_;
  std::shared_ptr<const void> source_;
  // These three are of the next job.
  std::vector<Range> ranges_;
  std::vector<protocol::LoadStep> steps_;
  size_t job_bytes_ = 0;
  std::deque<Job> jobs_;
  asio::thread_pool threads_;
};

}  // namespace coblob::daemon
