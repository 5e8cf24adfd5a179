#pragma once

#include <memory>

#include "base/cache_store.h"
#include "base/operations.h"
#include "coblob/result.h"
#include "protocol/common/config.h"
#include "protocol/common/drain_purpose.h"
#include "protocol/common/environment.h"
#include "protocol/format/load_steps.h"
#include "protocol/runtime/admin_command.h"
#include "protocol/runtime/node_status.h"

namespace coblob::protocol {

class Replica;
struct Context;

// The whole protocol of one node, as a deterministic state machine without I/O, threads or a clock.
//
// The caller delivers any number of events (frames, operations, Environment callbacks) and then calls advance, which
// sends what those events batched. Each `now` is read after its event was received. A call or a callback throws
// CheckFailure if it finds an invariant broken.
class Node final : public OperationService {
 public:
  // saved_state is what the previous incarnation exported, or empty. State of another cluster gives kFailed.
  Node(NodeConfig config, Environment& environment, CacheStore& cache, ValueAllocator& allocator,
       SavedState saved_state, Time now);
  ~Node() override;

  // These two supply the rest of a saved_state with has_unloaded_replicas. Until some advances after end_load, the node
  // serves operations, but joins no shard, answers no recovery and finishes no drain. Before end_load it exports no
  // state.
  void apply_load_step(LoadStep step);
  void end_load(const std::vector<LoadedCheckpoint>& checkpoints, Time now);
  bool is_loading_replicas() const;

  // Runs due timers and sends batched messages. Returns the time of the next call if no event comes first.
  Time advance(Time now);

  // Returns false, and changes nothing, if frame is malformed. The next advance may be the call that handles it.
  bool receive_frame(NodeId sender, ByteSpan frame, Time now);
  // The frames of a cache-only node, in order. Returns false if frame is malformed; then close the stream and report
  // that.
  bool receive_child_frame(StreamId stream, ByteSpan frame, Time now);
  void report_child_stream_closed(StreamId stream, Time now);
  // Reports that the address of peer refused a connection or answered as another incarnation. Only a hint.
  void report_peer_refused(NodeId peer, Time now);
  // Reports that the clock stood still for an unknown time, before any other call with a later reading. The leases that
  // this node holds become void; those that it granted only last longer.
  void report_clock_disruption(Time now);

  void start_read(ReadOperation operation, Time now, ReadCallback callback, std::stop_token stop_token) override;
  void prefetch_reads(std::span<const std::string_view> keys) override;
  void start_write(WriteOperation operation, Time now, WriteCallback callback) override;
  bool is_shard_available(std::string_view key) const override;
  void start_list(ListOperation operation, Time now, ListCallback callback, std::stop_token stop_token) override;
  HistoryId get_history_id() const override;
  SubscriptionId start_subscription(SubscribeOperation operation, Time now, SubscribeCallback callback,
                                    EventCallback event_callback) override;
  void end_subscription(SubscriptionId id) override;

  // Moves this node's shards to other nodes, as far as they can take them. Operations continue meanwhile.
  // For a restart, it keeps each replica whose shard has two others, and its substitute copies nothing.
  void start_drain(Time now, DrainPurpose purpose = DrainPurpose::kRemoval);
  // True if the drain of a restart waits for the caller to write make_replica_sources, on any thread, and then to call
  // finish_save. Those sources stay valid, and are all of the final ones unless their count has grown.
  bool is_save_due() const;
  void finish_save();
  bool is_drain_finished() const;
  // Fails all pending and later operations and then only confirms entries of the record log. The phase becomes
  // kStopped within a second, or within three after a complete drain.
  void stop(Time now);
  // In kStopped or kFailed: the replicas that the cluster still needs. A state without incarnations, as after a
  // complete drain or a refused start, must not replace the saved file.
  SavedState export_state(Time now);
  // The same in two parts, without a copy of the keys. The sources are valid until the next other call.
  SavedState export_state_without_replicas(Time now);
  std::vector<ReplicaSource> make_replica_sources() const;
  // False once the cluster no longer needs the saved_state given to the constructor, so that its file can be deleted.
  bool is_saved_state_needed() const;

  // True if that saved_state is from before an accepted loss, so that its file may be the only copy of some blobs.
  bool has_loaded_lost_blobs() const;
  // See ShardTable::has_loaded_unreplaced_blobs. export_state omits them.
  bool has_loaded_unreplaced_blobs() const;

  // The next three also work in kStarting. Each of them and finalize_upgrade starts or continues a command; repeat the
  // call until it is done or fails. A command ends if it is not repeated for kMaxRetryTimeout, but what it has stored
  // in etcd stays.

  // Creates the cluster once NodeConfig::expected_node_count nodes have registered. Is done at once if it exists.
  Result<CommandProgress> create_cluster(Time now);
  // Copies this node's record log to etcd. In kStarting, the node then fails with needs_new_incarnation, and the
  // command must be repeated on the next one.
  Result<CommandProgress> repair_etcd(const RepairOptions& options, Time now);
  // Records that the silent or stopped nodes with these names will never return. Fails for an unknown or responsive
  // node, and if the other voters are no quorum, unless is_forced confirms the declaration for the named ones.
  Result<CommandProgress> declare_destroyed(const std::vector<std::string>& names, bool is_forced, Time now);
  // Raises the cluster version to the highest that all nodes support. Fails if only some of them support a higher one.
  Result<CommandProgress> finalize_upgrade(Time now);
  // Starts to return the lost shards to service with what their remaining replicas hold, and returns their count;
  // repeat the call until that is 0. Fails while NodeStatus::awaited_nodes is not empty.
  Result<uint32_t> accept_data_loss(Time now);

  // Answers from this node's records, without a message. Fails until the node has joined the cluster.
  Result<KeyLocation> locate_key(std::string_view key) const;
  // See FailureDetector for both.
  // True while a read, a write or a log entry waits for another node.
  bool is_reply_due() const;
  // True while a durable write of this node, or an operation on one of its shards, waits for a disk log.
  bool is_flush_due() const;
  // See PeerHealth::get_round_trip.
  Duration get_round_trip() const;
  // See ClusterMap::get_node_name.
  std::string get_node_name(NodeId node) const;
  // Returns what this node sends in each handshake, and answers to a peer's Environment::probe_address.
  std::string get_greeting() const;
  // Returns why no frame or value may pass between this node and the peer that sent greeting, or an empty string.
  std::string find_peer_fault(NodeId peer, ByteSpan greeting);
  uint64_t get_cluster_id() const;  // 0 until the node has read the cluster record.
  NodePhase get_phase() const;
  const std::string& get_failure_reason() const;
  // True if the node has failed only because its ID is from etcd data that has since been replaced. It never joined.
  // Save its state as after any failure, and start another Node with a new ID.
  bool needs_new_incarnation() const;
  // True if the node has failed because a peer showed that its memory was restored from a snapshot.
  bool is_rolled_back() const;
  NodeStatus get_status(Time now, StatusDetail detail);
  // Lets the simulator check invariants that span several nodes.
  const Context& get_context() const;
  const Replica* find_replica(ShardId shard) const;  // Null unless this node has one as a member.

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace coblob::protocol
