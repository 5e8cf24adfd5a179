#include "worker_server/requests.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <random>

#include "ipc/memory_file.h"
#include "platform/clock.h"
#include "worker_server/file_replies.h"

namespace coblob::worker_server {
namespace {

// A page of longer keys ends before its limit.
constexpr uint64_t kPageBytesPerKey = 192;

ipc::Reply describe_limiting_node(const Channel& channel, ipc::Reply reply, NodeId limiting_node,
                                  bool is_limited_by_disks = false) {
  const auto& describe_failure = channel.get_context().options.describe_failure;
  if (limiting_node != kNoNode && describe_failure) reply.payload = describe_failure(reply.status, limiting_node);
  if (limiting_node == kNoNode) channel.describe_local_failure(reply);
  if (is_limited_by_disks) {
    reply.payload = std::string(
        "the disks of all members of a shard are full, failing or slower than the writes; `coblob status` on those "
        "nodes has the cause");
  }
  return reply;
}

template <typename OperationOutcome>
ipc::Reply make_reply(const Channel& channel, uint64_t id, const OperationOutcome& outcome) {
  return describe_limiting_node(channel, {id, outcome.status, outcome.version}, outcome.limiting_node);
}

void send_value(Channel& channel, ipc::Reply reply, const ReadOutcome& outcome, std::optional<uint32_t> pin_index) {
  Context& context = channel.get_context();
  const Value& value = outcome.value;
  if (channel.has_failed()) return;
  if (pin_index && context.mirror.pin_value(channel.get_worker().mirror_id, *pin_index, value)) {
    reply.payload = ipc::PinnedPayload{};
    channel.send_reply(reply);
  } else if (value->size() <= ipc::kMaxInlineValueSize) {
    if (!channel.reserve_inline_value(value->size())) return send_memory_refusal(channel, reply.id);
    reply.payload = value;
    channel.send_reply(reply);
  } else {
    send_file_reply(channel, std::move(reply), outcome);
  }
}

void start_body(Channel& channel, uint64_t id, ipc::ReadRequest& request, Time now, Version polled_version = 0) {
  ++channel.get_context().counters.read_requests;
  auto complete = [id, polled_version, is_prefetch = request.is_prefetch,
                   bypasses_cache = request.operation.bypasses_cache,
                   pin_index = request.pin_index](Channel& channel, const ReadOutcome& outcome) {
    if (!channel.remove_waiting_read(id)) return;
    const bool has_version = outcome.status == Status::kOk || outcome.status == Status::kNotFound;
    if (has_version && outcome.version < polled_version) return send_memory_refusal(channel, id);
    ipc::Reply reply = make_reply(channel, id, outcome);
    if (is_prefetch) return channel.send_reply(reply);
    if (outcome.status == Status::kOk) {
      // The pins of a scan would displace cached copies.
      const bool may_pin = !bypasses_cache || channel.get_context().mirror.has_unused_memory();
      send_value(channel, std::move(reply), outcome, may_pin ? pin_index : std::nullopt);
    } else {
      channel.send_reply(reply);
    }
    channel.send_output_if_idle();  // A read blocks its worker.
  };
  std::stop_token stop_token = channel.add_waiting_read(id, request.operation.key.size());
  channel.get_context().service.start_read(std::move(request.operation), now, bind_to_channel(channel, complete),
                                           std::move(stop_token));
}

void start_body(Channel& channel, uint64_t /*id*/, const ipc::CancelRequest& request, Time /*now*/) {
  channel.cancel_read(request.request_id);
}

struct WriteReceipt {
  uint64_t request_id;
  Time receive_time;
  std::shared_ptr<const void> reservation;
  std::shared_ptr<const ipc::WriteRequest> staged_request;  // Without its value, which the staging file keeps.
};

Duration get_max_wait(const WriteOperation& operation) { return operation.timeout - operation.timeout / 4; }

void start_staged_write(Channel& channel, const WriteReceipt& receipt);

// Returns false if the write has waited too long.
bool restart_staged_write(Channel& channel, const WriteReceipt& receipt, Duration delay) {
  Context& context = channel.get_context();
  const Duration max_delay = receipt.receive_time + get_max_wait(receipt.staged_request->operation) - read_clock();
  if (max_delay <= Duration::zero() || context.is_shutting_down) return false;
  const auto timer = std::make_shared<asio::steady_timer>(context.io_context, std::min(delay, max_delay / 2));
  timer->async_wait(bind_to_channel(channel, [timer, receipt](Channel& channel, std::error_code /*error*/) {
    start_staged_write(channel, receipt);
  }));
  return true;
}

// Long enough for the retry of another node's write, and random, so that two nodes do not restart together.
Duration draw_restart_delay() {
  std::random_device random;
  return Duration(std::uniform_int_distribution<Duration::rep>(0, 2 * kResponseTimeout.count())(random));
}

void submit_write(Channel& channel, const WriteReceipt& receipt, WriteOperation operation, Time now) {
  operation.timeout = std::max(operation.timeout - (now - receipt.receive_time), Duration::zero());
  const int delete_count = operation.value ? 0 : 1;
  channel.add_pending_deletes(delete_count);
  const auto key_size = static_cast<uint16_t>(operation.key.size());
  channel.add_pending_writes(1, key_size);
  const bool is_dataset_update = operation.condition == WriteCondition::kDatasetUpdate;
  auto complete = [receipt, delete_count, key_size, is_dataset_update](Channel& channel, WriteOutcome outcome) {
    channel.add_pending_deletes(-delete_count);
    channel.add_pending_writes(-1, key_size);
    // The write has had no effect, and has released its value for one that waits.
    if ((outcome.status == Status::kResourceExhausted || outcome.status == Status::kUnavailable) &&
        receipt.staged_request && channel.get_context().mirror.has_memory_shortage() &&
        restart_staged_write(channel, receipt, draw_restart_delay())) {
      return;
    }
    if (is_dataset_update && outcome.status == Status::kOk) outcome.version = outcome.generation;
    channel.send_reply(describe_limiting_node(channel, {receipt.request_id, outcome.status, outcome.version},
                                              outcome.limiting_node, outcome.is_limited_by_disks));
    const auto& record_latency = channel.get_context().options.record_write_latency;
    if (record_latency) record_latency(outcome.status, read_clock() - receipt.receive_time);
  };
  channel.get_context().service.start_write(std::move(operation), now, bind_to_channel(channel, complete));
}

Outcome verify_staged_copy(int staging_file, const ipc::StagedValue& staged, std::error_code error) {
  uint64_t token = 0;
  const std::span<std::byte> token_bytes = std::as_writable_bytes(std::span(&token, 1));
  // Orders the loads of the value before the load of the token; pairs with StagingExtent::revoke_token.
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!error) error = ipc::read_file_range(staging_file, staged.offset - sizeof(token), token_bytes);
  if (error) return {Status::kOutOfMemory, "the daemon cannot copy the staged value: " + error.message()};
  if (token != staged.token) return {Status::kUnavailable, "the worker revoked the staged value before it was copied"};
  return {};
}

CopyPool::Copy create_copy_from_worker(Channel& channel, const WriteReceipt& receipt) {
  ipc::WriteRequest request = *receipt.staged_request;
  const ipc::StagedValue staged = *request.staged_value;
  const std::shared_ptr<FileDescriptor> file = channel.get_worker().staging_file;
  const MutableValue value = channel.get_context().mirror.allocate_value(staged.size);
  request.operation.value = value;
  auto copy_range = [file, staged, value, lock = std::make_shared<AddressLock>(value)](size_t offset, size_t size) {
    return ipc::read_file_range(file->get(), staged.offset + offset, {value->data() + offset, size});
  };
  auto complete = [receipt, staged, operation = std::move(request.operation)](Channel& channel,
                                                                              std::error_code error) mutable {
    const Outcome outcome = verify_staged_copy(channel.get_worker().staging_file->get(), staged, error);
    if (outcome) return submit_write(channel, receipt, std::move(operation), read_clock());
    channel.send_reply(make_failure_reply(receipt.request_id, outcome));
  };
  return {staged.size, copy_range, bind_to_channel(channel, std::move(complete)), value};
}

void refuse_waiting_write(Channel& channel, uint64_t id, Status status) {
  channel.send_reply(make_failure_reply(
      id, Outcome(status, "earlier writes used this node's memory.staging for most of the timeout")));
}

void start_staged_write(Channel& channel, const WriteReceipt& receipt) {
  if (!receipt.reservation) return refuse_waiting_write(channel, receipt.request_id, Status::kResourceExhausted);
  const uint64_t size = receipt.staged_request->staged_value->size;
  auto create_copy = [receipt, size](Channel& channel) -> std::optional<CopyPool::Copy> {
    constexpr std::chrono::milliseconds kMemoryPollInterval{5};
    Status status = channel.get_context().mirror.make_room(size);
    if (status == Status::kOk) return create_copy_from_worker(channel, receipt);
    if (channel.get_context().is_shutting_down) status = Status::kUnavailable;  // The client tries the next daemon.
    if (status != Status::kResourceExhausted || !restart_staged_write(channel, receipt, kMemoryPollInterval)) {
      const char* others = status == Status::kOutOfMemory ? "its replicas" : "its replicas, open views and transfers";
      channel.send_reply(make_failure_reply(
          receipt.request_id,
          Outcome(status, fmt::format("this node's memory.total has no room for {} bytes beside {}", size, others))));
    }
    return std::nullopt;
  };
  channel.get_context().copy_pool.queue_copy(size, bind_to_channel(channel, std::move(create_copy)));
}

void start_inline_write(Channel& channel, WriteReceipt receipt, WriteOperation operation, Duration max_wait) {
  const uint64_t size = operation.value ? operation.value->size() : 0;
  if (size > 0) receipt.reservation = channel.get_inline_write_gate().reserve_bytes(size);
  if (size == 0 || receipt.reservation)
    return submit_write(channel, receipt, std::move(operation), receipt.receive_time);
  // The client repeats a request after kUnavailable.
  channel.get_inline_write_gate().wait_for_turn(size, max_wait, [&channel, id = receipt.request_id](bool has_turn) {
    refuse_waiting_write(channel, id, has_turn ? Status::kUnavailable : Status::kResourceExhausted);
  });
}

// Answers the request and returns false unless the worker may write the keys that start with key.
bool authorize_write(Channel& channel, uint64_t id, std::string_view key) {
  Context& context = channel.get_context();
  const PeerCredentials& peer = channel.get_worker().peer;
  const Outcome outcome =
      context.options.check_write_access ? context.options.check_write_access(peer, key) : Outcome();
  if (outcome) return true;
  // The count thins out the log, which a faulty worker could otherwise flood.
  if (std::has_single_bit(++context.counters.denied_writes)) {
    spdlog::warn("process {}: {} ({} denials in total)", peer.process_id, outcome.get_message(),
                 context.counters.denied_writes);
  }
  channel.send_reply(make_failure_reply(id, outcome));
  return false;
}

bool is_privileged(Channel& channel) {
  const uid_t user_id = channel.get_worker().peer.user_id;
  return user_id == 0 || user_id == geteuid();
}

std::string describe_policy_failure(Status status) {
  if (status == Status::kInvalidArgument)
    return fmt::format("the policy is malformed, or the cluster already has {} policies", kMaxPolicyCount);
  if (status == Status::kOutcomeUnknown)
    return "etcd or a quorum did not confirm the policy before the timeout; it may or may not take effect";
  return "the node did not reach etcd and a quorum before the timeout";
}

void start_policy_update(Channel& channel, uint64_t id, WriteOperation operation, Time now) {
  spdlog::info("{} {} the policy of \"{}\"", describe_peer(channel.get_worker().peer),
               is_privileged(channel) ? "changes" : "may not change", absl::CHexEscape(operation.key));
  if (!is_privileged(channel)) {
    return channel.send_reply(
        make_failure_reply(id, {Status::kPermissionDenied, "only root and the daemon's user may change a policy"}));
  }
  auto complete = [id](Channel& channel, const WriteOutcome& outcome) {
    const bool has_failed = outcome.status != Status::kOk && outcome.status != Status::kNotFound;
    channel.send_reply(has_failed ? make_failure_reply(id, {outcome.status, describe_policy_failure(outcome.status)})
                                  : ipc::Reply{id, outcome.status});
  };
  channel.get_context().service.start_write(std::move(operation), now, bind_to_channel(channel, complete));
}

void start_body(Channel& channel, uint64_t id, ipc::WriteRequest& request, Time now) {
  if (request.operation.condition == WriteCondition::kPolicyUpdate)
    return start_policy_update(channel, id, std::move(request.operation), now);
  ++channel.get_context().counters.write_requests;
  if (!authorize_write(channel, id, request.operation.key)) return;
  const Duration max_wait = get_max_wait(request.operation);
  if (!request.staged_value) return start_inline_write(channel, {id, now}, std::move(request.operation), max_wait);
  const uint64_t size = request.staged_value->size;
  std::string key = request.operation.key;
  channel.get_write_queue().queue_write(
      size, max_wait,
      [&channel, id, now, request = std::make_shared<const ipc::WriteRequest>(std::move(request))](
          std::shared_ptr<const void> reservation) {
        start_staged_write(channel, {id, now, std::move(reservation), request});
      },
      std::move(key));
}

void start_body(Channel& channel, uint64_t id, ipc::ListRequest& request, Time now) {
  auto complete = [id, is_sync = request.operation.is_sync.value](Channel& channel, const LocalListOutcome& outcome) {
    if (!channel.remove_waiting_read(id)) return;
    if (is_sync && outcome.status == Status::kDataLost) {
      const Outcome failure(
          outcome.status,
          "a shard is lost, or its loss has been accepted; earlier writes may be missing and must be repeated");
      return channel.send_reply(make_failure_reply(id, failure));
    }
    const ListOutcome& page = outcome;
    const bool is_limited_by_disks = page.status == Status::kResourceExhausted && outcome.limiting_node != kNoNode;
    channel.send_reply(describe_limiting_node(channel, {.id = id, .status = page.status, .payload = page},
                                              outcome.limiting_node, is_limited_by_disks));
  };
  const ListOperation& operation = request.operation;
  const size_t key_size = operation.prefix.size() + operation.start_after.size();
  const bool has_page = !operation.is_exact && !operation.is_sync.value && !operation.lists_policies.value;
  const uint64_t page_bytes = kPageBytesPerKey * operation.limit;
  auto start_listing = [&channel, complete, now, operation = std::move(request.operation)](
                           std::stop_token stop_token, uint64_t granted_bytes) mutable {
    operation.limit = granted_bytes / kPageBytesPerKey;
    const Time start_time = read_clock();
    operation.timeout = std::max(operation.timeout - (start_time - now), Duration::zero());
    channel.get_context().service.start_list(std::move(operation), start_time, bind_to_channel(channel, complete),
                                             std::move(stop_token));
  };
  if (!has_page) return start_listing(channel.add_waiting_read(id, key_size), page_bytes);
  channel.add_waiting_listing(id, key_size, page_bytes, std::move(start_listing));
}

void start_body(Channel& channel, uint64_t id, ipc::PrefixDeletionRequest& request, Time now) {
  const bool is_authorized = authorize_write(channel, id, request.operation.prefix);
  spdlog::info("{} {} the prefix \"{}\"", describe_peer(channel.get_worker().peer),
               is_authorized ? "deletes" : "may not delete", absl::CHexEscape(request.operation.prefix));
  ipc::ListRequest first_page{std::move(request.operation)};
  if (is_authorized) start_body(channel, id, first_page, now);
}

void start_body(Channel& channel, uint64_t id, const ipc::AdminRequest& request, Time /*now*/) {
  const auto& handle_command = channel.get_context().options.handle_admin_command;
  Result<std::string> result = Outcome(Status::kInvalidArgument, "the daemon has no admin commands");
  if (handle_command) result = handle_command(request.command, is_privileged(channel));
  channel.send_reply(result ? ipc::Reply{.id = id, .payload = std::move(*result)} : make_failure_reply(id, result));
}

void start_body(Channel& channel, uint64_t id, ipc::SubscribeRequest& request, Time now) {
  channel.get_subscriptions().start_subscription(id, std::move(request), now);
}

void start_body(Channel& channel, uint64_t id, const ipc::UnsubscribeRequest& request, Time /*now*/) {
  channel.get_subscriptions().end_subscription(request.handle);
  channel.send_reply({.id = id});
}

void start_body(Channel& channel, uint64_t id, const ipc::ClockRequest& /*request*/, Time now) {
  channel.send_reply({id, Status::kOk, channel.get_context().service.get_history_id(), now.time_since_epoch()});
}

}  // namespace

bool is_repeatable(const ipc::RequestBody& body) {
  return holds_alternative<ipc::ReadRequest>(body) || holds_alternative<ipc::WriteRequest>(body) ||
         holds_alternative<ipc::ListRequest>(body);
}

// The client repeats a request after kTimeout, until its own timeout.
void send_memory_refusal(Channel& channel, uint64_t id) {
  channel.send_reply(make_failure_reply(
      id,
      {Status::kTimeout, "unfinished requests and unread replies used this node's memory.staging until the timeout"}));
}

void start_request(Channel& channel, ipc::Request request, Time now) {
  const Outcome validation = ipc::validate_request(request.body);
  if (!validation) return channel.send_reply(make_failure_reply(request.id, validation));
  std::visit([&](auto& body) { start_body(channel, request.id, body, now); }, request.body);
}

void start_version_poll(Channel& channel, ipc::Request request, Time now) {
  const Outcome validation = ipc::validate_request(request.body);
  if (!validation) return channel.send_reply(make_failure_reply(request.id, validation));
  auto& read = std::get<ipc::ReadRequest>(request.body);
  const Version min_version = std::exchange(read.operation.min_version, 0);
  start_body(channel, request.id, read, now, min_version);
}

}  // namespace coblob::worker_server
