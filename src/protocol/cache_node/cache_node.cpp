#include "protocol/cache_node/cache_node.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include "protocol/cache_node/parent_selector.h"
#include "protocol/cache_node/read_forwarder.h"
#include "protocol/cache_node/subscription_forwarder.h"
#include "protocol/cache_node/write_forwarder.h"

namespace coblob::protocol {
namespace {

constexpr Duration kCacheNodeTickInterval = kResponseTimeout / 8;
// A child looks for another parent once it has had no lease for this long.
constexpr Duration kMaxUnleasedDuration = 2 * kResponseTimeout;
// The same from its admission. It doubles with each parent that gives no lease, because the child may be the cause.
constexpr Duration kFirstLeaseTimeout = 1s;
constexpr uint32_t kMaxTimeoutDoublings = 4;
constexpr size_t kMaxNodeNameCount = 4096;

}  // namespace

class CacheNode::Components {
 public:
  Components(NodeConfig config, CacheEnvironment& environment, CacheStore& cache, ValueAllocator& value_allocator,
             Time now)
      : context{std::move(config), environment, now}, allocator(value_allocator), copies(context, cache, link, pulls) {}

  bool is_running() const { return !stop_time && failure_reason.empty(); }
  template <typename Item>
  void dispatch_item(StreamId stream, Item& item);
  void close_stream(StreamId stream, const std::string& cause, bool is_rejection);
  // Ends all that comes from the current parent, but the replies to writes.
  void leave_parent();
  Time advance();
  std::string find_wait_reason() const;

  CacheContext context;
  ValueAllocator& allocator;
  ParentLink link{context};
  ParentSelector selector{context, link};
  ValuePulls pulls{context};
  CopyTable copies;
  ReadForwarder reads{context, link, copies, pulls};
  WriteForwarder writes{context, link};
  SubscriptionForwarder subscriptions{context, link};
  std::string parent_name;
  ShardFaultNotice shard_faults;
  std::optional<Time> stop_time;
  std::string failure_reason;

 private:
  void handle_admission(StreamId stream, const AdmissionReply& reply);
  bool needs_parent() const;
  void run_timers();

  Time next_tick_time_ = kDistantPast;
  Time search_time_ = kDistantPast;  // Unless a lease arrives.
  uint32_t unleased_parent_count_ = 0;
};

template <typename Item>
void CacheNode::Components::dispatch_item(StreamId stream, Item& item) {
  if constexpr (std::is_same_v<Item, AdmissionReply>) {
    if (selector.has_attempt(stream)) handle_admission(stream, item);
  } else if constexpr (std::is_same_v<Item, ChildWriteReply>) {
    writes.handle_reply(stream, item);
  } else if constexpr (std::is_same_v<Item, LimitingNodeName>) {
    if (context.node_names.size() >= kMaxNodeNameCount) context.node_names.clear();
    context.node_names[item.node] = std::move(item.name);
  } else if (stream != link.get_parent_stream()) {
    return;
  } else if constexpr (std::is_same_v<Item, ServiceStart>) {
    link.record_service_start();
  } else if constexpr (std::is_same_v<Item, Dismissal>) {
    link.record_dismissal();
  } else if constexpr (std::is_same_v<Item, ParentCapacity>) {
    link.record_capacity(item);
  } else if constexpr (std::is_same_v<Item, HistoryNotice>) {
    context.history_id = item.history_id;
  } else if constexpr (std::is_same_v<Item, ShardFaultNotice>) {
    shard_faults = item;
  } else if constexpr (requires { reads.handle_item(item); }) {
    reads.handle_item(item);
  } else if constexpr (requires { subscriptions.handle_item(item); }) {
    subscriptions.handle_item(item);
  } else {
    copies.handle_item(item);
  }
}

void CacheNode::Components::handle_admission(StreamId stream, const AdmissionReply& reply) {
  if (!selector.handle_reply(stream, reply)) return;
  leave_parent();
  link.set_parent(stream, reply.stream_version);
  context.cluster_id = reply.cluster_id;
  // Such a parent announces no accepted loss, after which the owners would refuse the earlier ID.
  if (reply.stream_version < HistoryNotice::kFirstVersion) context.history_id = 0;
  context.environment.set_parent(reply.parent, link.get_address(stream));
  ++context.counters.parent_changes;
  parent_name = absl::CHexEscape(reply.name);
  shard_faults = {};
  search_time_ = context.now + kFirstLeaseTimeout * (1 << std::min(unleased_parent_count_++, kMaxTimeoutDoublings));
  context.environment.write_log(LogLevel::kInfo,
                                absl::StrCat("the parent is now node ", parent_name, " at ", link.get_address(stream)));
}

void CacheNode::Components::leave_parent() {
  copies.start_withdrawal();
  reads.restart_requests();
  subscriptions.restart_subscriptions();
  pulls.cancel_pulls();
  link.release_parent();
}

// The leases of a closed stream stay valid, because its parent awaits their end.
void CacheNode::Components::close_stream(StreamId stream, const std::string& cause, bool is_rejection) {
  if (selector.has_attempt(stream)) return selector.handle_failure(stream, cause, is_rejection);
  if (stream == link.get_parent_stream()) {
    context.environment.write_log(link.is_dismissed() ? LogLevel::kInfo : LogLevel::kWarning,
                                  absl::StrCat("lost the connection to the parent ", parent_name, ": ", cause));
    subscriptions.restart_subscriptions();
  }
  link.close_stream(stream);
  writes.handle_closed_stream(stream);
}

bool CacheNode::Components::needs_parent() const {
  return link.get_parent_stream() == ParentLink::kNoStream || link.is_dismissed() || context.now >= search_time_;
}

void CacheNode::Components::run_timers() {
  reads.run_timers();
  writes.run_timers();
  subscriptions.run_timers();
  for (const StreamId stream : link.find_silent_streams()) close_stream(stream, "it does not answer", false);
}

Time CacheNode::Components::advance() {
  if (const Time deadline = copies.get_latest_deadline(); deadline > context.now) {
    search_time_ = deadline + kMaxUnleasedDuration;
    unleased_parent_count_ = 0;
  }
  const bool has_more_work = copies.advance();
  if (link.is_serving() && !copies.is_withdrawing()) {
    reads.send_requests();
    subscriptions.send_requests();
  }
  writes.send_writes();
  if (context.now >= next_tick_time_) {
    next_tick_time_ = context.now + kCacheNodeTickInterval;
    run_timers();
  }
  pulls.advance_pulls();
  for (const StreamId stream : link.find_released_streams()) {
    if (!writes.awaits_reply(stream)) link.close_stream(stream);
  }
  if (context.cluster_id == 0 && selector.is_rejected())
    failure_reason = "every address of cache.seed_addresses rejects this node: " + selector.describe_failures();
  Time next_time = has_more_work ? context.now : next_tick_time_;
  if (is_running() && (needs_parent() || link.is_weak())) {
    next_time = std::min(next_time, selector.continue_search(/*has_service=*/!needs_parent()));
  } else {
    selector.end_search();
  }
  link.send_batches();
  return next_time;
}

std::string CacheNode::Components::find_wait_reason() const {
  if (link.get_parent_stream() == ParentLink::kNoStream) {
    const std::string failures = selector.describe_failures();
    return "this cache-only node has no parent" + (failures.empty() ? "" : ": " + failures);
  }
  return copies.get_latest_deadline() > context.now
             ? ""
             : "this cache-only node has no lease from its parent " + parent_name;
}

CacheNode::CacheNode(NodeConfig config, CacheEnvironment& environment, CacheStore& cache, ValueAllocator& allocator,
                     Time now)
    : components_(std::make_unique<Components>(std::move(config), environment, cache, allocator, now)) {}

CacheNode::~CacheNode() = default;

Time CacheNode::advance(Time now) {
  components_->context.now = now;
  return components_->advance();
}

bool CacheNode::receive_frame(StreamId stream, ByteSpan bytes, Time now) {
  Components& components = *components_;
  components.context.now = now;
  std::optional<ParentFrame> frame = decode_object<ParentFrame>(bytes, components.allocator, kDefaultEncodingVersion,
                                                                components.context.config.max_cluster_version);
  if (!frame) return false;
  for (ParentItem& item : frame->items) std::visit([&](auto& body) { components.dispatch_item(stream, body); }, item);
  components.link.record_frame(stream, *frame);
  return true;
}

void CacheNode::report_stream_closed(StreamId stream, const std::string& cause, bool is_rejection, Time now) {
  components_->context.now = now;
  if (components_->link.has_stream(stream)) components_->close_stream(stream, cause, is_rejection);
}

// A parent converts its deadlines with readings of this clock from before the disruption.
void CacheNode::report_clock_disruption(Time now) {
  components_->context.now = now;
  components_->selector.end_search();
  components_->leave_parent();
}

void CacheNode::start_read(ReadOperation operation, Time now, ReadCallback callback, std::stop_token stop_token) {
  components_->context.now = now;
  if (!is_valid_key(operation.key)) return callback({Status::kInvalidArgument});
  if (!components_->is_running()) return callback({Status::kUnavailable});
  components_->reads.start_read(std::move(operation), std::move(callback), std::move(stop_token));
}

void CacheNode::start_write(WriteOperation operation, Time now, WriteCallback callback) {
  components_->context.now = now;
  if (!is_valid_write(operation)) return callback({Status::kInvalidArgument});
  if (!components_->is_running()) return callback({Status::kUnavailable});
  components_->writes.start_write(std::move(operation), std::move(callback));
}

void CacheNode::start_list(ListOperation operation, Time now, ListCallback callback, std::stop_token stop_token) {
  components_->context.now = now;
  if (!is_valid_list(operation)) return callback({{Status::kInvalidArgument}});
  if (!components_->is_running()) return callback({{Status::kUnavailable}});
  // Each attempt needs the same ID, also at another parent.
  if (operation.history_id.value == 0) operation.history_id.value = get_history_id();
  components_->reads.start_list(std::move(operation), std::move(callback), std::move(stop_token));
}

HistoryId CacheNode::get_history_id() const { return components_->context.history_id; }

SubscriptionId CacheNode::start_subscription(SubscribeOperation operation, Time now, SubscribeCallback callback,
                                             EventCallback event_callback) {
  components_->context.now = now;
  if (!is_valid_key(operation.prefix) || !components_->is_running()) {
    callback(components_->is_running() ? Status::kInvalidArgument : Status::kUnavailable);
    return 0;
  }
  return components_->subscriptions.start_subscription(std::move(operation), std::move(callback),
                                                       std::move(event_callback));
}

void CacheNode::end_subscription(SubscriptionId id) { components_->subscriptions.end_subscription(id); }

void CacheNode::stop(Time now) {
  Components& components = *components_;
  components.context.now = now;
  if (components.stop_time) return;
  components.stop_time = now;
  components.selector.end_search();
  components.leave_parent();
  components.reads.abort_requests();
  components.writes.abort_writes();
  components.subscriptions.abort_subscriptions();
}

bool CacheNode::is_reply_due() const {
  return components_->reads.get_pending_count() + components_->writes.get_pending_count() != 0;
}

NodePhase CacheNode::get_phase() const {
  const Components& components = *components_;
  if (!components.failure_reason.empty()) return NodePhase::kFailed;
  if (!components.stop_time) return components.context.cluster_id != 0 ? NodePhase::kServing : NodePhase::kStarting;
  const bool is_late = components.context.now >= *components.stop_time + kMaxRetryTimeout;
  return is_late || !components.link.has_streams() ? NodePhase::kStopped : NodePhase::kDraining;
}

const std::string& CacheNode::get_failure_reason() const { return components_->failure_reason; }

std::string CacheNode::describe_failure(Status status) const {
  if (status == Status::kOutcomeUnknown) {
    return "the parent of this cache-only node failed, or did not acknowledge the write before the timeout; it may or "
           "may not take effect";
  }
  return status == Status::kUnavailable || status == Status::kTimeout ? components_->find_wait_reason() : "";
}

uint64_t CacheNode::get_cluster_id() const { return components_->context.cluster_id; }

std::string CacheNode::get_node_name(NodeId node) const {
  const auto name = components_->context.node_names.find(node);
  return name != components_->context.node_names.end() ? name->second : absl::StrCat("#", node);
}

NodeStatus CacheNode::get_status(Time now) {
  Components& components = *components_;
  components.context.now = now;
  NodeStatus status{.phase = get_phase(), .cluster_id = get_cluster_id(), .history_id = get_history_id()};
  status.leased_shard_count = components.copies.count_leased_shards();
  status.pending_operation_count = components.reads.get_pending_count() + components.writes.get_pending_count();
  status.lost_shard_count = components.shard_faults.lost_count;
  status.read_only_shard_count = components.shard_faults.read_only_count;
  status.unlogged_shard_count = components.shard_faults.unlogged_count;
  status.read_waits = components.reads.get_waits();
  status.counters = components.context.counters;
  status.subscriptions = components.subscriptions.get_status();
  status.wait_reason = components.find_wait_reason();
  if (const StreamId stream = components.link.get_parent_stream(); stream != ParentLink::kNoStream)
    status.parent = {components.parent_name, components.link.get_address(stream)};
  return status;
}

}  // namespace coblob::protocol
