#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/format/record_format.h"
#include "protocol/messaging/router.h"
#include "protocol/metadata/branch_arbiter.h"
#include "protocol/metadata/regression_detector.h"

namespace coblob::protocol {

inline constexpr std::string_view kIncompleteRestoreCause =
    "etcd has shard records but no cluster record: `coblobd --restore-records` has not finished, or the record was "
    "deleted";

// Returns why this node cannot be part of cluster, or an empty string.
std::string find_settings_mismatch(const ClusterRecord& cluster, const ClusterSettings& own_settings);

std::string describe_newer_daemon(const NodeRecord& node);

// Keeps the ClusterMap current and writes records. The whole cluster polls etcd a few times a second, and otherwise a
// node copies changes from any peer that reports a higher revision.
//
// Each request names this node's history and the newest record that it knows. While etcd contradicts them, it has lost
// transactions: the node then neither applies nor changes its records, as during an outage, and tells its peers.
class MetadataSync {
 public:
  // Gets the state of the key after the transaction, or nullopt if the outcome is unknown.
  using SwapCallback = std::function<void(const std::optional<MetadataItem>&)>;

  MetadataSync(Context& context, Router& router) : context_(context), router_(router) {}

  // Applies snapshot, and joins once the map includes own_item, which is this node's registration.
  void start_sync(MetadataChanges snapshot, const MetadataItem& own_item);
  void run_timers();
  void record_peer_revision(NodeId peer, Revision revision);
  void handle_request(NodeId sender, const MetadataRequest& request);
  void handle_reply(MetadataReply reply);

  // Stores proposal if the key has proposal.revision. Requires !Context::has_etcd_regressed.
  void swap_record(MetadataItem proposal, SwapCallback callback);
  // Replaces the known record of shard if it is still current. The map holds the outcome, if that is known, when
  // on_completion runs; its argument is true if the record is the proposed one. Sets the record's proposal time.
  void swap_shard_record(ShardId shard, const ShardRecord& record, std::function<void(bool)> on_completion);
  // Returns the revision at which this node last saw key, or 0.
  Revision get_key_revision(const std::string& key) const;
  // True if the map includes the results of all transactions of this node.
  bool is_current() const { return context_.map.get_revision() >= required_revision_; }

  // Returns an item with revision 0 if this node knows no readable value of key.
  MetadataItem get_known_item(const std::string& key) const;
  // Returns the newest readable value of each key.
  std::vector<MetadataItem> export_records() const;
  // Returns a record that etcd covers unless it has lost transactions.
  RecordMark get_witness() const { return context_.has_etcd_regressed ? regression_.get_lost_mark() : newest_mark_; }
  const RecordMark& get_registration() const { return registration_; }
  // Counts the keys up to the map's revision, except those of an unknown kind.
  uint32_t get_record_count() const { return record_count_; }
  // True if this node knows all changes up to the revision of mark, and mark is not among them.
  bool contradicts_mark(const RecordMark& mark) const;
  // Returns what is wrong with the records in etcd, or an empty string.
  std::string describe_problem() const;
  // The map can learn a record from a swap or a peer long before a read returns it, if etcd fails in between.
  void record_shard_change(ShardId shard);
  BranchArbiter& get_branch_arbiter() { return arbiter_; }
  const BranchArbiter& get_branch_arbiter() const { return arbiter_; }

 private:
  MetadataGuard make_swap_guard(const RecordMark& witness) const;
  void handle_failed_guard(const RecordMark& witness);
  void read_changes();
  // Ignores changes that are stale or contradict a known record.
  void handle_changes(MetadataChanges changes, const RecordMark& witness, bool knew_cluster, bool is_full_read);
  // items are all that etcd has. Returns false, and asks etcd again, if they lack a known record.
  bool verify_known_records(std::vector<MetadataItem> items);
  void request_delayed_read(Revision revision);
  Duration get_mean_poll_interval() const;
  Duration get_poll_interval();
  void announce_revision();
  // Asks a peer for the last readable value of a shard record that this node may have missed.
  void request_missed_record();
  // Has no effect while this node can use etcd, and at most one for each peer in a poll interval.
  void start_greeting_exchange(NodeId peer);
  void send_greeting(NodeId peer, bool requests_answer);
  // True if reply covers the revision of newest_mark_, but has neither it nor a successor.
  bool contradicts_newest_item(const MetadataReply& reply) const;

  // Returns false, and changes nothing, if an item contradicts a known record.
  bool apply_changes(MetadataChanges changes);
  bool is_consistent(const MetadataItem& item) const;
  // Returns nullopt, and reports the item, if it is unreadable.
  std::optional<Record> accept_item(const MetadataItem& item);
  void check_own_membership();

  void handle_regression_change();

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("metadata_sync");
  Router& router_;
  RecordMark registration_;
  Revision required_revision_ = 0;             // The highest revision that a transaction of this node has returned.
  std::map<std::string, MetadataItem> items_;  // The newest readable value of each key, up to the map's revision.
  std::map<std::string, MetadataItem> unreadable_items_;
  uint32_t record_count_ = 0;
  // Only a read that has checked the previous one replaces it, so a later transaction cannot hide a loss.
  RecordMark newest_mark_ = get_record_mark({});
  RecordMark newest_swap_result_;

  bool is_read_in_flight_ = false;
  bool needs_full_read_ = false;  // No read is applied until one of all items has passed verify_known_records.
  Time next_read_time_ = kDistantFuture;
  Time delayed_read_time_ = kDistantFuture;
  Time next_isolation_check_time_ = kDistantPast;
  Time next_request_time_ = kDistantPast;
  Time next_comparison_time_ = kDistantPast;
  Time next_missed_record_request_time_ = kDistantPast;
  Time next_greeting_round_time_ = kDistantPast;
  NodeSet greeted_peers_;  // In the current round.

  BranchArbiter arbiter_{context_};
  RegressionDetector regression_{context_, [this] { handle_regression_change(); }};
};

}  // namespace coblob::protocol
