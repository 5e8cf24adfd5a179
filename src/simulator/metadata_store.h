#pragma once

#include <map>

#include "base/metadata.h"
#include "simulator/context.h"

namespace coblob::simulator {

// The model of etcd. Transactions are atomic. Reads may be stale, and a swap with an unknown outcome may apply late.
class MetadataStore {
 public:
  using ReadCallback = std::function<void(std::optional<MetadataChanges>)>;
  using SwapCallback = std::function<void(std::optional<SwapResult>)>;
  using ChangeObserver = std::function<void(const MetadataItem&)>;

  // The data directory of etcd. The default is an empty one.
  struct Data {
    std::map<std::string, std::vector<MetadataItem>> histories;
    Revision revision = 1;
    NodeId last_node_id = kNoNode;
    HistoryId history_id;
    std::map<std::string, AllocationProof> allocation_proofs;
  };

  MetadataStore(Context& context, ChangeObserver observer);

  void read_changes(HostIndex host, Revision since_revision, const MetadataGuard& guard, ReadCallback callback);
  void swap_item(HostIndex host, MetadataItem item, const MetadataGuard& guard, SwapCallback callback);

  // Runs the transaction now and returns the state of its key.
  MetadataItem apply_swap(const MetadataItem& item);

  // Requests of host fail for duration from now. A zero duration ends the outage.
  void set_outage(HostIndex host, Duration duration) { hosts_[host].outage_end = context_.get_time() + duration; }
  // Reads of host return no revision above limit. nullopt removes the limit.
  void set_read_limit(HostIndex host, std::optional<Revision> limit) { hosts_[host].read_limit = limit; }
  Revision get_revision() const { return data_.revision; }
  // Forgets all transactions after revision. Later ones get revisions above next_revision. The node counter stays.
  void restore_snapshot(Revision revision, Revision next_revision);
  void set_last_node_id(NodeId node) { data_.last_node_id = node; }
  NodeIdAllocation allocate_node_id(const std::string& node_name);
  const Data& get_data() const { return data_; }
  void replace_data(Data data);

 private:
  struct HostAccess {
    TrueTime outage_end{};
    std::optional<Revision> read_limit;
  };

  SwapResult apply_guarded_swap(const MetadataItem& item, const MetadataGuard& guard);
  bool lacks_allocation_proof(const MetadataGuard& guard) const;
  bool draw_failure(HostIndex host);
  void schedule_transfer(Scheduler::Action action);
  void schedule_timeout(Scheduler::Action action);
  MetadataChanges collect_changes(Revision since_revision, const std::string& extra_key, Revision revision) const;

  Context& context_;
  ChangeObserver observer_;
  std::vector<HostAccess> hosts_;
  Data data_;
  uint32_t history_count_ = 0;
  uint32_t allocation_count_ = 0;
};

}  // namespace coblob::simulator
