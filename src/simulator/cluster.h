#pragma once

#include "protocol/format/records.h"
#include "simulator/checker.h"
#include "simulator/daemon.h"
#include "simulator/metadata_store.h"
#include "simulator/network.h"

namespace coblob::simulator {

enum class CrashKind : uint8_t {
  kProcess,  // The host refuses connections afterwards.
  kHost,     // The host is silent until its next start.
};

// The current record of a shard in etcd.
struct ShardAssignment {
  protocol::ShardUpdate update;
  std::vector<NodeId> members;  // The owner is first. Empty until the cluster is created.
  TrueTime ownership_start{};
  TrueTime membership_start{};

  Epoch get_epoch() const { return update.record.epoch; }
};

// The name and the address of the daemons on host.
std::string get_host_name(HostIndex host);
HostIndex parse_host_name(const std::string& name);

// The hosts of one simulation, with their daemons, their saved files, the network and etcd.
class Cluster {
 public:
  // Returns true to keep frame off the network.
  using FrameInterceptor = std::function<bool(NodeId sender, NodeId receiver, const std::string& frame)>;

  // No daemon runs until start_daemon.
  Cluster(SimulationConfig config, TraceSink trace_sink);

  // host has no running daemon. The new one loads the host's saved file.
  // With name_host it takes the name of that host, as from a copied config.
  Daemon& start_daemon(HostIndex host, std::optional<HostIndex> name_host = std::nullopt);
  void crash_daemon(Daemon& daemon, CrashKind kind);
  // The daemon exits when its drain ends, and saves the replicas that the cluster still needs.
  void drain_daemon(Daemon& daemon);

  bool has_saved_file(HostIndex host) const { return !hosts_[host].saved_file.incarnations.empty(); }
  // True if host has a saved file, or etcd says so.
  bool is_awaited(HostIndex host) const {
    return has_saved_file(host) || hosts_[host].recorded_state == protocol::NodeState::kStoppedWithSavedState;
  }
  const protocol::SavedState& get_saved_file(HostIndex host) const { return hosts_[host].saved_file; }
  void set_saved_file(HostIndex host, protocol::SavedState state) { hosts_[host].saved_file = std::move(state); }
  void delete_saved_file(HostIndex host) { set_saved_file(host, {}); }
  // Replaces the saved file by a random one among all that host has written, if any.
  void restore_old_saved_file(HostIndex host);

  // True if etcd says that a daemon runs on host, but none does.
  bool has_unreported_exit(HostIndex host) {
    return hosts_[host].recorded_state < protocol::NodeState::kStopped && find_running_daemon(host) == nullptr;
  }

  // Daemons stay accessible after they end.
  // False for the unused IDs that a rebuild of etcd gives to a lost shard.
  bool has_daemon(NodeId node) const { return node <= daemons_.size(); }
  Daemon& get_daemon(NodeId node) { return *daemons_.at(node - 1); }
  // Returns null if host has never had a daemon.
  Daemon* find_latest_daemon(HostIndex host);
  // Returns null if host has no running daemon.
  Daemon* find_running_daemon(HostIndex host);
  // Returns null if host has no running foreign daemon. The other accessors ignore those.
  Daemon* find_foreign_daemon(HostIndex host);
  std::vector<Daemon*> get_running_daemons();
  const ShardAssignment& get_assignment(ShardId shard) const { return assignments_[shard]; }
  TrueTime get_last_record_change() const { return last_record_change_; }
  // Replaces the record of shard in etcd, and tells only its owner.
  void store_record(ShardId shard, const protocol::ShardRecord& record);
  // True if daemon knows the current shard records, they name only running members, and it reports none of the shards
  // as under-replicated.
  bool reports_full_replication(Daemon& daemon);

  void set_frame_interceptor(FrameInterceptor interceptor) { interceptor_ = std::move(interceptor); }

  // Called by Daemon.
  void route_frame(Daemon& sender, NodeId receiver, std::string frame, bool is_urgent);
  void update_saved_file(Daemon& daemon);
  bool is_refusing(const Daemon& daemon) const { return !daemon.is_running() && !hosts_[daemon.get_host()].is_silent; }

  Context context;
  Network network;
  MetadataStore metadata;
  Checker checker;
  // Set while an operator's mistake can make daemons exit with an error and etcd hold wrong records.
  bool are_failures_expected = false;
  // Set while etcd is empty or restored from a snapshot. A daemon that starts then is foreign: its ID may be in use, it
  // has no workers, and it must not affect the others.
  bool has_wrong_metadata = false;
  bool is_loss_impossible = false;  // No operation may answer data_lost.

 private:
  struct Host {
    HostClock clock;
    NodeId latest_node = kNoNode;
    Daemon* foreign_daemon = nullptr;
    bool is_silent = false;
    protocol::NodeState recorded_state = protocol::NodeState::kStopped;
    protocol::SavedState saved_file;
    std::vector<protocol::SavedState> old_saved_files;
  };

  // Returns the daemon with the ID receiver at the address that sender knows for it, or null.
  Daemon* find_destination(const Daemon& sender, NodeId receiver);
  bool exchange_greetings(Daemon& sender, Daemon& destination);
  void send_refusal(const Daemon& ended_daemon, Daemon& sender);
  void observe_metadata(const MetadataItem& item);

  std::vector<Host> hosts_;
  std::vector<ShardAssignment> assignments_;
  std::map<NodeId, std::string> recorded_names_;
  TrueTime last_record_change_{};
  FrameInterceptor interceptor_;
  std::vector<std::unique_ptr<Daemon>> daemons_;
  std::vector<std::unique_ptr<Daemon>> foreign_daemons_;
};

}  // namespace coblob::simulator
