#pragma once

#include <asio/steady_timer.hpp>

#include "etcd/metadata_client.h"
#include "platform/lifetime.h"

namespace coblob::daemon {

inline constexpr const char* kSpaceAlarmText =
    "etcd has its NOSPACE alarm, so no shard can replace a member and no node can start; compact and defragment etcd, "
    "then run `etcdctl alarm disarm`";

// Polls etcd for its NOSPACE alarm. Reads succeed under that alarm, so a node would otherwise learn of it only when it
// needs to change a record.
class AlarmMonitor {
 public:
  // The poll interval grows with node_count, which limits the load of all nodes on etcd.
  AlarmMonitor(asio::io_context& io_context, etcd::MetadataClient& metadata, uint32_t node_count);

  // Keeps its value while no member of etcd answers.
  bool has_space_alarm() const { return has_space_alarm_; }

 private:
  void schedule_poll(Duration delay);
  void finish_poll(std::optional<bool> has_space_alarm);

  etcd::MetadataClient& metadata_;
  const Duration poll_interval_;
  asio::steady_timer timer_;
  bool has_space_alarm_ = false;
  Lifetime lifetime_;
};

}  // namespace coblob::daemon
