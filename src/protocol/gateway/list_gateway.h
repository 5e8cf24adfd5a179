#pragma once

#include <set>

#include "base/byte_budget.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Collects one page of keys from the owners of all shards.
class ListGateway {
 public:
  ListGateway(Context& context, Router& router) : context_(context), router_(router) {}

  void start_list(ListOperation operation, OperationService::ListCallback callback, std::stop_token stop_token);
  void handle_reply(ListReply reply);
  void start_waiting_lists() { budget_.grant_waiting_reservations(); }
  void run_timers();
  void abort_lists();

 private:
  struct PendingList {
    ListOperation operation;
    OperationService::ListCallback callback;
    std::stop_token stop_token;
    Time deadline;
    ByteBudget::Handle reservation;
    Time retry_time = kDistantFuture;
    uint32_t retry_count = 0;
    bool has_refusal = false;
    // A sync fails for it only at the end, because the maintenance of datasets needs the disks that exist.
    NodeId node_without_persistence = kNoNode;
    std::set<ShardId> awaited_shards;
    std::vector<ListedKey> keys;
    std::optional<std::string> last_complete_key;  // A shard has keys after this one that it did not return.
  };

  uint32_t get_shard_limit(const ListOperation& operation) const;
  // True if operation is a sync, and this node knows of a loss that was accepted after its history ID.
  bool has_history_changed(const ListOperation& operation) const;
  void ask_all_shards(uint64_t id);
  void send_requests(uint64_t id, PendingList& list);
  void finish_list(uint64_t id, Status status, NodeId limiting_node = kNoNode);

  Context& context_;
  Router& router_;
  ByteBudget budget_{context_.config.staging_bytes};
  std::map<uint64_t, PendingList> lists_;
};

}  // namespace coblob::protocol
