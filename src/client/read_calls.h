// The BackgroundCalls that read values. Each copies its keys.
#pragma once

#include "client/background_call.h"
#include "client/read_steps.h"
#include "client/stepped_copy.h"

namespace coblob::client {

// Client::get_many. The outcome is a failure only if the call could not start.
class BatchReadCall : public BackgroundCall {
 public:
  BatchReadCall(std::span<const std::string_view> keys, const ReadOptions& options, bool bypasses_cache = false)
      : BackgroundCall(options.timeout),
        keys_(keys.begin(), keys.end()),
        options_(options),
        bypasses_cache_(bypasses_cache) {}

  std::vector<Result<View>> take_results() { return std::move(results_); }

 protected:
  void start_steps() override;
  void process_reply(PendingRequest& request, size_t index) override;
  // Each key has its result.
  virtual void finish_pass(const std::vector<Result<View>>& /*results*/) { finish_call({}); }
  bool is_pass_finished() const { return get_request_count() == 0; }

 private:
  // Sets results_[index], or starts a request for it. Subtracts the bytes that it copies from copy_budget.
  void look_up_result(size_t index, size_t& copy_budget);

  const std::vector<std::string> keys_;
  const ReadOptions options_;
  const bool bypasses_cache_;
  std::vector<Result<View>> results_;
};

// Client::get_snapshot.
class SnapshotCall final : public BatchReadCall {
 public:
  SnapshotCall(std::span<const std::string_view> keys, Timeout timeout)
      : BatchReadCall(keys, {.linearizable = true, .timeout = timeout}) {}

 private:
  void finish_pass(const std::vector<Result<View>>& results) override;
  void process_timer() override;
  Outcome describe_abort(const Outcome& cause) const override;

  SnapshotCheck check_;
};

// Client::wait_for_any.
class WaitCall final : public BackgroundCall {
 public:
  WaitCall(std::span<const KnownVersion> keys, Timeout timeout);

  // In the order of the keys.
  std::vector<KeyChange> take_changes();
  // The key whose failure is the outcome.
  std::optional<size_t> get_failed_index() const { return failed_index_; }

 private:
  struct AwaitedKey {
    std::string text;
    uint64_t hash;
    uint64_t known_version;
    Time poll_time;  // While shared memory cannot answer, a timer sends no read before this time.
    bool is_fetching = false;
    bool has_changed = false;
  };

  void start_steps() override;
  void process_reply(PendingRequest& request, size_t index) override;
  void process_change(size_t index) override;
  void process_timer() override;
  Outcome describe_abort(const Outcome& cause) const override;

  // Returns false if shared memory cannot answer.
  bool check_cached_key(size_t index, Time now);
  void check_key(size_t index, Time now);
  void record_change(size_t index, Result<View> result);
  void report_changes(Time now);

  std::vector<AwaitedKey> keys_;
  std::vector<Watch> watches_;
  std::vector<KeyChange> changes_;
  std::optional<size_t> failed_index_;
  size_t copy_budget_ = kCopiedBytesPerStep;  // For the copies with the mutex held.
  Time report_time_;
};

}  // namespace coblob::client
