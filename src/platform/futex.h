// Futex operations that work between processes, also through a read-only mapping.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <ctime>

#include "base/types.h"

namespace coblob {

// Returns at once if word differs from expected; otherwise after a wake-up, a signal or the timeout.
inline void wait_on_futex(const std::atomic<uint32_t>& word, uint32_t expected, Duration timeout) noexcept {
  if (timeout <= Duration::zero()) return;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec relative_timeout{seconds.count(), (timeout - seconds).count()};
  syscall(SYS_futex, &word, FUTEX_WAIT, expected, &relative_timeout, nullptr, 0);
}

inline void wake_futex_waiters(const std::atomic<uint32_t>& word) noexcept {
  syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

}  // namespace coblob
