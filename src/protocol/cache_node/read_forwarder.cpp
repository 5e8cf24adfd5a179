#include "protocol/cache_node/read_forwarder.h"

#include "protocol/common/slow_read.h"

namespace coblob::protocol {
namespace {

// Lease renewals queue behind the replies to this many requests. A late request leaves the window.
constexpr size_t kReadWindowSize = 64;
// The parent does not learn that a worker has abandoned a read.
constexpr Duration kMaxForwardedReadTimeout = 4s;

ReadOutcome make_read_outcome(Version version, Value value, ByteBudget::Handle reservation = nullptr) {
  const Status status = value ? Status::kOk : Status::kNotFound;
  return {status, version, std::move(value), kNoNode, std::move(reservation)};
}

}  // namespace

void ReadForwarder::start_read(ReadOperation operation, OperationService::ReadCallback callback,
                               std::stop_token stop_token) {
  const Time deadline = context_.get_deadline(operation.timeout);
  Read read{std::move(operation), std::move(callback), context_.now};
  if (answer_from_cache(read)) return;
  read.cause = copies_.find_wait_cause(read.operation.key);
  add_request({std::move(read), deadline, std::move(stop_token)});
}

void ReadForwarder::start_list(ListOperation operation, OperationService::ListCallback callback,
                               std::stop_token stop_token) {
  const Time deadline = context_.get_deadline(operation.timeout);
  add_request({List{std::move(operation), std::move(callback)}, deadline, std::move(stop_token)});
}

void ReadForwarder::add_request(Request request) {
  const auto position = requests_.emplace_hint(requests_.end(), context_.allocate_id(), std::move(request));
  queued_ids_.insert(queued_ids_.end(), position->first);
  if (requests_.size() <= context_.config.max_pending_operations) return;
  position->second.failure = Status::kResourceExhausted;
  fail_request(position);
}

bool ReadForwarder::answer_from_cache(Read& read) {
  const std::optional<CacheEntry> entry = copies_.find_readable_entry(read.operation.key);
  if (!entry || entry->version < read.operation.min_version || (read.operation.is_linearizable && !entry->is_settled))
    return false;
  finish_read(read, make_read_outcome(entry->version, entry->value));
  return true;
}

void ReadForwarder::finish_read(const Read& read, const ReadOutcome& outcome) {
  read.callback(outcome);
  const Duration wait = context_.now - read.start_time;
  if (wait > Duration::zero()) {
    CauseWait& total = waits_.by_cause[static_cast<size_t>(read.pull ? ReadWaitCause::kLargeValue : read.cause)];
    ++total.read_count;
    total.wait += wait;
  }
  if (outcome.status != Status::kOk && outcome.status != Status::kNotFound) {
    ++context_.counters.failed_reads;
  } else if (wait >= kSlowReadThreshold) {
    ++context_.counters.slow_reads;
  }
}

void ReadForwarder::send_requests() {
  while (!queued_ids_.empty() && window_ids_.size() < kReadWindowSize)
    send_request(requests_.find(queued_ids_.extract(queued_ids_.begin()).value()));
}

void ReadForwarder::send_request(Requests::iterator position) {
  auto& [id, request] = *position;
  const Duration timeout = std::max(request.deadline - context_.now, Duration::zero());
  if (Read* read = std::get_if<Read>(&request.body)) {
    if (answer_from_cache(*read)) return static_cast<void>(take_request(position));
    read->known_entry = copies_.find_known_entry(read->operation.key);
    read->operation.timeout = std::min(timeout, kMaxForwardedReadTimeout);
    ++context_.counters.fetches;
    link_.send_item(ChildRead{id, read->operation, read->known_entry.version});
  } else {
    ListOperation& operation = std::get<List>(request.body).operation;
    operation.timeout = timeout;
    link_.send_item(ChildList{id, operation});
  }
  request.stage = Stage::kSent;
  request.stage_end = context_.now + kResponseTimeout;
  window_ids_.insert(id);
}

void ReadForwarder::handle_item(ChildReadReply& reply) {
  const auto position = requests_.find(reply.id);
  Read* read = position != requests_.end() ? std::get_if<Read>(&position->second.body) : nullptr;
  if (read == nullptr || position->second.stage != Stage::kSent) return;
  if (reply.status != Status::kOk && reply.status != Status::kNotFound)
    return handle_failure(position, reply.status, reply.limiting_node);
  if (reply.status == Status::kOk && reply.version == read->known_entry.version)
    reply.payload = make_payload(read->known_entry.value);
  if (reply.is_cacheable)
    copies_.store_copy(read->operation.key, {.version = reply.version, .is_settled = reply.is_settled}, reply.payload);
  if (pulls_.resolve_payload(reply.payload))
    return finish_read(std::get<Read>(take_request(position).body),
                       make_read_outcome(reply.version, reply.payload.value));
  position->second.failure = Status::kTimeout;
  read->pull = pulls_.pull_payload(reply.payload, [this, position, version = reply.version](const auto& outcome) {
    if (!outcome.value)
      return handle_failure(position, outcome.status == Status::kOutOfMemory ? outcome.status : Status::kTimeout,
                            kNoNode);
    finish_read(std::get<Read>(take_request(position).body),
                make_read_outcome(version, outcome.value, outcome.reservation));
  });
}

void ReadForwarder::handle_item(ChildListReply& reply) {
  const auto position = requests_.find(reply.id);
  if (position == requests_.end() || !std::holds_alternative<List>(position->second.body)) return;
  if (reply.outcome.status != Status::kOk) return handle_failure(position, reply.outcome.status, reply.limiting_node);
  std::get<List>(take_request(position).body).callback({std::move(reply.outcome)});
}

void ReadForwarder::handle_failure(Requests::iterator position, Status status, NodeId limiting_node) {
  Request& request = position->second;
  request.failure = status;
  request.limiting_node = limiting_node;
  if ((status != Status::kTimeout && status != Status::kUnavailable) || context_.now >= request.deadline)
    return fail_request(position);
  if (Read* read = std::get_if<Read>(&request.body)) read->pull.reset();
  window_ids_.erase(position->first);
  request.stage = Stage::kDelayed;
  request.stage_end = context_.get_retry_time(request.failure_count++);
}

void ReadForwarder::restart_requests() {
  window_ids_.clear();
  for (auto& [id, request] : requests_) {
    if (Read* read = std::get_if<Read>(&request.body)) read->pull.reset();
    request.stage = Stage::kQueued;
    queued_ids_.insert(id);
  }
}

void ReadForwarder::run_timers() {
  visit_next_entries(requests_, last_checked_id_, [this](Requests::iterator position) { check_request(position); });
}

void ReadForwarder::check_request(Requests::iterator position) {
  auto& [id, request] = *position;
  if (request.stop_token.stop_requested()) return static_cast<void>(take_request(position));
  if (context_.now >= request.deadline + (request.stage == Stage::kSent ? kParentReplyMargin : Duration::zero()))
    return fail_request(position);
  if (request.stage == Stage::kQueued || context_.now < request.stage_end) return;
  window_ids_.erase(id);
  if (request.stage == Stage::kSent) return;
  request.stage = Stage::kQueued;
  queued_ids_.insert(id);
}

void ReadForwarder::fail_request(Requests::iterator position) {
  const Request request = take_request(position);
  if (const Read* read = std::get_if<Read>(&request.body)) {
    return finish_read(*read, {.status = request.failure, .limiting_node = request.limiting_node});
  }
  std::get<List>(request.body).callback({{request.failure}, request.limiting_node});
}

ReadForwarder::Request ReadForwarder::take_request(Requests::iterator position) {
  queued_ids_.erase(position->first);
  window_ids_.erase(position->first);
  return std::move(requests_.extract(position).mapped());
}

void ReadForwarder::abort_requests() {
  while (!requests_.empty()) {
    requests_.begin()->second.failure = Status::kUnavailable;
    fail_request(requests_.begin());
  }
}

}  // namespace coblob::protocol
