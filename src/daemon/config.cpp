#include "daemon/config.h"

#include <fmt/format.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <asio/ip/host_name.hpp>
#include <regex>

#include "base/key_hash.h"
#include "daemon/config_file.h"
#include "mirror/layout.h"
#include "platform/dns_name.h"
#include "protocol/common/child_barrier.h"
#include "protocol/common/environment.h"
#include "transport/address.h"

namespace coblob::daemon {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kShardsPerNode = 8;
constexpr uint32_t kMinNodeCount = 3;
constexpr uint32_t kMaxShardCount = 65'536;
constexpr uint64_t kDefaultMemoryBytes = uint64_t{1} << 30;
constexpr uint64_t kMinMemoryBytes = 16 << 20;  // The limits of mirror::MirrorFile.
constexpr Duration kMinTimeout = 10ms;

void read_node_section(ConfigFile& file, DaemonConfig& config) {
  config.node.name = config.node.failure_domain = asio::ip::host_name();
  file.read_choice("node.role", config.role, {{"storage", NodeRole::kStorage}, {"cache", NodeRole::kCache}});
  file.read_string("node.name", config.node.name);
  file.read_string("node.failure_domain", config.node.failure_domain);
  file.read_path("node.socket", config.socket_path);
  file.read_string("node.socket_group", config.socket_group);
  file.read_path("node.state_directory", config.state_directory);

  std::string mode = fmt::format("{:o}", config.socket_mode);
  file.read_string("node.socket_mode", mode);
  if (!std::regex_match(mode, std::regex("0?[0-7]{3}"))) {
    file.reject_value("node.socket_mode", R"(expected octal permissions such as "0660")");
  }
  config.socket_mode = std::stoi(mode, nullptr, 8);
}

std::vector<AccessRule> read_access_rules(ConfigFile& file) {
  std::vector<AccessRule> rules(file.count_tables("access"));
  for (size_t index = 0; index < rules.size(); ++index) {
    file.read_string(fmt::format("access[{}].group", index), rules[index].group);
    file.read_strings(fmt::format("access[{}].write_prefixes", index), rules[index].write_prefixes,
                      /*may_be_empty=*/true);
  }
  return rules;
}

void check_access_rules(const ConfigFile& file, const std::vector<AccessRule>& rules) {
  for (size_t index = 0; index < rules.size(); ++index) {
    const std::string table = fmt::format("access[{}]", index);
    if (rules[index].group.empty())
      file.reject_conflict(table + ".group", table, "expected the name or number of a Unix group");
    const std::string key = table + ".write_prefixes";
    if (!file.has_key(key))
      file.reject_conflict(key, table, R"(expected key prefixes, such as ["curves/"], or [""] for all keys)");
    for (const std::string& prefix : rules[index].write_prefixes) {
      if (prefix.size() > kMaxKeySize) file.reject_value(key, fmt::format("a key has at most {} bytes", kMaxKeySize));
      if (prefix.ends_with('*')) file.reject_value(key, R"(a prefix is not a pattern; remove the "*")");
    }
  }
}

void read_cluster_section(ConfigFile& file, DaemonConfig& config) {
  protocol::ClusterSettings& cluster = config.node.cluster;
  file.read_string("cluster.name", config.transport.cluster_name);
  file.read_integer("cluster.expected_node_count", config.node.expected_node_count, kMinNodeCount,
                    kMaxShardCount / kShardsPerNode);
  cluster.shard_count = kShardsPerNode * config.node.expected_node_count;
  file.read_integer("cluster.shard_count", cluster.shard_count, 1, kMaxShardCount);
  file.read_duration("cluster.cache_lease", cluster.cache_lease, kMinTimeout);
  file.read_duration("cluster.ownership_lease", cluster.ownership_lease, kMinTimeout);
  config.mirror.shard_count = cluster.shard_count;
  // A late or failed node blocks workers and delays writes for less than a cache lease.
  config.mirror.min_refill_duration = cluster.cache_lease;
  config.etcd.key_prefix = fmt::format("/coblob/{}/", config.transport.cluster_name);
}

void read_protocol_section(ConfigFile& file, protocol::NodeConfig& node) {
  constexpr uint64_t kMaxMessageSize = protocol::kMaxFrameSize / 4;
  for (const char* key : {"protocol.backfill_page_bytes", "protocol.exclude_slow_sharers",
                          "protocol.refill_bytes_per_second", "protocol.relay_batching"}) {
    file.reject_removed_key(key, "congestion control now decides this; delete the line");
  }
  file.read_duration("protocol.suspicion_timeout", node.node_lease, kMinTimeout);
  file.read_duration("protocol.drain_timeout", node.drain_timeout, kMinTimeout);
  file.read_duration("protocol.rebalance_delay", node.rebalance_delay, 0s);
  file.read_duration("protocol.departed_node_retention", node.departed_node_retention, 1s);
  file.read_duration("protocol.backfill_delay", node.backfill_delay, 0s);
  file.read_size("protocol.backfill_delay_min_bytes", node.backfill_delay_min_bytes, 0);
  file.read_size("protocol.backfill_bytes_per_second", node.backfill_bytes_per_second, 1);
  file.read_integer("protocol.max_pending_operations", node.max_pending_operations, 1, UINT32_MAX);
  file.read_integer("protocol.max_directory_entries", node.max_directory_entries, 1, UINT32_MAX);
  file.read_size("protocol.max_inline_value_size", node.max_inline_value_size, 0, kMaxMessageSize);
  file.read_boolean("protocol.refill", node.refill);
  file.read_integer("protocol.relay_depth", node.relay_depth, 0, 4);
  file.read_integer("protocol.relays_per_group", node.relays_per_group, 1, UINT32_MAX);
  file.read_integer("protocol.relay_chain_length", node.relay_chain_length, 1, UINT32_MAX);
  file.read_size("protocol.direct_round_bytes_per_second", node.direct_round_bytes_per_second, 0);
  file.read_integer("protocol.relay_min_sharers", node.relay_min_sharers, 1, UINT32_MAX);
}

void read_cache_section(ConfigFile& file, protocol::NodeConfig& node) {
  file.read_strings("cache.seed_addresses", node.seed_addresses);
  file.read_integer("cache.max_child_count", node.max_child_count, 0, protocol::kMaxChildCount);
}

void read_memory_section(ConfigFile& file, DaemonConfig& config) {
  struct Budget {
    const char* key;
    uint64_t percentage;
    uint64_t& bytes;
  };
  const bool has_replicas = config.role == NodeRole::kStorage;
  if (!has_replicas && file.has_key("memory.replicas"))
    file.reject_value("memory.replicas", R"(a node with node.role = "cache" holds no replicas)");
  const std::array<Budget, 4> budgets = {{{"memory.replicas", has_replicas ? 55U : 0U, config.node.replica_bytes},
                                          {"memory.cache", has_replicas ? 30U : 85U, config.mirror.cache_bytes},
                                          {"memory.staging", 10, config.node.staging_bytes},
                                          {"memory.pins", 5, config.mirror.pin_bytes}}};
  uint64_t given_bytes = 0;
  uint64_t unset_percentage = 0;
  for (const Budget& budget : budgets) {
    budget.bytes = 0;
    file.read_size(budget.key, budget.bytes, 1);
    given_bytes += budget.bytes;
    if (budget.bytes == 0) unset_percentage += budget.percentage;
  }
  uint64_t& total_bytes = config.mirror.memory_bytes;
  total_bytes =
      unset_percentage == 0 ? std::clamp(given_bytes, kMinMemoryBytes, mirror::kMaxFileSize) : kDefaultMemoryBytes;
  file.read_size("memory.total", total_bytes, kMinMemoryBytes, mirror::kMaxFileSize);
  if (given_bytes + unset_percentage > total_bytes) {
    const Budget& largest = *std::ranges::max_element(budgets, {}, [](const Budget& budget) { return budget.bytes; });
    file.reject_conflict("memory.total", largest.key,
                         fmt::format("{} bytes are too few for the given budgets, which sum to {} bytes{}", total_bytes,
                                     given_bytes, unset_percentage ? ", and the others" : ""));
  }
  for (const Budget& budget : budgets) {
    if (budget.bytes == 0 && budget.percentage != 0)
      budget.bytes = (total_bytes - given_bytes) * budget.percentage / unset_percentage;
  }
  config.node.total_bytes = total_bytes;
  config.mirror.replica_bytes = config.node.replica_bytes;
}

void read_persistence_section(ConfigFile& file, DaemonConfig& config) {
  constexpr uint64_t kMinSegmentBytes = 1 << 20;
  constexpr uint64_t kMinSegmentCount = 16;
  protocol::PersistenceSettings& settings = config.node.persistence;
  file.read_boolean("persistence.enabled", settings.is_enabled);
  config.persistence_directory = config.state_directory + "/log";
  file.read_path("persistence.directory", config.persistence_directory);
  file.read_duration("persistence.flush_interval", settings.flush_interval, 1ms);
  file.read_duration("persistence.max_lag", settings.max_lag, 100ms);
  if (settings.max_lag < 2 * settings.flush_interval) {
    file.reject_conflict("persistence.max_lag", "persistence.flush_interval",
                         fmt::format("{} ms is less than twice persistence.flush_interval, which is {} ms",
                                     settings.max_lag / 1ms, settings.flush_interval / 1ms));
  }
  settings.segment_bytes =
      std::clamp(config.node.replica_bytes / kMinSegmentCount, kMinSegmentBytes, settings.segment_bytes);
  settings.max_queue_bytes = std::max(config.node.staging_bytes, settings.segment_bytes);
}

void read_tuning_sections(ConfigFile& file, DaemonConfig& config) {
  file.read_boolean("mirror.use_huge_pages", config.mirror.use_huge_pages);
  file.read_boolean("mirror.poison_freed_values", config.mirror.poison_freed_values);
  file.read_choice(
      "scheduling.policy", config.scheduling.policy,
      {{"inherit", SchedulingPolicy::kInherit}, {"nice", SchedulingPolicy::kNice}, {"fifo", SchedulingPolicy::kFifo}});
  file.read_integer("scheduling.nice", config.scheduling.nice_increment, -20, 19);
  if (config.scheduling.policy != SchedulingPolicy::kInherit)
    config.transport.handshake_nice_increment = config.scheduling.nice_increment;
  file.read_integer("scheduling.busy_poll_microseconds", config.scheduling.busy_poll_microseconds, 0, 1000);
  file.read_integer("scheduling.batch_interval_microseconds", config.scheduling.batch_interval_microseconds, 0, 2000);
  file.read_choice("log.level", config.log_level,
                   {{"debug", spdlog::level::debug},
                    {"info", spdlog::level::info},
                    {"warning", spdlog::level::warn},
                    {"error", spdlog::level::err}});
}

struct SecuritySettings {
  TlsFiles tls;
  bool allows_plain_peers = false;
  bool allows_plain_etcd = false;
};

constexpr std::array kTlsKeys = {std::pair("tls.ca_file", &TlsFiles::ca_file),
                                 std::pair("tls.certificate_file", &TlsFiles::certificate_file),
                                 std::pair("tls.key_file", &TlsFiles::key_file)};

SecuritySettings read_network_sections(ConfigFile& file, DaemonConfig& config) {
  SecuritySettings security;
  file.read_string("peer.listen", config.transport.listen_address);
  file.read_string("peer.advertise", config.transport.advertised_address);
  file.read_boolean("peer.allow_plain_tcp", security.allows_plain_peers);
  file.read_strings("etcd.endpoints", config.etcd.endpoints);
  for (const std::string& endpoint : config.etcd.endpoints) config.node.etcd_endpoints_hash += hash_key(endpoint);
  file.read_boolean("etcd.allow_plain_tcp", security.allows_plain_etcd);
  file.read_string("admin.listen", config.admin_address);
  for (const auto& [key, member] : kTlsKeys) file.read_path(key, security.tls.*member);
  config.transport.wire_version = protocol::kWireVersion;
  config.transport.max_frame_size = protocol::kMaxFrameSize;
  // A network that needs a longer suspicion timeout needs longer connection timeouts too.
  const Duration default_timeout = protocol::NodeConfig().node_lease;
  const int64_t timeout_factor = std::max(config.node.node_lease, default_timeout) / default_timeout;
  for (Duration* timeout : {&config.transport.connect_timeout, &config.transport.acknowledgement_timeout,
                            &config.transport.stall_timeout}) {
    *timeout *= timeout_factor;
  }
  return security;
}

std::optional<TlsFiles> check_tls_files(const ConfigFile& file, const TlsFiles& tls) {
  if (tls.ca_file.empty() && tls.certificate_file.empty() && tls.key_file.empty()) return std::nullopt;
  for (const auto& [key, member] : kTlsKeys) {
    if ((tls.*member).empty()) file.reject_conflict(key, "tls", "[tls] needs ca_file, certificate_file and key_file");
  }
  return tls;
}

struct AddressKind {
  bool is_loopback = false;
  bool is_wildcard = false;
  bool has_port = false;  // Port 0 selects any free one.
};

AddressKind classify_address(const ConfigFile& file, const std::string& key, const std::string& address) {
  transport::HostAndPort parts;
  try {
    parts = transport::parse_address(address);
  } catch (const std::runtime_error&) {
    file.reject_value(key, "expected HOST:PORT with a port from 0 to 65535");
  }
  asio::error_code error;
  const asio::ip::address ip_address = asio::ip::make_address(parts.host, error);
  if (!error) return {ip_address.is_loopback(), ip_address.is_unspecified(), parts.port != 0};
  if (!is_dns_name(parts.host)) {
    file.reject_value(key, "expected HOST:PORT or [IPV6]:PORT, where HOST is an IPv4 address or a DNS name");
  }
  return {.is_loopback = parts.host == "localhost", .has_port = parts.port != 0};
}

void check_peer_addresses(const ConfigFile& file, const transport::TransportOptions& options, bool allows_plain_tcp) {
  const auto check_address = [&](const std::string& key, const std::string& address) {
    const AddressKind kind = classify_address(file, key, address);
    if (!kind.is_loopback && !options.tls && !allows_plain_tcp) {
      file.reject_value(
          key, "an address outside loopback needs [tls], which `coblob init` writes, or peer.allow_plain_tcp = true");
    }
    return kind;
  };
  AddressKind kind = check_address("peer.listen", options.listen_address);
  if (!options.advertised_address.empty()) kind = check_address("peer.advertise", options.advertised_address);
  if (kind.is_wildcard)
    file.reject_conflict("peer.advertise", "peer.listen", "other nodes cannot connect to a wildcard address");
  if (!options.advertised_address.empty() && !kind.has_port) {
    file.reject_value("peer.advertise", "other nodes cannot connect to port 0");
  }
}

void check_seed_addresses(const ConfigFile& file, const DaemonConfig& config, bool allows_plain_tcp) {
  const std::string key = "cache.seed_addresses";
  if (config.node.seed_addresses.empty())
    file.reject_conflict(key, "node.role",
                         R"(expected the peer addresses of storage nodes, such as ["10.0.0.1:7400"])");
  for (const std::string& address : config.node.seed_addresses) {
    const AddressKind kind = classify_address(file, key, address);
    if (kind.is_wildcard || !kind.has_port) file.reject_value(key, "cannot connect to a wildcard address or to port 0");
    if (!kind.is_loopback && !config.transport.tls && !allows_plain_tcp) {
      file.reject_value(
          key, "an address outside loopback needs [tls], which `coblob init` writes, or peer.allow_plain_tcp = true");
    }
  }
}

// Returns true if the endpoints use https.
bool check_etcd_endpoints(const ConfigFile& file, const DaemonConfig& config, bool allows_plain_tcp) {
  const std::string key = "etcd.endpoints";
  const bool uses_https = config.etcd.endpoints.front().starts_with("https://");
  const std::regex pattern(
      fmt::format(R"({}://((\[[[:xdigit:]:.]{{2,45}}\]|[\w.-]{{1,255}}):\d{{1,5}})/?)", uses_https ? "https" : "http"));
  for (const std::string& endpoint : config.etcd.endpoints) {
    std::smatch match;
    if (!std::regex_match(endpoint, match, pattern)) {
      file.reject_value(
          key, "expected either http://HOST:PORT or https://HOST:PORT for all endpoints, with [IPV6] in brackets");
    }
    const AddressKind kind = classify_address(file, key, match[1]);
    if (!kind.has_port) file.reject_value(key, "expected a port from 1 to 65535");
    if (!kind.is_loopback && !uses_https && !allows_plain_tcp) {
      file.reject_value(key, "an endpoint outside loopback needs https or etcd.allow_plain_tcp = true");
    }
  }
  if (uses_https && !config.transport.tls) file.reject_value(key, "https needs [tls], which `coblob init` writes");
  return uses_https;
}

void check_name(const ConfigFile& file, const std::string& key, const std::string& name) {
  if (!std::regex_match(name, std::regex(R"([\w.-]{1,255})"))) {
    file.reject_value(key, "expected 1 to 255 letters, digits, '.', '_' or '-'");
  }
}

void check_node_settings(const ConfigFile& file, const DaemonConfig& config) {
  check_name(file, "cluster.name", config.transport.cluster_name);
  check_name(file, "node.name", config.node.name);
  check_name(file, "node.failure_domain", config.node.failure_domain);
  if (config.socket_path.size() >= sizeof(sockaddr_un::sun_path)) {
    file.reject_value("node.socket", fmt::format("the absolute path has {} bytes, but a Unix socket allows {}",
                                                 config.socket_path.size(), sizeof(sockaddr_un::sun_path) - 1));
  }
  if (config.node.node_lease >= config.node.cluster.ownership_lease) {
    file.reject_conflict("protocol.suspicion_timeout", "cluster.ownership_lease",
                         fmt::format("{} ms is not below cluster.ownership_lease, which is {} ms",
                                     config.node.node_lease / 1ms, config.node.cluster.ownership_lease / 1ms));
  }
  if (!config.admin_address.empty()) classify_address(file, "admin.listen", config.admin_address);
}

DaemonConfig read_config(ConfigFile file) {
  DaemonConfig config;
  read_node_section(file, config);
  config.access_rules = read_access_rules(file);
  read_cluster_section(file, config);
  read_protocol_section(file, config.node);
  read_cache_section(file, config.node);
  read_memory_section(file, config);
  read_persistence_section(file, config);
  read_tuning_sections(file, config);
  const SecuritySettings security = read_network_sections(file, config);
  // A misspelled key is reported before the inconsistencies that it causes.
  file.reject_unknown_keys();

  check_node_settings(file, config);
  check_access_rules(file, config.access_rules);
  config.transport.tls = check_tls_files(file, security.tls);
  if (config.role == NodeRole::kCache) {
    config.node.persistence.is_enabled = false;  // It has no replicas.
    config.transport.accepts_connections = false;
    check_seed_addresses(file, config, security.allows_plain_peers);
    return config;
  }
  if (!config.node.seed_addresses.empty()) file.reject_value("cache.seed_addresses", R"(it needs node.role = "cache")");
  check_peer_addresses(file, config.transport, security.allows_plain_peers);
  if (check_etcd_endpoints(file, config, security.allows_plain_etcd)) config.etcd.tls = config.transport.tls;
  return config;
}

}  // namespace

DaemonConfig load_config(const std::filesystem::path& path) { return read_config(ConfigFile(path)); }

DaemonConfig parse_config(const std::filesystem::path& path, const std::string& text) {
  return read_config(ConfigFile(path, text));
}

}  // namespace coblob::daemon
