#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// The model of libcoblob in one worker. The Checker sees each call and its outcome.
// Callbacks run as separate events, so they may start further operations.
class Client {
 public:
  template <typename Outcome>
  using Callback = Daemon::Callback<Outcome>;

  Client(Cluster& cluster, HostIndex host) : cluster_(cluster), context_(cluster.context), host_(host) {}

  HostIndex get_host() const { return host_; }

  // Reads the cache, even if its daemon is paused or dead, and calls read_from_daemon on a miss.
  void read_key(const ClientRead& request, Callback<ReadOutcome> callback);
  void read_from_daemon(const ClientRead& request, Callback<ReadOutcome> callback);
  void write_key(const ClientWrite& request, Callback<WriteOutcome> callback);
  void list_keys(const ListOperation& operation, Callback<ListOutcome> callback);
  void sync_writes(Duration timeout, Callback<ListOutcome> callback);
  // nullopt deletes the policy.
  void update_policy(const std::string& prefix, const std::optional<Policy>& policy, Duration timeout,
                     Callback<WriteOutcome> callback);
  void list_policies(Callback<ListOutcome> callback);

 private:
  // Attaches to the host's running daemon. Without one, it fails the operation and returns false.
  template <typename Outcome>
  bool attach_or_fail(const Callback<Outcome>& callback);
  template <typename Outcome>
  void schedule_callback(const Callback<Outcome>& callback, const Outcome& outcome);
  // Makes later syncs compare with the history ID of daemon.
  void adopt_history(DaemonProcess& daemon);
  void trace_read(NodeId node, const ClientRead& request, std::string_view result) const;

  Cluster& cluster_;
  Context& context_;
  HostIndex host_;
  DaemonProcess* daemon_ = nullptr;
  HistoryId sync_history_id_ = 0;
  uint32_t sync_reset_count_ = 0;  // Of the Checker, when sync_history_id_ was set.
};

// Receives the outcome of one operation of a Client, for code that runs outside the events of the simulation.
template <typename Outcome>
class Future {
 public:
  explicit Future(Context& context) : context_(context) {}

  Client::Callback<Outcome> get_callback() const {
    return [destination = outcome_](const Outcome& outcome) { *destination = outcome; };
  }
  bool is_ready() const { return outcome_->has_value(); }
  // Runs the simulation until the outcome arrives. The status is kTimeout if a violation comes first.
  Outcome wait_for_outcome() const {
    context_.run_until([this] { return is_ready(); }, 2 * kDefaultTimeout);
    return outcome_->value_or(Outcome{.status = Status::kTimeout});
  }

 private:
  Context& context_;
  std::shared_ptr<std::optional<Outcome>> outcome_ = std::make_shared<std::optional<Outcome>>();
};

}  // namespace coblob::simulator
