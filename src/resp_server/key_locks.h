// Orders the read-modify-write commands of one gateway by key, so that they do not fail each other's conditions.
// Correctness does not depend on it.
#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <mutex>

#include "resp_server/arguments.h"

namespace coblob::resp {

class KeyLocks {
  using Queues = std::map<std::string, std::list<std::condition_variable>>;

 public:
  class Guard {
   public:
    // Waits in order of arrival. Throws StoreError at the deadline.
    Guard(KeyLocks& locks, std::string_view key, Clock::time_point deadline);
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard();

   private:
    KeyLocks& locks_;
    Queues::iterator queue_;
  };

 private:
  std::mutex mutex_;
  Queues queues_;  // The first element of a queue holds the lock.
};

}  // namespace coblob::resp
