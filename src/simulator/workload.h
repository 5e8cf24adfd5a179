#pragma once

#include <deque>

#include "simulator/client.h"
#include "simulator/counter_workload.h"
#include "simulator/policy_workload.h"
#include "simulator/subscriber.h"

namespace coblob::simulator {

// Workers on every host that start random operations at random times, without waiting for earlier ones.
class Workload {
 public:
  // Called when a read or write with the default timeout finishes.
  using OperationObserver = std::function<void(HostIndex, KeyIndex, TrueTime start_time, Status)>;

  explicit Workload(Cluster& cluster);

  void start_workers();
  void stop_workers() { is_stopped_ = true; }
  bool is_idle() const;
  // Call it when the cluster is healthy. Awaits the long writes, and lets each worker sync after an accepted loss.
  void finish_workers();
  // Call it when the cluster is healthy and idle.
  void check_subscriptions();
  // The same. It then deletes the policies.
  void check_policies() { policies_.check_usage_and_delete(); }
  void set_observer(OperationObserver observer) { observer_ = std::move(observer); }

 private:
  struct Worker {
    Client client;
    uint32_t pending_count = 0;
    bool has_long_write = false;  // It can span an accepted loss, and is not part of pending_count.
    std::shared_ptr<Subscriber> subscriber;
  };

  void schedule_operation(Worker& worker);
  void start_operation(Worker& worker);
  void update_subscription(Worker& worker, DaemonProcess& daemon);
  void start_read(Worker& worker, OperationKind kind);
  void start_write(Worker& worker, OperationKind kind);
  void start_list(Worker& worker, const ListOperation& operation);
  template <typename Outcome>
  Client::Callback<Outcome> make_callback(Worker& worker, KeyIndex key, Duration timeout);
  KeyIndex draw_key(KeyIndex first_key);
  Duration draw_timeout();

  Cluster& cluster_;
  Context& context_;
  Random& random_;
  CounterWorkload counters_;
  PolicyWorkload policies_{cluster_};
  std::deque<Worker> workers_;
  OperationObserver observer_;
  bool is_stopped_ = false;
};

}  // namespace coblob::simulator
