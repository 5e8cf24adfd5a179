#include "resp_server/transaction.h"

#include "resp_server/errors.h"
#include "resp_server/snapshot_reader.h"

namespace coblob::resp {
namespace {

// A key has changed since the attempt first read it.
struct Conflict {};

// With less than this part of the timeout left, a write would probably end as kOutcomeUnknown, so none starts.
constexpr int kMinWriteTimeDivisor = 4;

// A snapshot keeps values of this size in total. The commands read the others again if they need them.
constexpr size_t kMaxSnapshotValueBytes = 16 << 20;

bool has_passed(Expiry expiry) { return expiry && expiry->has_passed(); }

bool is_cache_miss(const Outcome& outcome) { return outcome.get_status() == Status::kUnavailable; }

}  // namespace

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
    // A reply keeps its values by itself.
    if (KeyState* previous = std::exchange(transaction_.last_read_key_, this); previous != nullptr && previous != this)
      previous->release_value();
    Result<View> view = transaction_.read_cached_value(key_);
    if (is_cache_miss(view)) {
      view = transaction_.get_blocking_client().get(
          key_, {.linearizable = true, .timeout = transaction_.get_remaining_time()});
    }
    accept_view(std::move(view));
  }
  return value_.value();
}

void KeyState::release_value() {
  if (change_ != Change::kNone || !value_ || value_->text.empty()) return;
  stored_size_ = value_->text.size();
  value_.reset();
}

Expiry KeyState::get_expiry() {
  if (!expiry_) load_info();
  return expiry_.value();
}

uint64_t KeyState::get_stored_version() {
  load_presence();
  return stored_version_.value();
}

WatchedState KeyState::watch_state() {
  is_watched_ = true;
  if (get_stored_version() != 0) return {true, get_stored_version()};
  if (absence_version_ == 0) {  // stat gives none.
    value_.reset();
    get_value();
  }
  return {false, absence_version_};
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
        transaction_.run_write(key_, {.value = value.text, .expiry = expiry, .options = {.if_absent = true}}));
  }
  if (is_present()) return false;
  set_value(std::move(value), expiry);
  return true;
}

bool KeyState::set_expiry_if_present(Expiry expiry) {
  if (can_write_directly()) {
    if (has_passed(expiry)) return is_write_applied(transaction_.run_write(key_, {BlobWrite::Kind::kRemove}));
    return is_write_applied(transaction_.run_write(key_, {.kind = BlobWrite::Kind::kSetExpiry, .expiry = expiry}));
  }
  if (!is_present()) return false;
  set_expiry(expiry);
  return true;
}

bool KeyState::remove_value() { return set_expiry_if_present(ExpiryTime()); }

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
  if (!expiry_) expiry_ = info->ttl.count() == 0 ? Expiry() : ExpiryTime{info->ttl};
}

void KeyState::accept_view(Result<View> view) {
  accept_version(view);
  if (!view) absence_version_ = view.get_version();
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

void KeyState::commit_change() {
  if (change_ == Change::kNone || (change_ == Change::kRemoval && stored_version_ == 0)) return;
  BlobWrite write{.options = {.if_absent = stored_version_ == 0}};
  if (!write.options.if_absent) write.options.if_version = stored_version_;
  // The owner remembers deletes only roughly. This attempt has read the same absence after its last refusal.
  if (is_watched_) write.absence_version = std::max(absence_version_, transaction_.refused_version_);
  if (change_ == Change::kRemoval) {
    write.kind = BlobWrite::Kind::kRemove;
  } else if (change_ == Change::kExpiry) {
    write.kind = BlobWrite::Kind::kSetExpiry;
  } else {
    write.value = value_.value().text;
    write.options.keep_ttl = !has_new_expiry_;
  }
  if (has_new_expiry_) write.expiry = expiry_.value();
  const Outcome outcome = transaction_.run_write(key_, write);
  if (is_write_applied(outcome) || !stored_version_) return;
  transaction_.refused_version_ = outcome.get_version();
  throw Conflict();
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
    transaction.last_read_key_ = nullptr;
    if (transaction.get_remaining_time().count() == 0) {
      throw StoreError(Status::kTimeout, "the timeout expired while other clients kept changing the key");
    }
  }
}

Outcome Transaction::run_write(std::string_view key, BlobWrite write) const {
  const Client& client = get_blocking_client();
  write.options.timeout = get_remaining_time();
  if (*write.options.timeout < server_.options.timeout / kMinWriteTimeDivisor)
    throw StoreError(Status::kTimeout, "the command has waited for most of --timeout, so its write was not started");
  return write_blob(client, key, write);
}

const Client& Transaction::get_blocking_client() const {
  if (!scope_.may_block) throw WouldBlock();
  return server_.client;
}

void Transaction::load_snapshot() {
  if (scope_.may_block) {
    auto reading = read_snapshot(server_.client, scope_.keys, kMaxSnapshotValueBytes, get_remaining_time());
    if (!reading) throw StoreError(reading);
    for (size_t index = 0; index < scope_.keys.size(); ++index) {
      KeyState& state = get_key(scope_.keys[index]);
      Result<View>& view = reading->views[index];
      state.stored_size_ = reading->sizes[index];
      view && view->size() != state.stored_size_ ? state.accept_version(view) : state.accept_view(std::move(view));
    }
    return;
  }
  // read_snapshot has no variant that never blocks. Two passes with equal versions prove a snapshot, as they do there.
  std::vector<uint64_t> versions;
  size_t value_bytes = 0;
  for (const std::string_view key : scope_.keys) {
    Result<View> view = read_cached_value(key);
    if (view) value_bytes += view->size();
    if (is_cache_miss(view) || value_bytes > kMaxSnapshotValueBytes) throw WouldBlock();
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
  return std::max(scope_.deadline - Clock::now(), Clock::duration());
}

void Transaction::lock_written_key() {
  if (!scope_.is_writing || key_lock_) return;
  if (!scope_.may_block) throw WouldBlock();
  key_lock_.emplace(server_.key_locks, scope_.keys.front(), scope_.deadline);
}

}  // namespace coblob::resp
