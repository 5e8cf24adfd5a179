#include "protocol/write_gateway.h"

namespace coblob::protocol {
namespace {

constexpr uint64_t kWindowBytes = 1 << 20;
// Handling a message costs about as much as copying this many bytes.
constexpr uint64_t kMessageCostBytes = 4096;
// Limits the retries of all writes that overloaded owners refuse to 2,000 a second.
constexpr Duration kOverloadDelayPerWrite = 500us;

uint64_t get_window_bytes(const WriteRequest& request) {
  return kMessageCostBytes + (request.payload.is_large() ? kWindowBytes / 8 : request.payload.size);
}

}  // namespace

void WriteGateway::start_write(WriteOperation operation, OperationService::WriteCallback callback) {
  const NodeConfig& config = context_.config;
  Payload payload = make_payload(operation.value);
  if (writes_.size() >= config.max_pending_operations ||
      (payload.size > 0 && pending_bytes_ > 0 && pending_bytes_ + payload.size > config.staging_bytes)) {
    return callback({Status::kResourceExhausted});
  }
  const uint64_t sequence = context_.allocate_id();
  if (payload.size > config.max_inline_value_size) {
    payload.id = {config.id, sequence};
    context_.environment.share_value(payload.id, payload.value);
  }
  pending_bytes_ += payload.size;

  PendingWrite& write = writes_.try_emplace(writes_.end(), sequence)->second;
  write.request = {.shard = context_.get_shard(operation.key),
                   .request = {config.id, sequence},
                   .payload = std::move(payload),
                   .condition = operation.condition,
                   .expected_version = operation.expected_version,
                   .time_to_live = operation.time_to_live};
  write.request.key = std::move(operation.key);
  write.callback = std::move(callback);
  write.deadline = context_.get_deadline(operation.timeout);
  write.last_attempt_deadline =
      write.deadline - std::min((write.deadline - context_.now) / 4, context_.get_retry_timeout(1));

  Window& window = windows_[write.request.shard];
  window.waiting_sequences.push_back(sequence);
  fill_window(window);
}

void WriteGateway::fill_window(Window& window) {
  for (; window.used_bytes < kWindowBytes && !window.waiting_sequences.empty(); window.waiting_sequences.pop_front()) {
    const auto position = writes_.find(window.waiting_sequences.front());
    if (position == writes_.end()) continue;
    position->second.is_in_window = true;
    window.used_bytes += get_window_bytes(position->second.request);
    send_attempt(position->second);
  }
}

void WriteGateway::send_attempt(PendingWrite& write) {
  if (!context_.has_joined || context_.now > write.last_attempt_deadline) return;
  WriteRequest& request = write.request;
  const ShardRecord& record = context_.map.get_record(request.shard);
  if (context_.detector.has_exited(record.get_owner()) || context_.detector.is_orphaned(record)) return;
  const bool is_same_term = request.term == record.term;
  const bool is_repeated = is_same_term && !write.unrefused_attempts.empty();
  if (is_repeated) router_.report_late_answer(record.get_owner());
  write.retry_time = context_.now + context_.get_retry_timeout(is_repeated ? write.unrefused_attempts.size() + 1 : 1);
  request.term = record.term;
  request.attempt = context_.allocate_id();
  request.request.oldest_pending_sequence = writes_.begin()->first;
  write.unrefused_attempts.push_back(request.attempt);
  // An unanswered or refused attempt usually means overload, so the bytes are repeated only when the owner asks.
  WriteRequest message = request;
  message.is_inquiry = !std::exchange(write.is_payload_requested, false) && is_same_term && !request.payload.is_large();
  if (message.is_inquiry) message.payload = {};
  router_.send_message(record.get_owner(), std::move(message));
}

void WriteGateway::handle_reply(const WriteReply& reply) {
  const auto position = writes_.find(reply.sequence);
  if (position != writes_.end()) finish_write(position, reply.outcome);
}

// Returns writes_.end() if the write is finished or the attempt has been answered before.
WriteGateway::Writes::iterator WriteGateway::record_refused_attempt(uint64_t sequence, uint64_t attempt) {
  const auto position = writes_.find(sequence);
  if (position == writes_.end()) return position;
  auto& attempts = position->second.unrefused_attempts;
  auto* const found = std::ranges::find(attempts, attempt);
  if (found == attempts.end()) return writes_.end();
  attempts.erase(found);
  return position;
}

void WriteGateway::handle_payload_request(const PayloadRequest& request) {
  const auto position = record_refused_attempt(request.sequence, request.attempt);
  if (position == writes_.end()) return;
  PendingWrite& write = position->second;
  write.is_payload_requested = request.attempt == write.request.attempt;
  if (write.is_payload_requested) send_attempt(write);
}

void WriteGateway::handle_refusal(const WriteRefusal& refusal) {
  const auto position = record_refused_attempt(refusal.sequence, refusal.attempt);
  if (position == writes_.end()) return;
  PendingWrite& write = position->second;
  write.last_refusal = refusal.status;
  write.retry_time = context_.now + context_.get_backoff(write.refusal_count++);
  if (refusal.status == Status::kResourceExhausted) write.retry_time += kOverloadDelayPerWrite * std::ssize(writes_);
  const bool is_permanent = refusal.status == Status::kOutOfMemory || refusal.status == Status::kDataLost;
  if (is_permanent && write.unrefused_attempts.empty()) fail_write(position);
}

void WriteGateway::run_timers() {
  for (auto next = writes_.begin(); next != writes_.end();) {
    const auto position = next++;
    PendingWrite& write = position->second;
    if (context_.now >= write.deadline) {
      fail_write(position);
      continue;
    }
    if (!write.is_in_window || !context_.has_joined) continue;
    const ShardRecord& record = context_.map.get_record(write.request.shard);
    if (write.unrefused_attempts.empty() && context_.detector.is_orphaned(record)) {
      finish_write(position, {Status::kDataLost});
    } else if (context_.now >= write.retry_time || record.term != write.request.term) {
      send_attempt(write);
    }
  }
}

void WriteGateway::abort_writes() {
  for (auto& [sequence, write] : writes_) write.last_attempt_deadline = kDistantPast;
  while (!writes_.empty()) fail_write(writes_.begin());
}

void WriteGateway::fail_write(Writes::iterator position) {
  const PendingWrite& write = position->second;
  finish_write(position, {write.unrefused_attempts.empty() ? write.last_refusal : Status::kOutcomeUnknown});
}

void WriteGateway::finish_write(Writes::iterator position, WriteOutcome outcome) {
  const auto extracted = writes_.extract(position);
  const PendingWrite& write = extracted.mapped();
  pending_bytes_ -= write.request.payload.size;
  if (write.is_in_window) {
    const auto window = windows_.find(write.request.shard);
    window->second.used_bytes -= get_window_bytes(write.request);
    fill_window(window->second);
    if (window->second.used_bytes == 0) windows_.erase(window);
  }
  write.callback(outcome);
}

}  // namespace coblob::protocol
