#pragma once

#include <stdexcept>

#include "mirror/writer.h"
#include "platform/file_descriptor.h"
#include "protocol/node.h"

namespace coblob::daemon {

// Returns the VMClock device, or an invalid descriptor. Logs a warning if a virtual machine has no usable one.
FileDescriptor open_vm_clock();

// This process may run from a restored snapshot, so its Node may lack entries and invalidations that it acknowledged.
// That Node must get no further call except export_state.
struct PossibleRollback : std::runtime_error {
  explicit PossibleRollback(const std::string& evidence)
      : std::runtime_error(evidence + ", and the memory of this virtual machine may have been rolled back") {}
};

// Tells a Node of a clock disruption before the Node gets a later reading of the clock. So every `now` for the Node
// comes from read_clock or passes check_reading, and the operations of workers pass through this object.
// NodeType is protocol::Node or protocol::CacheNode.
template <typename NodeType>
class ClockMonitor final : public OperationService {
 public:
  ClockMonitor(mirror::MirrorWriter& mirror, std::optional<NodeType>& node) : mirror_(mirror), node_(node) {}

  Time read_clock();
  // Returns now, which is the latest reading of the clock, or throws PossibleRollback.
  Time check_reading(Time now);
  // Stops the Node. It then acknowledges nothing, so every later snapshot has its final state.
  void stop_node(Time now);

  void start_read(ReadOperation operation, Time now, ReadCallback callback, std::stop_token stop_token) override;
  void prefetch_reads(std::span<const std::string_view> keys) override { node_->prefetch_reads(keys); }
  void start_write(WriteOperation operation, Time now, WriteCallback callback) override;
  bool is_shard_available(std::string_view key) const override { return node_->is_shard_available(key); }
  void start_list(ListOperation operation, Time now, ListCallback callback, std::stop_token stop_token) override;
  HistoryId get_history_id() const override { return node_->get_history_id(); }
  SubscriptionId start_subscription(SubscribeOperation operation, Time now, SubscribeCallback callback,
                                    EventCallback event_callback) override;
  void end_subscription(SubscriptionId id) override;

 private:
  mirror::MirrorWriter& mirror_;
  std::optional<NodeType>& node_;
  Time next_warning_time_{};
  bool is_node_stopped_ = false;
};

}  // namespace coblob::daemon
