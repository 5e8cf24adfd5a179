#pragma once

#include <list>

#include "protocol/metadata/etcd_log_reader.h"
#include "protocol/metadata/proposal.h"

namespace coblob::protocol {

// True if proposal, which was planned at base, can follow the newest position of log.
bool is_applicable(const RecordLog& log, const Proposal& proposal, const RecordPosition& base);

// Appends entries to the log in etcd. The changes of shards that are queued together share one entry.
class EtcdLogWriter {
 public:
  enum class Result : uint8_t {
    kAnswered,  // The log holds what etcd had after the transaction, or it conflicted with the changes before.
    kRefused,   // One of Proposal::comparisons does not hold.
    kFailed,    // etcd did not answer, or does not contain this node's position.
  };
  using Callback = std::function<void(Result)>;

  EtcdLogWriter(Context& context, EtcdLogReader& reader) : context_(context), reader_(reader) {}

  // base is the position on which proposal was planned. callback runs in run_timers.
  void queue_append(Proposal proposal, const RecordPosition& base, Callback callback);
  void run_timers();
  bool has_due_work() const;
  // When an etcd that contains this node's position last answered an append.
  Time get_last_answer_time() const { return last_answer_time_; }

 private:
  struct Append {
    Proposal proposal;
    RecordPosition base;
    Callback callback;
    bool overwrites_records = false;  // The next attempt is exclusive.
    bool has_followed_location = false;
  };

  // The appends of one transaction.
  struct Batch {
    std::list<Append> appends;
    EtcdLogAnchor anchor;
    RecordEntry entry;
    bool is_exclusive = false;
    // The rest is from the answer.
    bool is_stored = false;
    RecordPosition etcd_head;
    Time deadline;  // For the log to reach etcd_head.
  };

  bool can_send_batch() const;
  Batch take_batch();
  void send_batch(Batch batch);
  void handle_result(Batch batch, const std::optional<TransactionResult>& result);
  // Completes or repeats the appends, and returns true, once the log explains the answer of etcd.
  bool resolve_batch(Batch& batch);
  // Returns false if there is none.
  bool complete_inapplicable_appends(std::list<Append>& appends);
  void complete_appends(std::list<Append>& appends, Result result);

  Context& context_;
  EtcdLogReader& reader_;
  std::list<Append> queue_;
  std::list<Batch> answered_batches_;
  std::vector<std::pair<Callback, Result>> completions_;
  size_t pending_batch_count_ = 0;
  Time last_answer_time_ = kDistantPast;
};

}  // namespace coblob::protocol
