#pragma once

#include <map>

#include "base/operations.h"
#include "simulator/checker.h"
#include "simulator/event_loop.h"
#include "simulator/simulated_cache.h"

namespace coblob::simulator {

class Cluster;

// What workers see of a coblobd process in either role: its cache and its operations.
class DaemonProcess {
 public:
  template <typename Outcome>
  using Callback = std::function<void(const Outcome&)>;

  // predecessor is the previous daemon on host.
  DaemonProcess(Cluster& cluster, HostIndex host, HostClock clock, NodeId id, DaemonIndex predecessor);
  virtual ~DaemonProcess() = default;

  // Freezes the daemon and its clock, as a hypervisor does. Workers notice that, and use no earlier lease.
  void suspend_host(Duration duration);

  NodeId get_id() const { return id_; }
  DaemonIndex get_index() const { return index_; }
  HostIndex get_host() const { return host_; }
  bool is_running() const { return !loop_.is_stopped(); }
  Time read_clock() const { return clock_.get_reading(context_.get_time()); }
  bool is_suspended() const { return clock_.is_stopped(); }
  // Returns when the clock had an earlier reading. Not while is_suspended.
  TrueTime get_true_time(Time reading) const;
  EventLoop& get_loop() { return loop_; }
  SimulatedCache& get_cache() { return cache_; }
  // Only while is_running.
  virtual OperationService& get_service() = 0;

  // Only while is_running. A callback runs inside the Node, so it must not submit an operation.
  void submit_read(ReadOperation operation, Callback<ReadOutcome> callback);
  void submit_write(WriteOperation operation, Callback<WriteOutcome> callback);
  void submit_list(ListOperation operation, Callback<ListOutcome> callback);

 protected:
  virtual Time advance_node(Time now) = 0;
  virtual void flush_output() = 0;
  virtual void report_clock_disruption() = 0;
  // Reports a violation if an operation would outlast its timeout because the node next runs at next_time.
  void check_operation_deadlines(Time next_time);
  // Fails the pending operations as the exit of the daemon does.
  void abort_operations();

  Cluster& cluster_;
  Context& context_;
  HostIndex host_;
  HostClock clock_;
  NodeId id_;
  EventLoop loop_;
  SimulatedCache cache_;
  DaemonIndex index_;
  HeapAllocator allocator_;

 private:
  struct PendingOperation {
    Time deadline = Time::max();
    std::function<void()> abort;
  };

  template <typename StartFunction, typename Operation, typename Outcome>
  void submit_operation(StartFunction start, Operation operation, Callback<Outcome> callback, Status status_after_exit);

  std::map<Time, Duration> suspensions_;  // By the reading at which the clock stood still.
  std::map<uint64_t, PendingOperation> pending_operations_;
  Time min_operation_deadline_ = kDistantFuture;  // No deadline in pending_operations_ is earlier.
  uint64_t next_operation_id_ = 0;
};

}  // namespace coblob::simulator
