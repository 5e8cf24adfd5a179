#pragma once

#include <map>

#include "simulator/client.h"

namespace coblob::simulator {

// Sets and deletes the policies of nested prefixes, with quotas of a few blobs.
class PolicyWorkload {
 public:
  explicit PolicyWorkload(Cluster& cluster) : cluster_(cluster), context_(cluster.context) {}

  void start_update(Client& client, const std::function<void()>& finish);
  // Requires a healthy and idle cluster. Each node must come to report the use that a listing shows.
  void check_usage_and_delete();

 private:
  // Returns nullopt if an operation fails.
  std::optional<std::vector<PolicyInfo>> list_policies(HostIndex host);
  bool has_exact_usage(HostIndex host);

  Cluster& cluster_;
  Context& context_;
  std::map<HostIndex, Client> clients_;
  TrueTime next_update_time_{};
  bool has_updates_ = false;
};

}  // namespace coblob::simulator
