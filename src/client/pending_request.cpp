#include "client/pending_request.h"

namespace coblob::client {
namespace {

std::string describe_status(Status status, Version version) {
  switch (status) {
    case Status::kVersionMismatch:
      return "the write condition failed: the key " +
             (version == 0 ? "is absent" : "has version " + std::to_string(version));
    case Status::kUnavailable:
      return "the shard had no reachable owner or too few replicas until the timeout";
    case Status::kTimeout:
      return "the cluster did not answer before the timeout";
    case Status::kOutcomeUnknown:
      return "the write was not acknowledged before the timeout; it may or may not take effect";
    case Status::kOutOfMemory:
      return "a replica of the shard has no memory for the value";
    case Status::kResourceExhausted:
      return "a daemon has reached its limit on unfinished operations or staged bytes";
    case Status::kDataLost:
      return "no complete copy of the shard remains";
    case Status::kQuotaExceeded:
      return "the policy of the key's prefix has no room in its quota; `coblob policy list` shows its use";
    default:
      return get_status_name(status);
  }
}

Outcome make_outcome(ipc::Reply& reply) {
  if (reply.status == Status::kOk || reply.status == Status::kNotFound) return Outcome(reply.status, reply.version);
  auto* message = std::get_if<std::string>(&reply.payload);
  const auto create_message = [&] {
    return message != nullptr ? std::move(*message) : describe_status(reply.status, reply.version);
  };
  return make_described_outcome(reply.status, create_message,
                                reply.status == Status::kVersionMismatch ? reply.version : 0);
}

}  // namespace

size_t ValueLimit::apply_limit(View& view) {
  const size_t size = view.size();
  if (size <= remaining_bytes_) {
    remaining_bytes_ -= size;
  } else {
    view = View();
  }
  return size;
}

size_t PendingRequest::get_value_size() const {
  if (staged_value) return staged_value->get_bytes().size();
  const auto* write = std::get_if<ipc::WriteRequest>(&body);
  return write != nullptr && write->operation.value ? write->operation.value->size() : 0;
}

size_t PendingRequest::get_write_weight() const {
  const auto* write = std::get_if<ipc::WriteRequest>(&body);
  if (write == nullptr || is_bulk_write) return 0;
  return write->staged_value || write->operation.value ? ipc::kDeletesPerRequest : 1;
}

void PendingRequest::set_staged_value(std::shared_ptr<StagingExtent> extent) {
  std::get<ipc::WriteRequest>(body).staged_value = extent->get_reference();
  staged_value = std::move(extent);
}

void PendingRequest::set_deadline(Time time, Time now) {
  deadline = time;
  has_short_timeout = time - now <= kMaxReplyMargin;
}

bool PendingRequest::has_waited_too_long(Time now) const {
  return is_write() && deadline > queue_time && now > deadline - (deadline - queue_time) / 4;
}

void PendingRequest::prepare_attempt(Time now) {
  const Duration remaining = std::max(deadline - now, Duration::zero());
  const Duration timeout = remaining - std::min(remaining / 8, kMaxReplyMargin);
  attempt_deadline = now + timeout;
  can_detect_outage = can_detect_outage || (!has_short_timeout && remaining > kMaxReplyMargin);
  const auto set_timeout = [timeout](auto& body) {
    if constexpr (requires { body.operation; }) body.operation.timeout = std::min(timeout, ipc::kMaxRequestTimeout);
  };
  std::visit(set_timeout, body);
  if (staged_value) std::get<ipc::WriteRequest>(body).staged_value = staged_value->get_reference();
}

void PendingRequest::accept_reply(ipc::Reply reply, Time now) {
  // kUnavailable only says that the shard had not answered or accepted the request by its deadline.
  if (reply.status == Status::kUnavailable && !can_detect_outage) reply = {.id = reply.id, .status = Status::kTimeout};
  outcome = make_outcome(reply);
  if (value_limit && reply.status == Status::kOk) {
    limited_value_size = value_limit->apply_limit(view);
    reply.payload = {};  // It can share the value.
  }
  payload = std::move(reply.payload);
  retry_time = now + kRetryInterval;
  const bool is_refusal = reply.status == Status::kUnavailable || reply.status == Status::kTimeout;
  is_finished = !is_refusal || retry_time >= attempt_deadline;
}

void PendingRequest::abandon_request(bool may_have_started, Status read_status, std::string_view cause) {
  if (!is_write()) {
    finish_request(make_failure(read_status, cause));
  } else if (!may_have_started) {
    finish_request(make_failure(has_short_timeout ? Status::kTimeout : Status::kUnavailable, cause,
                                "; the write was not started"));
  } else {
    if (staged_value) staged_value->revoke_token();
    finish_request(make_failure(Status::kOutcomeUnknown, cause, "; the write may or may not take effect"));
  }
}

void PendingRequest::finish_request(Outcome final_outcome) {
  outcome = std::move(final_outcome);
  is_finished = true;
}

}  // namespace coblob::client
