#include "transport/shared_values.h"

#include <absl/cleanup/cleanup.h>

#include <asio/post.hpp>
#include <asio/redirect_error.hpp>
#include <asio/use_awaitable.hpp>

#include "transport/connection_error.h"

namespace coblob::transport {

void PullProgress::set_received_size(size_t received_size) {
  const std::lock_guard lock(mutex_);
  received_size_ = received_size;
  wake_waiters();
}

size_t PullProgress::get_received_size() {
  const std::lock_guard lock(mutex_);
  return received_size_;
}

void PullProgress::mark_failed() {
  const std::lock_guard lock(mutex_);
  has_failed_ = true;
  wake_waiters();
}

void PullProgress::wake_waiters() {
  for (auto& waiter : waiters_) {
    const auto executor = waiter->get_executor();
    asio::post(executor, [timer = std::move(waiter)] { timer->cancel(); });
  }
  waiters_.clear();
}

asio::awaitable<size_t> PullProgress::wait_for_bytes_after(size_t offset, Duration timeout) {
  const auto timer = std::make_shared<asio::steady_timer>(co_await asio::this_coro::executor, timeout);
  const absl::Cleanup remove_waiter = std::function<void()>([this, &timer] {
    const std::lock_guard lock(mutex_);
    std::erase(waiters_, timer);
  });
  while (true) {
    {
      const std::lock_guard lock(mutex_);
      if (received_size_ > offset) co_return received_size_;
      if (has_failed_) throw ConnectionError(FailureCause::kUnreachable, "the pull of a forwarded value failed");
      waiters_.push_back(timer);
    }
    asio::error_code cancellation;
    co_await timer->async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
    if (!cancellation) co_return offset;
  }
}

void SharedValueTable::store_value(ValueId id, const SharedValue& shared) {
  erase_some_expired_entries();
  entries_[id] = {shared.value, shared.progress};
}

SharedValue SharedValueTable::find_value(ValueId id) const {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return {};
  return {entry->second.value.lock(), entry->second.progress};
}

Value SharedValueTable::find_complete_value(ValueId id) const {
  const SharedValue shared = find_value(id);
  return shared.progress ? nullptr : shared.value;
}

// Examining several entries per insertion keeps the expired ones proportional to the live ones.
void SharedValueTable::erase_some_expired_entries() {
  constexpr int kExaminedCount = 4;
  auto entry = entries_.lower_bound(sweep_cursor_);
  for (int index = 0; index < kExaminedCount && entry != entries_.end(); ++index) {
    entry = entry->second.value.expired() ? entries_.erase(entry) : std::next(entry);
  }
  sweep_cursor_ = entry != entries_.end() ? entry->first : ValueId{};
}

}  // namespace coblob::transport
