#pragma once

#include <set>

#include "simulator/cluster.h"

namespace coblob::simulator {

// One subscription of a worker, until its daemon exits. It checks that each event is true, settled and in order.
class Subscriber : public std::enable_shared_from_this<Subscriber> {
 public:
  static std::shared_ptr<Subscriber> subscribe(Cluster& cluster, DaemonProcess& daemon, const std::string& prefix);

  Subscriber(Cluster& cluster, DaemonProcess& daemon, std::string prefix)
      : cluster_(cluster), context_(cluster.context), daemon_(daemon), prefix_(std::move(prefix)) {}

  // Continues a subscription whose daemon has exited, and checks the order of the events across both.
  std::shared_ptr<Subscriber> resume_subscription(DaemonProcess& daemon) const;
  void unsubscribe();
  // Returns nullopt until the daemon has answered.
  std::optional<Status> get_status() const { return status_; }
  bool has_ended() const { return !daemon_.is_running() || status_.value_or(Status::kOk) != Status::kOk; }
  const std::vector<ChangeEvent>& get_events() const { return events_; }
  // Runs the simulation until each acknowledged write has its event or a gap, or else reports a violation.
  void check_completeness();

 private:
  void start_subscription(bool is_resumed);
  void record_event(const ChangeEvent& event);
  // With later_event, it considers only the earlier writes to that key.
  const WriteRecord* find_unreported_write(const ChangeEvent* later_event = nullptr) const;

  Cluster& cluster_;
  Context& context_;
  DaemonProcess& daemon_;
  const std::string prefix_;
  SubscriptionId id_ = 0;
  std::optional<Status> status_;
  TrueTime last_gap_time_{};  // Or that of the confirmation.
  // By shard, at the last gap. A list after it waits for the writes that a deposed owner has ordered meanwhile.
  std::map<ShardId, Epoch> gap_terms_;
  std::vector<ChangeEvent> events_;
  std::map<KeyIndex, std::set<Version>> versions_;
};

}  // namespace coblob::simulator
