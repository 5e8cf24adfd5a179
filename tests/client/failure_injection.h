// Fails the allocations, mappings, descriptors and thread starts of this process, on all its threads.
#pragma once

#include <chrono>
#include <functional>

namespace coblob::test {

// Selects the operations that fail: the one with this index and, if is_persistent, all later ones.
struct FailurePoint {
  int index = 0;
  bool is_persistent = false;
};

// A forked child continues the count of its parent.
void start_injection(FailurePoint point);
void stop_injection();

// Each later mmap of a file waits for delay before it returns.
void set_file_mapping_delay(std::chrono::milliseconds delay);

// While is_suspended, each new ppoll blocks before it starts.
void set_polls_suspended(bool is_suspended);
int get_suspended_poll_count();

// Runs scenario with each FailurePoint until it no longer reaches that index.
void run_at_each_failure_point(const std::function<void(FailurePoint)>& scenario);

}  // namespace coblob::test
