#pragma once

#include "base/byte_budget.h"
#include "protocol/children/child_directory.h"
#include "protocol/coherence/sharer.h"

namespace coblob::protocol {

// Runs the operations of the workers of children as this node's own.
//
// Those workers may have seen, through another parent, a version whose invalidation has not reached this node yet. So a
// child gets only versions that an owner has named after the start of its service.
class ChildOperations {
 public:
  ChildOperations(Context& context, ChildStreams& streams, ChildDirectory& directory, ChildValues& values,
                  ValueAllocator& allocator, Sharer& sharer, OperationService& node)
      : context_(context),
        streams_(streams),
        directory_(directory),
        values_(values),
        allocator_(allocator),
        sharer_(sharer),
        node_(node),
        request_budget_(std::max(context.config.staging_bytes, kMinRequestBudgetBytes)) {}

  void start_service(ChildIndex child);
  // Ends the reads, listings and subscriptions of child. Its writes continue.
  void end_service(ChildIndex child);
  // Sends a gap to each subscription that has lost events to a congestion which has ended.
  void send_gaps();
  bool has_pending_writes() const { return pending_write_count_ != 0; }

  // These require a child in service, and return false for a malformed item.
  bool handle_item(ChildIndex child, ChildRead& read);
  bool handle_item(ChildIndex child, UploadChunk& chunk);
  bool handle_item(ChildIndex child, ChildWrite& write);
  bool handle_item(ChildIndex child, ChildList& list);
  bool handle_item(ChildIndex child, ChildSubscription& subscription);
  bool handle_item(ChildIndex child, ChildSubscriptionEnd& end);
  bool handle_item(ChildIndex child, CopyDropRequest& request);
  bool handle_item(ChildIndex child, ChildPreloadReply& reply);

  ChildSet find_subscribers(std::string_view key) const;
  // Returns the subscribers for which invalidation may create a copy.
  ChildSet find_push_targets(const Invalidation& invalidation) const;
  void handle_registration_reply(NodeId owner, const PrefixRegistrationReply& reply);

 private:
  static constexpr uint64_t kMinRequestBudgetBytes = 8 << 20;

  struct Subscription {
    std::string prefix;
    SubscriptionId id = 0;
    bool has_omitted_events = false;
  };
  struct Upload {
    MutableValue value;  // Null if it was refused.
    Status status = Status::kOk;
    uint32_t size = 0;
    uint32_t received_size = 0;
  };
  struct Service {
    uint64_t start_id = 0;  // Comparable with the IDs of fetches and registrations.
    std::stop_source stop_source;
    std::map<uint64_t, Subscription> subscriptions;
    absl::btree_map<NodeId, uint64_t> min_rounds;  // By owner: the rounds that started after the service.
    std::optional<Upload> upload;
    // For requests that need not wait, once request_budget_ is exhausted. They use only its quarter for small sizes.
    ByteBudget reserve_budget{1 << 20};
    bool has_omitted_events = false;
  };

  void send_reply(StreamId stream, NodeId limiting_node, const ParentItem& reply);
  void forward_event(ChildIndex child, uint64_t id, const ChangeEvent& event);
  Status check_write_budget() const;
  // Returns null if the request must be refused. A request that may wait gets nothing of the child's own reserve.
  ByteBudget::Handle reserve_request(ChildIndex child, uint64_t variable_bytes, bool may_wait);

  Context& context_;
  ChildStreams& streams_;
  ChildDirectory& directory_;
  ChildValues& values_;
  ValueAllocator& allocator_;
  Sharer& sharer_;
  OperationService& node_;
  ByteBudget request_budget_;  // For the unfinished requests of all children, without their values.
  std::map<ChildIndex, Service> services_;
  size_t pending_write_count_ = 0;
  uint64_t pending_write_bytes_ = 0;
};

}  // namespace coblob::protocol
