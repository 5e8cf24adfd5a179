#include "protocol/cache_node/write_forwarder.h"

#include "protocol/common/incremental_work.h"

namespace coblob::protocol {

void WriteForwarder::start_write(WriteOperation operation, OperationService::WriteCallback callback) {
  if (writes_.size() >= context_.config.max_pending_operations) return callback({Status::kResourceExhausted});
  const Time deadline = context_.get_deadline(operation.timeout);
  const Time last_start_time = deadline - std::min((deadline - context_.now) / 4, kResponseTimeout);
  const auto position =
      writes_.emplace_hint(writes_.end(), context_.allocate_id(),
                           Write{std::move(operation), std::move(callback), deadline, last_start_time});
  get_queue(position->second).insert(position->first);
}

std::set<uint64_t>& WriteForwarder::get_queue(const Write& write) {
  const Value& value = write.operation.value;
  return value && value->size() > context_.config.max_inline_value_size ? queued_large_ids_ : queued_small_ids_;
}

void WriteForwarder::send_writes() {
  if (upload_.write_id != 0 && !queued_large_ids_.contains(upload_.write_id)) {
    if (upload_.stream == link_.get_parent_stream()) link_.send_item(UploadChunk());
    upload_ = {};
  }
  while ((!queued_small_ids_.empty() || !queued_large_ids_.empty()) && link_.has_room_for_write()) {
    if (!queued_small_ids_.empty()) send_write(*queued_small_ids_.begin(), /*is_uploaded=*/false);
    if (!queued_large_ids_.empty()) send_next_chunk();
  }
}

void WriteForwarder::send_write(uint64_t id, bool is_uploaded) {
  Write& write = writes_.at(id);
  get_queue(write).erase(id);
  write.stream = link_.get_parent_stream();
  ChildWrite item{id, write.operation, is_uploaded};
  item.operation.timeout = std::max(write.deadline - context_.now, Duration::zero());
  if (is_uploaded) item.operation.value.reset();
  link_.send_item(std::move(item));
}

void WriteForwarder::send_next_chunk() {
  if (upload_.stream != link_.get_parent_stream()) upload_ = {*queued_large_ids_.begin(), link_.get_parent_stream()};
  const ByteSpan bytes = writes_.at(upload_.write_id).operation.value->get_bytes();
  const size_t size =
      std::min<size_t>(bytes.size() - upload_.offset, std::max(context_.config.max_inline_value_size, 64U));
  link_.send_item(UploadChunk{static_cast<uint32_t>(bytes.size()), upload_.offset,
                              std::string(reinterpret_cast<const char*>(bytes.data()) + upload_.offset, size)});
  upload_.offset += size;
  if (upload_.offset == bytes.size()) send_write(std::exchange(upload_, {}).write_id, /*is_uploaded=*/true);
}

void WriteForwarder::handle_reply(StreamId stream, const ChildWriteReply& reply) {
  const auto position = writes_.find(reply.id);
  if (position == writes_.end() || position->second.stream != stream) return;
  Write& write = position->second;
  if (reply.outcome.status != Status::kUnavailable && reply.outcome.status != Status::kResourceExhausted)
    return finish_write(position, reply.outcome);
  write.stream = ParentLink::kNoStream;
  write.failure = reply.outcome;
  write.retry_time = context_.get_retry_time(write.failure_count++);
  if (write.retry_time > write.last_start_time) fail_write(position);
}

void WriteForwarder::handle_closed_stream(StreamId stream) {
  for (auto next = writes_.begin(); next != writes_.end();) {
    if (const auto current = next++; current->second.stream == stream) fail_write(current);
  }
}

bool WriteForwarder::awaits_reply(StreamId stream) const {
  return std::ranges::any_of(writes_, [stream](const auto& entry) { return entry.second.stream == stream; });
}

void WriteForwarder::run_timers() {
  visit_next_entries(writes_, last_checked_id_, [this](Writes::iterator position) { check_write(position); });
}

void WriteForwarder::check_write(Writes::iterator position) {
  Write& write = position->second;
  if (write.stream != ParentLink::kNoStream) {
    if (context_.now >= write.deadline + kParentReplyMargin) fail_write(position);
  } else if (context_.now > write.last_start_time) {
    if (write.failure_count == 0 && link_.is_serving() && !link_.is_dismissed())
      write.failure.status = Status::kResourceExhausted;
    fail_write(position);
  } else if (context_.now >= write.retry_time) {
    write.retry_time = kDistantFuture;
    get_queue(write).insert(position->first);
  }
}

void WriteForwarder::fail_write(Writes::iterator position) {
  const Write& write = position->second;
  finish_write(position, write.stream == ParentLink::kNoStream ? write.failure : WriteOutcome{Status::kOutcomeUnknown});
}

void WriteForwarder::finish_write(Writes::iterator position, WriteOutcome outcome) {
  get_queue(position->second).erase(position->first);
  writes_.extract(position).mapped().callback(outcome);
}

void WriteForwarder::abort_writes() {
  while (!writes_.empty()) fail_write(writes_.begin());
}

}  // namespace coblob::protocol
