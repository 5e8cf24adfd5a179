#include "client/read_calls.h"

#include "client/call_scheduler.h"
#include "client/read_path.h"

namespace coblob::client {
namespace {

using namespace std::chrono_literals;

// A wait that finds a change first gives its uncached keys this long, so that a busy key cannot hide their changes.
constexpr Duration kMaxReportDelay = 20ms;
constexpr Duration kMinLeaseCheckInterval = 1ms;
constexpr Duration kCopyCheckInterval = 1ms;

// Returns kUnavailable if the daemon must answer, and nullopt if the value needs a private copy above copy_budget, from
// which it subtracts a smaller one. key is valid. earlier_view is reused if it is a copy of the cached version.
std::optional<Result<View>> look_up_key(mirror::MirrorReader& reader, mirror::HashedKey key,
                                        mirror::LookupOptions options, size_t& copy_budget, View earlier_view = {}) {
  mirror::PinnedValue value;
  const mirror::LookupResult result = reader.find_value(key, options, value);
  if (result != mirror::LookupResult::kPinRefused) return make_lookup_result(result, value);
  options.is_transient = true;
  const mirror::LookupResult transient_result = reader.find_value(key, options, value);
  Result<View> source = make_lookup_result(transient_result, value);
  if (!source) return source;
  if (earlier_view.version() == value.version) return Result<View>(std::move(earlier_view), value.version);
  if (value.size > copy_budget) return std::nullopt;
  copy_budget -= value.size;
  reader.count_private_copy();
  return Result<View>(copy_to_view(source->get_bytes(), value.version), value.version);
}

// Returns kUnavailable if the daemon must answer. key is valid.
Outcome look_up_version(mirror::MirrorReader& reader, mirror::HashedKey key) {
  mirror::PinnedValue value;
  const mirror::LookupResult result = reader.find_value(key, {.is_transient = true}, value);
  return make_lookup_result(result, value).get_outcome();
}

}  // namespace

void BatchReadCall::start_steps() {
  results_.reserve(keys_.size());
  while (results_.size() < keys_.size()) results_.emplace_back(Outcome(Status::kUnavailable));
  size_t copy_budget = kCopiedBytesPerStep;
  for (size_t index = 0; index < keys_.size(); ++index) look_up_result(index, copy_budget);
  if (is_pass_finished()) finish_pass(results_);
}

void BatchReadCall::look_up_result(size_t index, size_t& copy_budget) {
  Result<View>& result = results_[index];
  if (Outcome outcome = ipc::validate_key(keys_[index]); !outcome) {
    result = std::move(outcome);
    return;
  }
  std::optional<Result<View>> cached_result =
      look_up_key(get_scheduler().get_reader(), ReadPath::make_hashed_key(keys_[index]),
                  {options_.min_version, options_.linearizable}, copy_budget, keep_private_copy(std::move(*result)));
  result = cached_result ? std::move(*cached_result) : Result<View>(Outcome(Status::kUnavailable));
  if (!is_failure(result)) return;
  RequestPointer request = create_read_request(keys_[index], options_);
  std::get<ipc::ReadRequest>(request->body).operation.bypasses_cache = bypasses_cache_;
  cached_result ? send_request(std::move(request), index) : request_copy(std::move(request), index);
}

void BatchReadCall::process_reply(PendingRequest& request, size_t index) {
  results_[index] = take_result(request);
  if (is_pass_finished()) finish_pass(results_);
}

void SnapshotCall::finish_pass(const std::vector<Result<View>>& results) {
  if (const std::optional<Outcome> outcome = check_.check_pass(results)) return finish_call(*outcome);
  if (is_aborted()) return;
  // The pending copies of a further pass would defer the expiry again.
  if (check_.has_seen_change() && has_expired())
    return finish_call(SnapshotCheck::describe_expiry("the timeout expired"));
  // A timer for each further pass releases the mutex while the keys keep changing.
  check_.has_seen_change() ? set_timer(read_clock()) : start_steps();
}

void SnapshotCall::process_timer() {
  if (is_pass_finished()) start_steps();
}

Outcome SnapshotCall::describe_abort(const Outcome& cause) const {
  const bool is_expired = cause.get_status() == Status::kTimeout && check_.has_seen_change();
  return is_expired ? SnapshotCheck::describe_expiry(cause.get_message()) : cause;
}

WaitCall::WaitCall(std::span<const KnownVersion> keys, Timeout timeout) : BackgroundCall(timeout) {
  keys_.reserve(keys.size());
  for (const auto& [key, version] : keys)
    keys_.push_back({std::string(key), ReadPath::make_hashed_key(key).hash, version});
}

std::vector<KeyChange> WaitCall::take_changes() {
  std::ranges::sort(changes_, {}, &KeyChange::index);
  return std::move(changes_);
}

void WaitCall::start_steps() {
  if (keys_.empty()) return finish_call({Status::kInvalidArgument, "keys is empty, so no key can change"});
  for (size_t index = 0; index < keys_.size(); ++index) {
    if (Outcome outcome = ipc::validate_key(keys_[index].text); !outcome) {
      failed_index_ = index;
      return finish_call(std::move(outcome));
    }
  }
  report_time_ = read_clock() + kMaxReportDelay;
  process_timer();
  if (!changes_.empty()) return;
  watches_.reserve(keys_.size());
  for (const AwaitedKey& key : keys_) watches_.push_back({.key_hash = key.hash, .index = watches_.size()});
  watch_keys(watches_);
  process_timer();  // A key may have changed before it was watched.
}

void WaitCall::process_reply(PendingRequest& request, size_t index) {
  const Time now = read_clock();
  AwaitedKey& key = keys_[index];
  key.is_fetching = false;
  if (!has_changed(request.outcome, key.known_version)) {
    if (!check_cached_key(index, now)) {
      key.poll_time = get_scheduler().reserve_poll_time();
      set_timer(key.poll_time);
    }
  } else if (!is_failure(request.outcome)) {
    record_change(index, take_result(request));
  } else if (changes_.empty()) {
    failed_index_ = index;
    return finish_call(request.outcome);
  }
  report_changes(now);
}

void WaitCall::process_change(size_t index) {
  const Time now = read_clock();
  keys_[index].poll_time = {};
  check_key(index, now);
  report_changes(now);
}

void WaitCall::process_timer() {
  const Time now = read_clock();
  for (size_t index = 0; index < keys_.size(); ++index) check_key(index, now);
  report_changes(now);
}

Outcome WaitCall::describe_abort(const Outcome& cause) const {
  if (!changes_.empty()) return {};
  if (cause.get_status() != Status::kTimeout) return cause;
  return {Status::kTimeout, std::string(cause.get_message()) +
                                (keys_.size() == 1 ? " before the key changed" : " before any key changed")};
}

bool WaitCall::check_cached_key(size_t index, Time now) {
  AwaitedKey& key = keys_[index];
  mirror::MirrorReader& reader = get_scheduler().get_reader();
  // The daemon learns of writes only under a lease, so the key is looked up again when the lease would end.
  const Time lease_deadline = reader.get_lease_deadline(key.hash);
  const Outcome current = look_up_version(reader, {key.text, key.hash});
  if (is_failure(current)) return false;
  if (!has_changed(current, key.known_version)) {
    set_timer(std::max(lease_deadline, now + kMinLeaseCheckInterval));
    return true;
  }
  // Unlike the transient pin above, the pin of the result is subject to the pin budget.
  std::optional<Result<View>> result = look_up_key(reader, {key.text, key.hash}, {}, copy_budget_);
  if (!result) {
    key.is_fetching = true;
    request_copy(create_read_request(key.text, {}), index, kMaxReplyMargin);
    return true;
  }
  if (is_failure(*result) || !has_changed(*result, key.known_version)) return false;
  record_change(index, std::move(*result));
  return true;
}

void WaitCall::check_key(size_t index, Time now) {
  AwaitedKey& key = keys_[index];
  if (key.is_fetching || key.has_changed || check_cached_key(index, now)) return;
  if (now < key.poll_time) return set_timer(key.poll_time);
  key.is_fetching = true;
  // The expiry of a wait is no failure, but the daemon counts and logs a fetch that expires as a failed read.
  send_request(create_read_request(key.text, {}), index, kMaxReplyMargin);
}

void WaitCall::record_change(size_t index, Result<View> result) {
  keys_[index].has_changed = true;
  changes_.push_back({index, !result, result.get_version(), std::move(*result)});
}

void WaitCall::report_changes(Time now) {
  if (changes_.empty()) return;
  if (has_pending_copies()) return set_timer(std::max(report_time_, now + kCopyCheckInterval));
  get_request_count() == 0 || now >= report_time_ ? finish_call({}) : set_timer(report_time_);
}

}  // namespace coblob::client

namespace coblob {

Result<std::vector<KeyChange>> Client::wait_for_any(std::span<const KnownVersion> keys, Timeout timeout) const {
  const auto call = std::make_shared<client::WaitCall>(keys, timeout);
  const Outcome& outcome = client::run_call(*this, call);
  if (outcome) return call->take_changes();
  const std::optional<size_t> index = call->get_failed_index();
  if (!index) return outcome;
  return Outcome(outcome.get_status(), "keys[" + std::to_string(*index) + "]: " + outcome.get_message());
}

}  // namespace coblob
