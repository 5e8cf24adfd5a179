// The outcomes of put_async and delete_async. Nothing here holds a Python object, so the client's background thread
// records an outcome without the GIL and without an event loop.
#pragma once

#include <unistd.h>

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "coblob/result.h"

namespace coblob::python {

// The identity of a thread or task that starts writes. It expires when nothing can flush on its behalf any more.
using WriterId = std::weak_ptr<const void>;

struct Caller {
  WriterId writer;
  bool is_inherited = false;   // The caller has started no write, and writer is the thread or task that created it.
  uint64_t write_count = 0;    // Of writer. If is_inherited, at the time when the caller's context was copied.
  bool is_flush_task = false;  // The caller is a task that runs only flush, like that of asyncio.wait_for.
};

// The IDs of coblob._flush_callers.
struct FlushCallers {
  uint64_t own_id = 0;
  uint64_t helper_id = 0;
  std::vector<uint64_t> all_ids;
};

struct AsyncWrite;

struct FlushReport {
  std::shared_ptr<AsyncWrite> failure;  // Null if there is none.
  size_t failure_count = 0;             // Of the caller's own writes.
};

struct WriterFailures {
  void remove_retrieved_prefix();
  // Whether the application has no reference to the newest unretrieved write, and so can never retrieve it.
  bool has_abandoned_failure() const;

  FlushReport report;
  std::list<std::shared_ptr<AsyncWrite>> unretrieved_writes;
  uint64_t max_sequence_number = 0;  // Of the failed writes.
  uint64_t last_failure_index = 0;
  bool is_covered_by_close = false;
  bool is_reported_to_flush_task = false;
  // A copy of report.failure that awaits the flush of the other callers. It counts as retrieved once the writer has
  // flushed.
  std::shared_ptr<AsyncWrite> distributed_failure;
};

using FailuresByWriter = std::map<WriterId, WriterFailures, std::owner_less<>>;

struct AsyncWrite {
  explicit AsyncWrite(const Caller& caller) : writer(caller.writer), sequence_number(caller.write_count) {}

  std::string key;
  bool is_text_key = false;
  WriterId writer;
  uint64_t sequence_number;                // Among the writes of writer, from 1.
  Outcome outcome;                         // Valid once the write has finished.
  uint64_t failure_index = 0;              // Orders the failures of a client.
  std::atomic<bool> is_retrieved = false;  // The application has received the outcome.
  std::atomic<bool> is_printed = false;
  // The nodes for the log are allocated before the write starts, so that recording its failure cannot fail.
  FailuresByWriter reserved_map_node{{writer, WriterFailures()}};
  std::list<std::shared_ptr<AsyncWrite>> reserved_list_node{nullptr};
};

// The failed writes of one client. Thread-safe. A forked child may call only get_process_id.
class WriteFailureLog {
 public:
  pid_t get_process_id() const { return process_id_; }
  uint64_t get_flush_epoch() const { return flush_epoch_; }

  void finish_write(const std::shared_ptr<AsyncWrite>& write, const Outcome& outcome);
  // Reports the failures of caller's writes since its last flush, or else the first failure of any write since the last
  // flush that ended before this one began, or else one that another flush has seen since caller's last one, and that
  // its writer has not. start_epoch is the result of get_flush_epoch at the start. Returns nullopt if it needs callers.
  std::optional<FlushReport> take_flush_report(const Caller& caller, uint64_t start_epoch, const FlushCallers* callers);
  // Returns the first failure that neither a flush nor the result of its write has reported, or null. One of caller has
  // priority. Later calls return one of the remaining failures only to its own writer.
  std::shared_ptr<AsyncWrite> take_first_unretrieved_failure(const Caller& caller);

  size_t printing_thread_count = 0;  // Those that have taken a failure and still print it. A SharedStateLock guards it.

 private:
  using FailureList = std::vector<std::shared_ptr<AsyncWrite>>;

  FlushReport take_own_report(const Caller& caller, uint64_t start_epoch);
  void distribute_failures(const FlushCallers& callers);
  std::shared_ptr<AsyncWrite> take_distributed_failure(uint64_t caller_id);
  void remove_expired_writers();

  const pid_t process_id_ = getpid();
  std::mutex mutex_;
  FailuresByWriter failures_by_writer_;
  size_t pruning_threshold_ = 0;
  uint64_t failure_count_ = 0;
  uint64_t distributed_failure_count_ = 0;
  // An epoch ends with the first flush after a failure.
  std::atomic<uint64_t> flush_epoch_ = 0;
  std::shared_ptr<AsyncWrite> first_failure_;
  std::shared_ptr<AsyncWrite> first_failure_of_previous_epoch_;
  std::map<uint64_t, FailureList> distributed_failures_by_caller_;
};

}  // namespace coblob::python
