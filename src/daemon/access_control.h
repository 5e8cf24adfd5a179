#pragma once

#include <mutex>
#include <thread>

#include "coblob/result.h"
#include "daemon/config.h"
#include "platform/credentials.h"

namespace coblob::daemon {

// The [[access]] rules of a config, with the group IDs of this machine.
class AccessPolicy {
 public:
  // Throws std::runtime_error if a group does not exist.
  explicit AccessPolicy(std::vector<AccessRule> rules);

  bool has_rules() const { return !rules_.empty(); }
  // Returns kPermissionDenied, with the cause, unless peer may write every key that starts with key.
  Outcome check_write(const PeerCredentials& peer, std::string_view key) const;

 private:
  std::vector<AccessRule> rules_;
  std::vector<gid_t> group_ids_;  // One per rule.
};

// Blocks SIGHUP, so that only AccessControl receives it. Call it before the process starts a thread.
void block_reload_signal();

// Holds the AccessPolicy, and replaces it on SIGHUP. A thread does that, because the lookup of a group can block.
class AccessControl {
 public:
  AccessControl(std::filesystem::path config_path, std::vector<AccessRule> rules);
  ~AccessControl();

  Outcome check_write(const PeerCredentials& peer, std::string_view key) const;

 private:
  void reload_rules();

  const std::filesystem::path config_path_;
  mutable std::mutex mutex_;
  AccessPolicy policy_;
  std::jthread thread_;
};

}  // namespace coblob::daemon
