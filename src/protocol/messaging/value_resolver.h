#pragma once

#include "congestion/token_bucket.h"
#include "protocol/messaging/retained_values.h"
#include "protocol/messaging/router.h"
#include "protocol/messaging/source_selector.h"

namespace coblob::protocol {

// Obtains the bytes of the large values that messages name.
class ValueResolver {
 public:
  using Callback = std::function<void(const Value&)>;

  struct Sources {
    NodeId first = kNoNode;
    NodeId fallback = kNoNode;  // Is expected to have the whole value.
    NodeSet holders;            // Further nodes that may have or receive the value.
  };

  struct Request {
    ValueId id;
    Callback callback;  // Empty once the pull has ended.
    Value value;
  };
  // A pull is cancelled at the first tick at which it has no handle. After the pull, a handle keeps the received bytes.
  using PullHandle = std::shared_ptr<const Request>;

  ValueResolver(Context& context, Router& router) : context_(context), router_(router) {}

  // Sets payload.value if this node has the bytes. Returns false if they must be pulled.
  bool resolve_payload(Payload& payload);

  // Call it just before pull_payload. See Environment::make_room.
  Status make_room(const Payload& payload);
  // Starts or joins the pull of payload. The callback runs later, and gets null if no source can continue the pull.
  [[nodiscard]] PullHandle pull_payload(const Payload& payload, Sources sources, Callback callback);
  bool has_pull(ValueId id) const { return pulls_.contains(id); }
  // Frees the memory of a pull without a handle before the next tick.
  void cancel_unused_pull(ValueId id);

  // Resolves the payloads of items, which are part of message. If one is missing, returns false, pulls it from sender
  // or a member of the shard, and then delivers the message again. The pull lasts while the message is repeated.
  // With waits_for_memory, only a repetition that finds the memory for the value starts the pull.
  template <typename MessageType, typename Item>
  bool resolve_or_redeliver(NodeId sender, const MessageType& message, std::vector<Item>& items,
                            bool waits_for_memory = false) {
    for (Item& item : items) {
      if (resolve_payload(item.payload)) continue;
      if (waits_for_memory && make_room(item.payload) != Status::kOk) return false;
      const auto redeliver = [this, sender, message] { router_.post_message(sender, message); };
      const NodeSet members(context_.map.get_record(message.shard).get_nodes());
      retain_pull(pull_payload(item.payload, {sender, sender, members}, nullptr), kValueRetention, redeliver);
      return false;
    }
    return true;
  }

  void forward_pull(ForwardedPull request);
  void handle_query(NodeId sender, const SourceQuery& query);
  void handle_offer(NodeId sender, const SourceOffer& offer);

  // Keeps value for duration, unless newer ones need its memory.
  void retain_value(const Value& value, Duration duration) {
    retained_values_.add_value(value, context_.now + duration);
  }
  // Call it once a replica has taken value, which must then be freed when its key is overwritten.
  void end_retention(const Value& value) { retained_values_.release_value(value); }
  // Continues the pull of handle for at most duration, and then retains its value for as long. handle_value runs if
  // the value arrives, and is destroyed when the pull ends.
  void retain_pull(const PullHandle& handle, Duration duration, std::function<void()> handle_value);

  void run_timers();

 private:
  struct Pull {
    Payload payload;
    SourceSelector selector{payload.id, payload.size};
    std::vector<std::weak_ptr<Request>> requests;
    NodeId fallback_source = kNoNode;  // Of the newest request, which is the least likely to name a failed node.
    NodeSet fallback_sources;          // Of all requests.
    NodeId peer = kNoNode;             // The source or its forwarder.
    bool is_active = false;            // Otherwise it has failed, and only keeps its bytes.
  };

  // When all pulls of a node are slow, its own link is the cause, and each change of a source costs a connection.
  static constexpr uint64_t kSearchesPerSecond = 32;

  uint64_t get_received_size(const Pull& pull);
  void start_transfer(Pull& pull, NodeId source);
  void handle_failure(Pull& pull);
  void check_pull(Pull& pull);
  // Returns false if there is no holder to ask.
  bool search_source(Pull& pull);
  void finish_pull(Pull& pull, const Value& value);

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("value_resolver");
  Router& router_;
  std::map<ValueId, Pull> pulls_;
  std::multimap<ValueId, Time> offer_expiries_;  // An offer counts as an upload until its pull can have started.
  congestion::TokenBucket search_budget_{kSearchesPerSecond, kResponseTimeout};
  std::multimap<Time, PullHandle> retained_handles_;
  RetainedValues retained_values_{context_.config.staging_bytes};
};

}  // namespace coblob::protocol
