#pragma once

#include <functional>

#include "protocol/format/record_format.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Returns a swap that changes nothing, and so reads key in a way that cannot be stale.
MetadataItem make_reading_swap(std::string key);

// Returns the guard that only an etcd with this node's history and with the revision of witness passes.
MetadataGuard make_guard(const Context& context, const RecordMark& witness);

// False if item has this node's key, and is missing or is the record of neither this incarnation nor a successor.
// Another branch of a restored etcd can overtake any revision and rank, but never has this node's token.
bool is_in_own_lineage(const Context& context, const MetadataItem& item);

inline constexpr std::string_view kOtherHistoryCause =
    "etcd was emptied, rebuilt or filled with copied keys: it does not hold the data on which a node started. "
    "Put the current etcd data back, or rebuild it with `coblobd --restore-records`";

std::string describe_fork(const std::string& witness);

std::string describe_declaration(const std::string& node_name);

// Decides whether etcd has lost transactions, and is the only writer of Context::has_etcd_regressed. A stale read is
// legal, so only a transaction proves a loss.
class RegressionDetector {
 public:
  // on_change runs after each change of Context::has_etcd_regressed.
  RegressionDetector(Context& context, std::function<void()> on_change)
      : context_(context), on_change_(std::move(on_change)) {}

  // Asks etcd whether it covers mark, unless a question is in flight.
  void verify_mark(RecordMark mark);
  bool is_verified(const RecordMark& mark) const { return mark == verified_mark_; }
  // result is from a transaction that started when this node knew mark. Returns false if it is older or of another
  // history.
  bool check_transaction_result(const SwapResult& result, const RecordMark& mark);
  // Like is_plausible_successor. But from a regression until record_full_read, a shard record must list known as its
  // ancestor, because the nodes on the restored etcd can advance it by any number of epochs.
  bool is_successor(const MetadataItem& item, const RecordMark& known) const;
  // Reports that etcd covers all records of this node.
  void record_full_read() { requires_ancestry_ = context_.has_etcd_regressed; }
  // Reads all of etcd, and ends this node if own_items have forked from its records.
  void compare_branches(const std::vector<MetadataItem>& own_items);
  void run_timers();

  // These describe the loss while Context::has_etcd_regressed is set.
  const RecordMark& get_lost_mark() const { return lost_mark_; }
  const std::string& get_cause() const { return cause_; }
  // True if the last regression ended with the lost record itself, not with a later one.
  bool has_exact_recovery() const { return has_exact_recovery_; }

 private:
  void check_own_declaration();
  void check_rebuild();
  void check_declared_name(const HistoryId& history);

  Context& context_;
  std::function<void()> on_change_;
  bool is_verification_in_flight_ = false;
  bool is_declaration_read_in_flight_ = false;
  bool is_comparison_in_flight_ = false;
  bool has_exact_recovery_ = false;
  bool requires_ancestry_ = false;
  RecordMark verified_mark_;
  RecordMark lost_mark_;
  std::string cause_;
  Time next_verification_time_ = kDistantFuture;
};

}  // namespace coblob::protocol
