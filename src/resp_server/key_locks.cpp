#include "resp_server/key_locks.h"

#include "resp_server/errors.h"

namespace coblob::resp {

KeyLocks::Guard::Guard(KeyLocks& locks, std::string_view key, Clock::time_point deadline) : locks_(locks) {
  std::unique_lock lock(locks_.mutex_);
  queue_ = locks_.queues_.try_emplace(std::string(key)).first;
  auto& waiters = queue_->second;
  const auto waiter = waiters.emplace(waiters.end());
  if (waiter->wait_until(lock, deadline, [&] { return waiter == waiters.begin(); })) return;
  waiters.erase(waiter);
  throw StoreError(Status::kTimeout, "the timeout expired while other commands were changing the key");
}

KeyLocks::Guard::~Guard() {
  const std::lock_guard lock(locks_.mutex_);
  queue_->second.pop_front();
  if (queue_->second.empty()) {
    locks_.queues_.erase(queue_);
  } else {
    queue_->second.front().notify_one();
  }
}

}  // namespace coblob::resp
