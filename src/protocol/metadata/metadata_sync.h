#pragma once

#include "protocol/metadata/entry_proposer.h"
#include "protocol/metadata/etcd_log_reader.h"
#include "protocol/metadata/peer_log_sync.h"

namespace coblob::protocol {

// Returns why this node cannot be part of cluster, or an empty string.
std::string find_settings_mismatch(const ClusterRecord& cluster, const ClusterSettings& own_settings);

std::string describe_newer_daemon(const NodeRecord& node);

std::string describe_declaration(const std::string& node_name);

// Keeps Context::log current from etcd and from peers, appends to it, and copies its effective records to the
// ClusterMap. A starting node loads its saved log with RecordLog::adopt_image before the first call of run_timers.
class MetadataSync {
 public:
  MetadataSync(Context& context, Router& router);

  void run_timers();
  // Returns when run_timers has urgent work, which may be before the next tick.
  Time get_next_timer_time() const;

  // Also works before the node has joined, and on an etcd without a log. It waits for EtcdLogReader::has_adopted_log.
  void propose_entry(Proposal proposal, ProposalCallback callback = {}) {
    proposer_.propose_entry(std::move(proposal), std::move(callback));
  }

  // Until this call, no record reaches the map. Afterwards each does as it takes effect.
  void start_applying_records();
  void stop_applying_records() { is_applying_records_ = false; }

  // Requests the entries that peer has and this node lacks.
  void record_peer_positions(NodeId peer, const RecordPositions& positions) {
    peers_.record_peer_positions(peer, positions);
  }
  // True if an entry has taken effect for peer that contradicts one of this node. Its messages must be dropped.
  bool is_contradicting_peer(NodeId peer) const { return peers_.is_contradicting_peer(peer); }

  // Returns what is wrong with the records in etcd, or an empty string.
  std::string describe_problem() const;

  EtcdLogReader& get_reader() { return reader_; }
  const EtcdLogReader& get_reader() const { return reader_; }
  PeerLogSync& get_peers() { return peers_; }
  EntryProposer& get_proposer() { return proposer_; }

 private:
  void apply_changed_records();
  // unreadable is null if the record is readable.
  void record_readability(const std::string& key, const UnreadableRecord* unreadable);
  void check_own_membership();

  Context& context_;
  EtcdLogReader reader_;
  PeerLogSync peers_;
  EntryProposer proposer_;
  bool is_applying_records_ = false;
  std::map<std::string, std::string> unreadable_causes_;  // By key.
};

}  // namespace coblob::protocol
