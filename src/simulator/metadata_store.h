#pragma once

#include <array>

#include "simulator/context.h"
#include "simulator/etcd_data.h"

namespace coblob::simulator {

using EtcdIndex = uint32_t;
inline constexpr EtcdIndex kMainEtcd = 0;
inline constexpr EtcdIndex kSecondEtcd = 1;  // A copy of the main one, or a member that was restored alone.

// The model of the etcd clusters and of the hosts' access to them. An attempt with an unknown outcome may apply late.
class MetadataStore {
 public:
  using Callback = std::function<void(std::optional<TransactionResult>)>;

  // Totals over all attempts that an etcd has run.
  struct Usage {
    uint64_t transaction_count = 0;
    uint64_t returned_bytes = 0;  // Of keys and values.
  };

  explicit MetadataStore(Context& context);

  void run_transaction(HostIndex host, MetadataCall call, Callback callback);
  // Runs one attempt of call now, despite any outage or alarm.
  TransactionResult apply_call(const MetadataCall& call, EtcdIndex etcd = kMainEtcd);
  // Uses a random endpoint of host. A real daemon would wait for the end of an outage or an alarm.
  NodeIdAllocation allocate_node_id(HostIndex host, const std::string& node_name);

  // listener gets each call that fails without reaching etcd, so that a script can apply it late.
  void set_failure_listener(std::function<void(const MetadataCall&)> listener) {
    failure_listener_ = std::move(listener);
  }
  // Requests of host fail for duration from now. A zero duration ends the outage.
  void set_outage(HostIndex host, Duration duration) { hosts_[host].outage_end = context_.get_time() + duration; }
  // Sets the etcd clusters that the endpoints of host reach, in their order. The default is only the main one.
  void set_endpoints(HostIndex host, std::vector<EtcdIndex> endpoints) {
    hosts_[host].endpoints = std::move(endpoints);
  }
  // Transactions with a put fail for duration from now. A zero duration disarms the alarm.
  void set_space_alarm(Duration duration) { space_alarm_end_ = context_.get_time() + duration; }

  EtcdData& get_data(EtcdIndex etcd = kMainEtcd) { return data_[etcd]; }
  Revision get_revision() const { return data_[kMainEtcd].get_revision(); }
  const Usage& get_usage() const { return usage_; }
  // Requests in flight reach the new data.
  void replace_data(EtcdData data, EtcdIndex etcd = kMainEtcd);

 private:
  struct HostAccess {
    TrueTime outage_end{};
    std::vector<EtcdIndex> endpoints{kMainEtcd};
  };
  struct PendingCall {
    MetadataCall call;
    Callback callback;
    std::vector<EtcdIndex> endpoints;  // Those that have not been tried.
    std::optional<TransactionResult> unexpected_result;
  };

  void try_next_endpoint(PendingCall call);
  // Returns nullopt for an error.
  std::optional<TransactionResult> apply_attempt(EtcdIndex etcd, const MetadataCall& call);
  TransactionResult apply_transaction(EtcdIndex etcd, const MetadataTransaction& transaction, uint64_t attempt_id);
  uint64_t draw_attempt_id() { return context_.random.draw_bits() | 1; }
  void schedule_late_attempt(HostIndex host, const MetadataCall& call);
  void schedule_transfer(Scheduler::Action action);

  Context& context_;
  std::function<void(const MetadataCall&)> failure_listener_;
  std::vector<HostAccess> hosts_;
  std::array<EtcdData, 2> data_;
  Usage usage_;
  TrueTime space_alarm_end_{};
};

}  // namespace coblob::simulator
