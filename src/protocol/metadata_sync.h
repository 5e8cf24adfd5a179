#pragma once

#include "protocol/router.h"

namespace coblob::protocol {

// Keeps the ClusterMap current and writes records: registers this node, creates the cluster, polls etcd a few times a
// second in the whole cluster, and otherwise copies changes from any peer that reports a higher revision.
class MetadataSync {
 public:
  // saved_cluster_id is the cluster of the loaded replicas, or 0.
  MetadataSync(Context& context, Router& router, uint64_t saved_cluster_id, std::vector<NodeId> predecessors);

  void run_timers();

  void record_peer_revision(NodeId peer, Revision revision);
  void handle_request(NodeId sender, const MetadataRequest& request);
  void handle_reply(MetadataReply reply);

  // Replaces the known record of shard if it is still current. The map holds the outcome, if that is known, when
  // on_completion runs; its argument is true if the record is the proposed one.
  void swap_shard_record(ShardId shard, const ShardRecord& record, std::function<void(bool)> on_completion);

  // Returns the saved incarnations that registration has yet to verify.
  std::vector<NodeId> get_unverified_predecessors() const {
    return registration_revision_ == 0 ? unjoined_predecessors_ : std::vector<NodeId>();
  }
  void set_node_state(NodeState state) { own_record_.state = state; }
  bool is_node_state_stored() const { return stored_state_ == own_record_.state; }

  // Returns the cluster to which this node's replicas belong, or 0.
  uint64_t get_cluster_id() const { return saved_cluster_id_ != 0 ? saved_cluster_id_ : context_.map.get_cluster_id(); }

 private:
  void start_swap(MetadataItem proposal, void (MetadataSync::*handle_result)(const MetadataItem&));
  void verify_saved_cluster();
  void check_saved_cluster(const MetadataItem& item);
  void store_own_record();
  void handle_stored_record(const MetadataItem& item);
  void adopt_drained_predecessor(const NodeRecord& record);
  void check_name_conflict(const NodeRecord& record);
  void create_cluster();
  void handle_stored_cluster(const MetadataItem& item);
  void read_changes();
  void request_read(Revision revision);
  void request_delayed_read(Revision revision);
  void apply_changes(MetadataChanges changes);
  void apply_cluster_item(const MetadataItem& item);
  void apply_shard_item(const MetadataItem& item);
  void announce_revision();
  Duration get_poll_interval();
  template <typename Record>
  std::optional<Record> decode_record(const MetadataItem& item);

  Context& context_;
  Router& router_;
  const uint64_t saved_cluster_id_;
  bool is_saved_cluster_verified_ = false;
  // Saved before they knew a cluster. They count only if this name's record in etcd has their IDs.
  std::vector<NodeId> unjoined_predecessors_;
  NodeRecord own_record_;
  std::optional<NodeState> stored_state_;
  Revision own_key_revision_ = 0;
  Revision registration_revision_ = 0;
  Revision required_revision_ = 0;  // The highest revision that a transaction of this node has returned.
  std::map<std::string, MetadataItem> items_;
  bool is_swap_in_flight_ = false;
  bool is_read_in_flight_ = false;
  Time next_swap_time_ = kDistantPast;
  Time next_read_time_ = kDistantFuture;
  Time delayed_read_time_ = kDistantFuture;
  Time next_confirmation_time_ = kDistantPast;
  Time next_request_time_ = kDistantPast;
};

}  // namespace coblob::protocol
