#include "daemon/access_control.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

namespace coblob::daemon {
namespace {

sigset_t make_reload_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  return signals;
}

}  // namespace

AccessPolicy::AccessPolicy(std::vector<AccessRule> rules) : rules_(std::move(rules)) {
  for (const AccessRule& rule : rules_) {
    const std::optional<gid_t> group_id = find_group_id(rule.group);
    if (!group_id) {
      throw std::runtime_error(
          fmt::format("access[{}].group: the group '{}' does not exist", group_ids_.size(), rule.group));
    }
    group_ids_.push_back(*group_id);
  }
}

Outcome AccessPolicy::check_write(const PeerCredentials& peer, std::string_view key) const {
  if (rules_.empty()) return {};
  std::vector<std::string_view> writer_groups;
  for (size_t index = 0; index < rules_.size(); ++index) {
    if (std::ranges::none_of(rules_[index].write_prefixes,
                             [&](const std::string& prefix) { return key.starts_with(prefix); }))
      continue;
    if (std::ranges::find(peer.group_ids, group_ids_[index]) != peer.group_ids.end()) return {};
    writer_groups.push_back(rules_[index].group);
  }
  const std::string permission =
      writer_groups.empty() ? "to no group" : fmt::format("only to the group '{}'", fmt::join(writer_groups, "' or '"));
  return {Status::kPermissionDenied,
          fmt::format("user {} may not write or delete \"{}\": the [[access]] rules of this node permit that {}",
                      peer.user_id, absl::CHexEscape(std::string(key)), permission)};
}

void block_reload_signal() {
  const sigset_t signals = make_reload_signal_set();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

AccessControl::AccessControl(std::filesystem::path config_path, std::vector<AccessRule> rules)
    : config_path_(std::move(config_path)),
      policy_(std::move(rules)),
      thread_([this](const std::stop_token& stop_token) {
        pthread_setname_np(pthread_self(), "coblob-reload");
        const sigset_t signals = make_reload_signal_set();
        for (int signal = 0; sigwait(&signals, &signal) == 0 && !stop_token.stop_requested();) reload_rules();
      }) {}

AccessControl::~AccessControl() {
  thread_.request_stop();
  pthread_kill(thread_.native_handle(), SIGHUP);
}

Outcome AccessControl::check_write(const PeerCredentials& peer, std::string_view key) const {
  const std::lock_guard lock(mutex_);
  return policy_.check_write(peer, key);
}

void AccessControl::reload_rules() try {
  const std::vector<AccessRule> rules = load_config(config_path_).access_rules;
  AccessPolicy policy(rules);
  const std::lock_guard lock(mutex_);
  // Each rule only grants writes, so a truncated file permits more than the whole one only if it has lost all rules.
  if (policy_.has_rules() && !policy.has_rules()) {
    throw std::runtime_error(
        fmt::format("{} has no [[access]] rule; restart the daemon to remove the last rule", config_path_.string()));
  }
  policy_ = std::move(policy);
  spdlog::info("reloaded {} access rules from {}; other settings need a restart", rules.size(), config_path_.string());
} catch (const std::exception& error) {
  spdlog::error("cannot reload the access rules, so the previous ones stay in effect: {}", error.what());
}

}  // namespace coblob::daemon
