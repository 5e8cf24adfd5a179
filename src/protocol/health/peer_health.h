#pragma once

#include <array>
#include <map>
#include <span>

#include "protocol/common/config.h"
#include "protocol/format/health_report.h"
#include "protocol/health/disk_log_states.h"

namespace coblob::protocol {

// A slow node is more than this many times worse than its peers.
inline constexpr int kSlownessFactor = 4;
// Reports omit the nodes whose delays are all shorter.
inline constexpr Duration kMinReportedDelay = 50ms;
inline constexpr Duration kMinBacklogLimit = 400ms;

// Returns the element of values that index others exceed or equal, or zero if there are too few.
Duration get_nth_longest(std::span<Duration> values, size_t index);

// Returns delay, or previous if that was longer and has not decayed. After an overload of the whole cluster, some nodes
// catch up much later than others.
Duration update_typical_delay(Duration previous, Duration delay, Duration elapsed);

// Measures how late other nodes answer and how long writes wait for them, and holds the capacity levels of the roots.
// Only liveness and latency depend on the result.
class PeerHealth {
 public:
  PeerHealth(const NodeConfig& config, const Time& now) : config_(config), now_(now) {}

  // Forgets all other peers.
  void set_peers(const NodeSet& nodes);
  // round_trip excludes hold_time, for which peer had held the heartbeat before it sent the answer.
  void record_round_trip(NodeId peer, Duration round_trip, Duration hold_time = {});
  // Report, before each run_timers, how long an unfinished write has waited for node, which may be this one.
  void record_write_wait(NodeId node, Duration wait);
  // The same for the answer of peer to an append.
  void record_unanswered_append(NodeId peer, Duration age);
  // The same if peer has not refused a probe since, as it does while it pulls a large value.
  void record_ignored_append(NodeId peer, Duration age);
  // The same for a large probe that has reached node neither directly nor through a third node that gets such probes.
  // That one is the second witness.
  void record_undelivered_probe(NodeId node, Duration age) { next_probe_ages_[node] = age; }
  // Only node itself, which may be this one, can tell that writes wait for its link or its rate limit. Its peers
  // report backlog for it, because its own reports may be late, and because a root needs two reporters.
  void record_link_backlog(NodeId node, Duration backlog);
  Duration get_link_backlog() const;
  // Discards the delays that this node measured while it did not run.
  void forget_delays();
  void run_timers();
  // cpu_loss is from Environment::get_cpu_loss. The report lacks the memory.
  HealthReport make_report(double cpu_loss, const Capacity& capacity) const;

  // Omits a multiple of the queueing delay that most peers have in common, unless that ended before the append was
  // sent. On a saturated link, retransmissions delay appends for seconds, and replacing the backups would add to the
  // load.
  Duration get_append_age(NodeId peer) const;
  // True if peer answers heartbeats promptly, but has ignored an append for so long that no detour will deliver it.
  bool ignores_appends(NodeId peer) const;
  // Returns the present round trip to the median peer.
  Duration get_round_trip() const { return round_trip_; }
  // Returns the median over the peers of their mean round trips in the last few seconds, which include jitter.
  Duration get_mean_round_trip() const { return mean_round_trip_; }
  Duration get_typical_round_trip() const { return std::max(round_trip_, mean_round_trip_); }
  // True if the last round trip to peer exceeds the median by kMinReportedDelay.
  bool is_late_peer(NodeId peer) const;
  // Returns the queueing delay to the median peer.
  Duration get_link_delay() const { return link_delay_; }
  // Returns its recent peak, which decays within seconds.
  Duration get_typical_link_delay() const { return typical_link_delay_; }
  // Returns how long a write may wait for one node before that counts as a backlog.
  Duration get_backlog_limit() const;

  void record_cluster_health(NodeId root, ClusterHealth health);
  // The highest that two roots have announced, or one if fewer than two have current levels.
  const CapacityLevels& get_levels() const { return levels_; }
  CapacityLevel get_capacity_level(NodeId node) const { return levels_.get_level(node); }
  const NodeSet& get_weak_nodes() const { return levels_.weak_nodes; }
  bool is_weak(NodeId node) const { return levels_.weak_nodes.contains(node); }
  const NodeSet& get_slow_nodes() const { return levels_.slow_nodes; }
  bool is_slow(NodeId node) const { return levels_.slow_nodes.contains(node); }
  const Capacity& get_capacity() const { return capacity_; }
  void record_own_disk_log(DiskLogState state, uint32_t unlogged_shard_count) {
    disk_logs_.record_state(config_.id, state);
    own_unlogged_shard_count_ = unlogged_shard_count;
  }
  // Of the cluster. The reports can predate those of this node's shards.
  uint32_t get_unlogged_shard_count() const {
    return std::max(capacity_.unlogged_shard_count.value, own_unlogged_shard_count_);
  }
  // Before cluster version 7 it has only this node.
  const DiskLogStates& get_disk_logs() const { return disk_logs_; }
  // Returns the nodes that have reported that they cannot store a vote, and so confirm no new entry.
  NodeSet find_nodes_with_vote_storage_failure() const;
  // Lacks the nodes whose turn to report has not come yet.
  const MemoryTable& get_memory_table() const { return memory_table_; }
  void erase_memory_rows(const NodeSet& nodes) {
    std::erase_if(memory_table_, [&](const auto& entry) { return nodes.contains(entry.first); });
  }

 private:
  struct Peer {
    Time sample_time;
    Time echo_time = sample_time;           // When this node sent the newest heartbeat that the peer has answered.
    std::array<Duration, 2> round_trips{};  // The newest is first.
    Duration min_round_trip = Duration::max();
    Duration mean_round_trip{};
    Duration next_append_age{};
    Duration append_age{};
    Duration link_backlog{};
    Time ignored_append_time = kDistantPast;
  };
  struct TimedHealth {
    ClusterHealth health;
    Time expiry;
  };

  bool is_answering(const Peer& peer) const { return now_ - peer.sample_time <= kResponseTimeout; }
  // True if the path to peer shows both signs of a saturated link: a round trip of twice the median, and an append that
  // a later heartbeat has overtaken. A node that is only late answers both in order.
  bool has_full_queue(const Peer& peer) const;
  Duration discount_queue(Duration append_age) const;
  Duration get_write_wait(NodeId node) const;
  // Returns the wait that two peers that are not weak have in common, which is probably this node's own.
  Duration get_common_write_wait() const;
  // An unanswered heartbeat counts with its age.
  Duration get_peer_round_trip(const Peer& peer) const;
  void combine_levels();

  const NodeConfig& config_;

  const Time& now_;
  std::map<NodeId, Peer> peers_;
  std::map<NodeId, Duration> next_probe_ages_;
  std::map<NodeId, Duration> probe_ages_;  // As of the last tick.
  Duration round_trip_{};
  Duration mean_round_trip_{};
  Duration own_round_trip_{};  // The lower quartile of the peers, through update_typical_delay.
  Time last_tick_time_ = now_;
  Duration link_delay_{};
  Duration typical_link_delay_{};
  Time last_queue_time_ = now_;  // When the median peer last had more than a small fraction of typical_link_delay_.
  Duration link_backlog_{};
  std::map<NodeId, Duration> next_write_waits_;
  std::map<NodeId, Duration> write_waits_;  // The longest for each node, at the last tick.

  std::map<NodeId, TimedHealth> root_healths_;
  CapacityLevels levels_;
  Capacity capacity_;
  MemoryTable memory_table_;
  DiskLogStates disk_logs_;
  uint32_t own_unlogged_shard_count_ = 0;
};

}  // namespace coblob::protocol
