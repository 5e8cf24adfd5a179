#include "resp_server/transaction.h"

#include "resp_server/errors.h"

namespace coblob::resp {
namespace {

// A key has changed since the attempt first read it.
struct Conflict {};

bool has_passed(Expiry expiry) { return expiry && *expiry <= Clock::now(); }

bool is_cache_miss(const Outcome& outcome) { return outcome.get_status() == Status::kUnavailable; }

}  // namespace

std::chrono::nanoseconds get_time_to_live(Expiry expiry) {
  return expiry ? std::max(*expiry - Clock::now(), Clock::duration(1)) : Clock::duration();
}

bool is_write_applied(const Outcome& outcome) {
  if (outcome.get_status() != Status::kVersionMismatch) check_read(outcome);
  return outcome.is_ok();
}

bool KeyState::is_present() {
  if (change_ != Change::kNone) return change_ != Change::kRemoval;
  return get_stored_version() != 0;
}

size_t KeyState::get_size() {
  if (!value_) load_presence();
  return value_ ? value_->text.size() : stored_size_;
}

const SharedBytes& KeyState::get_value() {
  if (!value_) {
    transaction_.lock_written_key();
    Result<View> view = transaction_.read_cached_value(key_);
    if (is_cache_miss(view)) {
      view = transaction_.get_blocking_client().get(
          key_, {.linearizable = true, .timeout = transaction_.get_remaining_time()});
    }
    accept_view(std::move(view));
  }
  return value_.value();
}

Expiry KeyState::get_expiry() {
  if (!expiry_) load_info();
  return expiry_.value();
}

uint64_t KeyState::get_stored_version() {
  load_presence();
  return stored_version_.value();
}

void KeyState::set_value(SharedBytes value, Expiry expiry) {
  set_value_keeping_expiry(std::move(value));
  set_expiry(expiry);
}

void KeyState::set_value_keeping_expiry(SharedBytes value) {
  value_ = std::move(value);
  change_ = Change::kValue;
}

void KeyState::set_expiry(Expiry expiry) {
  expiry_ = expiry;
  has_new_expiry_ = true;
  if (has_passed(expiry)) {
    change_ = Change::kRemoval;
    value_.emplace();
    expiry_.emplace();
  } else if (change_ == Change::kNone) {
    change_ = Change::kExpiry;
  }
}

bool KeyState::set_value_if_absent(SharedBytes value, Expiry expiry) {
  if (can_write_directly() && !has_passed(expiry)) {
    return is_write_applied(
        transaction_.get_blocking_client().put(key_, value.text, {.if_absent = true, .ttl = get_time_to_live(expiry)}));
  }
  if (is_present()) return false;
  set_value(std::move(value), expiry);
  return true;
}

bool KeyState::set_expiry_if_present(Expiry expiry) {
  if (can_write_directly()) {
    const Client& client = transaction_.get_blocking_client();
    return is_write_applied(has_passed(expiry) ? client.remove(key_) : client.set_ttl(key_, get_time_to_live(expiry)));
  }
  if (!is_present()) return false;
  set_expiry(expiry);
  return true;
}

bool KeyState::remove_value() { return set_expiry_if_present(Clock::time_point::min()); }

bool KeyState::can_write_directly() const { return transaction_.scope_.is_single_command && !stored_version_; }

// A miss moves no value.
void KeyState::load_presence() {
  if (stored_version_) return;
  transaction_.lock_written_key();
  Result<View> view = transaction_.read_cached_value(key_);
  if (is_cache_miss(view)) return load_info();
  accept_view(std::move(view));
}

void KeyState::load_info() {
  transaction_.lock_written_key();
  const Result<BlobInfo> info = transaction_.get_blocking_client().stat(key_, transaction_.get_remaining_time());
  accept_version(info ? Outcome(Status::kOk, info->version) : info.get_outcome());
  stored_size_ = info->size;
  if (!expiry_) expiry_ = info->ttl.count() == 0 ? Expiry() : Clock::now() + info->ttl;
}

void KeyState::accept_view(Result<View> view) {
  accept_version(view);
  if (!value_) value_ = share_view(std::move(*view));
}

void KeyState::accept_version(const Outcome& outcome) {
  check_read(outcome);
  const uint64_t version = outcome ? outcome.get_version() : 0;
  if (stored_version_.value_or(version) != version) throw Conflict();
  stored_version_ = version;
  if (version != 0 || change_ != Change::kNone) return;
  value_.emplace();
  expiry_.emplace();
}

Outcome KeyState::write_change(WriteOptions options) {
  const Client& client = transaction_.get_blocking_client();
  if (change_ == Change::kRemoval) return client.remove(key_, options);
  const std::chrono::nanoseconds ttl = get_time_to_live(has_new_expiry_ ? expiry_.value() : Expiry());
  if (change_ == Change::kExpiry) return client.set_ttl(key_, ttl, options);
  options.ttl = ttl;
  options.keep_ttl = !has_new_expiry_;
  return client.put(key_, value_.value().text, options);
}

void KeyState::commit_change() {
  if (change_ == Change::kNone || (change_ == Change::kRemoval && stored_version_ == 0)) return;
  // The write has its own timeout, because the rest of the transaction's could make it end as kOutcomeUnknown.
  WriteOptions options{.if_absent = stored_version_ == 0};
  if (!options.if_absent) options.if_version = stored_version_;
  if (!is_write_applied(write_change(options)) && stored_version_) throw Conflict();
}

void Transaction::run_attempts(ServerState& server, const TransactionScope& scope, ReplyBuffer& replies,
                               const std::function<void(Transaction&)>& run_commands) {
  Transaction transaction(server, scope);
  const ReplyBuffer::Position position = replies.get_position();
  while (true) {
    try {
      if (!scope.is_writing && scope.keys.size() > 1) transaction.load_snapshot();
      run_commands(transaction);
      for (auto& [key, state] : transaction.keys_) state.commit_change();
      return;
    } catch (const Conflict&) {
      if (!scope.may_block) throw WouldBlock();
    }
    replies.truncate_replies(position);
    transaction.keys_.clear();
    if (transaction.get_remaining_time().count() == 0) {
      throw StoreError(Status::kTimeout, "the timeout expired while other clients kept changing the key");
    }
  }
}

const Client& Transaction::get_blocking_client() const {
  if (!scope_.may_block) throw WouldBlock();
  return server_.client;
}

void Transaction::load_snapshot() {
  if (scope_.may_block) {
    auto views = server_.client.get_snapshot(scope_.keys, get_remaining_time());
    if (!views) throw StoreError(views);
    for (size_t index = 0; index < views->size(); ++index) {
      get_key(scope_.keys[index]).accept_view(std::move((*views)[index]));
    }
    return;
  }
  // get_snapshot has no variant that never blocks. Two passes with equal versions prove a snapshot, as they do there.
  std::vector<uint64_t> versions;
  for (const std::string_view key : scope_.keys) {
    Result<View> view = read_cached_value(key);
    if (is_cache_miss(view)) throw WouldBlock();
    versions.push_back(view.get_version());
    get_key(key).accept_view(std::move(view));
  }
  for (size_t index = 0; index < versions.size(); ++index) {
    const Result<View> view = read_cached_value(scope_.keys[index]);
    if (is_cache_miss(view) || view.get_version() != versions[index]) throw WouldBlock();
  }
}

Result<View> Transaction::read_cached_value(std::string_view key) {
  return server_.client.get_cached(key, {.linearizable = true});
}

std::chrono::nanoseconds Transaction::get_remaining_time() const {
  return std::max(deadline_ - Clock::now(), Clock::duration());
}

void Transaction::lock_written_key() {
  if (!scope_.is_writing || key_lock_) return;
  if (!scope_.may_block) throw WouldBlock();
  key_lock_.emplace(server_.key_locks, scope_.keys.front(), deadline_);
}

}  // namespace coblob::resp
