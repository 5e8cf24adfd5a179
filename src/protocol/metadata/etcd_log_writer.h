#pragma once

#include <list>

#include "protocol/metadata/etcd_log_reader.h"
#include "protocol/metadata/proposal.h"

namespace coblob::protocol {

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
  // When etcd last stored an entry of this node.
  Time get_last_store_time() const { return last_store_time_; }

 private:
  struct Append {
    Proposal proposal;
    RecordPosition base;
    Callback callback;
    bool overwrites_records = false;  // etcd has refused it although no entry has changed its records.
    // After the transaction:
    std::optional<RecordPosition> etcd_head;
    bool is_stored = false;
    Time deadline;  // For the log to reach etcd_head.
  };
  using Batch = std::list<Append>;

  bool is_applicable(const Append& append) const;
  Batch take_batch();
  void send_batch(Batch batch);
  void handle_result(Batch batch, const EtcdLogAnchor& anchor, RecordEntry entry,
                     const std::optional<TransactionResult>& result);
  void complete_answered_appends();
  void complete_all(Batch& batch, Result result);

  Context& context_;
  EtcdLogReader& reader_;
  Batch queue_;
  Batch answered_;
  std::vector<std::pair<Callback, Result>> completions_;
  size_t pending_batch_count_ = 0;
  Time last_store_time_ = kDistantPast;
};

}  // namespace coblob::protocol
