#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cli/commands.h"
#include "cli/host_list.h"
#include "cli/options.h"
#include "cluster/credentials.h"
#include "cluster/node_config.h"
#include "cluster/text_file.h"
#include "daemon/config.h"

namespace coblob::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSharedConfigFileName = "shared.toml";
constexpr const char* kNodeConfigFileName = "coblobd.toml";
// In admin.listen of the shared config, it stands for the host on which each node listens for its peers.
constexpr const char* kHostPlaceholder = "{host}";

constexpr const char* kEtcdEnvironment = R"(ETCD_NAME={name}
ETCD_DATA_DIR=/var/lib/etcd/coblob
ETCD_LISTEN_CLIENT_URLS=https://{listen_host}:{client_port}
ETCD_ADVERTISE_CLIENT_URLS=https://{host}:{client_port}
ETCD_LISTEN_PEER_URLS=https://{listen_host}:{peer_port}
ETCD_INITIAL_ADVERTISE_PEER_URLS=https://{host}:{peer_port}
ETCD_INITIAL_CLUSTER={members}
ETCD_AUTO_COMPACTION_RETENTION=1h
)";

constexpr const char* kEtcdTlsEnvironment = R"({0}_CLIENT_CERT_AUTH=true
{0}_TRUSTED_CA_FILE=/etc/etcd/{1}
{0}_CERT_FILE=/etc/etcd/{2}
{0}_KEY_FILE=/etc/etcd/{3}
)";

struct InitArguments {
  fs::path directory;
  std::vector<std::string> node_hosts;
  std::string node_list_path;
  std::vector<std::string> etcd_hosts;
  uint64_t memory_bytes = 0;
  std::vector<std::string> config_overrides;
  uint16_t peer_port = 7400;
  uint16_t etcd_port = 2379;
  bool should_expose_metrics = false;
  bool should_write_cache_config = false;
};

std::string format_url_host(const std::string& host) {
  return host.find(':') == std::string::npos ? host : "[" + host + "]";
}

// On its own machine, a DNS name often resolves to a loopback address.
std::string get_listen_host(const std::string& host) {
  return cluster::is_ip_address(host) ? format_url_host(host) : "0.0.0.0";
}

std::vector<std::string> read_hosts(const char* option, const std::vector<std::string>& arguments,
                                    const std::string& list_path = {}) {
  HostList list;
  for (const std::string& argument : arguments) list.add_host(argument, option);
  if (!list_path.empty()) list.add_file(list_path);
  return list.get_hosts();
}

void write_etcd_files(const InitArguments& arguments) {
  const std::vector<std::string>& hosts = arguments.etcd_hosts;
  const int peer_port = arguments.etcd_port + 1;
  std::vector<std::string> members;
  for (size_t index = 0; index < hosts.size(); ++index) {
    members.push_back(fmt::format("etcd{}=https://{}:{}", index, format_url_host(hosts[index]), peer_port));
  }
  for (size_t index = 0; index < hosts.size(); ++index) {
    std::string text = fmt::format(kEtcdEnvironment, fmt::arg("name", fmt::format("etcd{}", index)),
                                   fmt::arg("host", format_url_host(hosts[index])),
                                   fmt::arg("listen_host", get_listen_host(hosts[index])),
                                   fmt::arg("client_port", arguments.etcd_port), fmt::arg("peer_port", peer_port),
                                   fmt::arg("members", fmt::to_string(fmt::join(members, ","))));
    for (const char* prefix : {"ETCD", "ETCD_PEER"}) {
      text += fmt::format(kEtcdTlsEnvironment, prefix, cluster::kAuthorityFileName, cluster::kCertificateFileName,
                          cluster::kPrivateKeyFileName);
    }
    const fs::path directory = arguments.directory / "etcd" / hosts[index];
    fs::create_directories(directory);
    cluster::issue_certificate(arguments.directory, hosts[index], directory, cluster::CertificateRole::kEtcdMember);
    cluster::write_text_file(directory / "etcd.env", text);
  }
}

toml::table make_shared_config(const InitArguments& arguments, int64_t node_count) {
  toml::array endpoints;
  for (const std::string& host : arguments.etcd_hosts) {
    endpoints.push_back(fmt::format("https://{}:{}", format_url_host(host), arguments.etcd_port));
  }
  toml::table config{{"cluster", toml::table{{"expected_node_count", node_count}}},
                     {"memory", cluster::make_memory_section(arguments.memory_bytes)},
                     {"etcd", toml::table{{"endpoints", endpoints}}},
                     // SCHED_FIFO is safe with one daemon per machine, and unlike nice it works across cgroups.
                     {"scheduling", toml::table{{"policy", "fifo"}}},
                     {"tls", cluster::make_tls_section()}};
  if (arguments.should_expose_metrics) {
    config.insert("admin", toml::table{{"listen", fmt::format("{}:7401", kHostPlaceholder)}});
  }
  cluster::apply_overrides(arguments.config_overrides, config);
  return config;
}

toml::table make_node_config(toml::table config, const std::string& host, uint16_t peer_port) {
  cluster::apply_overrides({fmt::format("node.name='{}'", absl::StrReplaceAll(host, {{":", "_"}})),
                            fmt::format("peer.listen='{}:{}'", get_listen_host(host), peer_port),
                            fmt::format("peer.advertise='{}:{}'", format_url_host(host), peer_port)},
                           config);
  if (toml::value<std::string>* address = config["admin"]["listen"].as_string()) {
    *address = absl::StrReplaceAll(address->get(), {{kHostPlaceholder, get_listen_host(host)}});
  }
  return config;
}

void check_node_configs(const InitArguments& arguments, const toml::table& shared_config,
                        const std::vector<std::string>& hosts) {
  for (const std::string& host : hosts) {
    // The path is that on the node, where a relative node.socket must fit in a socket address.
    try {
      daemon::parse_config(fs::path("/etc/coblob") / kNodeConfigFileName,
                           cluster::format_config(make_node_config(shared_config, host, arguments.peer_port)));
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("the config of node {} would be invalid: {}", host, error.what()));
    }
  }
}

void write_cluster_files(const InitArguments& arguments, const std::vector<std::string>& hosts) {
  const size_t node_count = hosts.size();
  if (arguments.etcd_hosts.empty()) throw std::runtime_error("a new cluster requires --etcd");
  if (node_count < cluster::kMinNodeCount) {
    throw std::runtime_error(
        fmt::format("a new cluster requires at least {} nodes, not {}", cluster::kMinNodeCount, node_count));
  }
  if (fs::exists(arguments.directory) && !fs::is_empty(arguments.directory)) {
    throw std::runtime_error(
        fmt::format("{} is not empty and has no {}", arguments.directory.string(), kSharedConfigFileName));
  }
  const toml::table config = make_shared_config(arguments, node_count);
  check_node_configs(arguments, config, hosts);
  fs::create_directories(arguments.directory);
  cluster::create_certificate_authority(arguments.directory);
  write_etcd_files(arguments);
  cluster::write_text_file(arguments.directory / kSharedConfigFileName, cluster::format_config(config));
}

// Returns the port on which other machines reach the metrics of each node, if there is one.
std::optional<std::string> find_metrics_port(const toml::table& shared_config) {
  const std::string address = shared_config["admin"]["listen"].value_or("");
  const size_t colon_index = address.rfind(':');
  const std::string host = address.substr(0, colon_index);
  if (host != kHostPlaceholder && host != "0.0.0.0" && host != "[::]") return std::nullopt;
  return address.substr(colon_index + 1);
}

void write_node_files(const InitArguments& arguments, const toml::table& shared_config, const std::string& host) {
  if (const std::optional<std::string> port = find_metrics_port(shared_config)) {
    const nlohmann::json group = {{"targets", {format_url_host(host) + ":" + *port}}};
    fs::create_directories(arguments.directory / "prometheus");
    cluster::write_text_file(arguments.directory / "prometheus" / (host + ".json"), "[" + group.dump() + "]\n");
  }
  const fs::path directory = arguments.directory / "nodes" / host;
  fs::create_directories(directory);
  cluster::issue_certificate(arguments.directory, host, directory);
  cluster::write_text_file(directory / kNodeConfigFileName,
                           cluster::format_config(make_node_config(shared_config, host, arguments.peer_port)));
}

std::set<std::string> list_canonical_hosts(const fs::path& nodes_directory) {
  std::set<std::string> hosts;
  if (!fs::exists(nodes_directory)) return hosts;
  for (const fs::directory_entry& entry : fs::directory_iterator(nodes_directory)) {
    if (fs::exists(entry.path() / kNodeConfigFileName)) hosts.insert(get_canonical_host(entry.path().filename()));
  }
  return hosts;
}

toml::table read_shared_config(const std::string& path) {
  try {
    return toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("{}:{}: invalid TOML: {}", path, error.source().begin.line, error.description()));
  }
}

// All cache-only machines share these files, and each takes its host name as node.name.
void write_cache_files(const InitArguments& arguments, toml::table config) {
  const fs::path directory = arguments.directory / "cache";
  if (fs::exists(directory / kNodeConfigFileName))
    return fmt::print("Kept the files for cache-only nodes in {}; delete the config to get new seeds.\n",
                      directory.string());
  std::set<std::string> addresses;
  for (const fs::directory_entry& entry : fs::directory_iterator(arguments.directory / "nodes")) {
    if (const fs::path path = entry.path() / kNodeConfigFileName; fs::exists(path))
      addresses.insert(read_shared_config(path)["peer"]["advertise"].value_or(""));
  }
  cluster::set_cache_role({addresses.begin(), addresses.end()}, config);
  if (toml::value<std::string>* address = config["admin"]["listen"].as_string())
    *address = absl::StrReplaceAll(address->get(), {{kHostPlaceholder, "0.0.0.0"}});
  const std::string text = cluster::format_config(config);
  daemon::parse_config(fs::path("/etc/coblob") / kNodeConfigFileName, text);
  fs::create_directories(directory);
  if (!fs::exists(directory / cluster::kCertificateFileName))
    cluster::issue_certificate(arguments.directory, "coblob cache-only nodes", directory,
                               cluster::CertificateRole::kCacheNode);
  cluster::write_text_file(directory / kNodeConfigFileName, text);
  fmt::print("Wrote the files for any number of cache-only nodes to {}.\n", directory.string());
}

void write_deployment(InitArguments arguments) {
  const std::vector<std::string> hosts = read_hosts("--node", arguments.node_hosts, arguments.node_list_path);
  arguments.etcd_hosts = read_hosts("--etcd", arguments.etcd_hosts);
  const std::string shared_config_path = arguments.directory / kSharedConfigFileName;
  const bool is_new_cluster = !fs::exists(shared_config_path);
  if (is_new_cluster) {
    write_cluster_files(arguments, hosts);
  } else if (!arguments.etcd_hosts.empty() || arguments.memory_bytes != 0 || !arguments.config_overrides.empty() ||
             arguments.should_expose_metrics) {
    throw std::runtime_error(
        shared_config_path +
        " exists; to add nodes to that cluster, omit --etcd, --memory, --set and --expose-metrics");
  }
  const toml::table config = read_shared_config(shared_config_path);
  check_node_configs(arguments, config, hosts);
  const std::set<std::string> existing_hosts = list_canonical_hosts(arguments.directory / "nodes");
  size_t written_count = 0;
  for (const std::string& host : hosts) {
    if (existing_hosts.contains(get_canonical_host(host))) continue;
    write_node_files(arguments, config, host);
    ++written_count;
  }
  fmt::print("Wrote the files of {} nodes to {}; {} existed already.\n", written_count,
             (arguments.directory / "nodes").string(), hosts.size() - written_count);
  if (arguments.should_write_cache_config) write_cache_files(arguments, config);
  if (is_new_cluster) fmt::print("Start etcd and the nodes, and then run `coblob create` once, on any node.\n");
  if (find_metrics_port(config)) {
    fmt::print("Give Prometheus the targets in {} with file_sd_configs.\n",
               (arguments.directory / "prometheus/*.json").string());
  } else if (!config["admin"]["listen"]) {
    fmt::print(
        "Metrics listen on 127.0.0.1:7401, which Prometheus cannot reach from another machine. To change that, set "
        "admin.listen in each config, or create the cluster with --expose-metrics.\n");
  }
}

}  // namespace

void add_init_command(CLI::App& app) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App& command = *app.add_subcommand("init", "Write the credentials and configs of a new cluster or of new nodes");
  command.add_option("--dir", arguments->directory, "Output directory")->type_name("DIR")->required();
  command.add_option("--node", arguments->node_hosts, "IP address or DNS name of a node")->type_name("HOST");
  command.add_option("--node-list", arguments->node_list_path, "File with one node host per line")->type_name("FILE");
  command.add_option("--etcd", arguments->etcd_hosts, "IP address or DNS name of an etcd member")->type_name("HOST");
  add_memory_option(command, arguments->memory_bytes);
  add_override_option(command, arguments->config_overrides);
  command.add_option("--peer-port", arguments->peer_port, "Port of the nodes")
      ->transform(make_decimal_transformer())
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
  command.add_option("--etcd-port", arguments->etcd_port, "Client port of etcd; its peer port is the next one")
      ->transform(make_decimal_transformer())
      ->check(CLI::Range(1, 65534))
      ->capture_default_str();
  command.add_flag("--expose-metrics", arguments->should_expose_metrics,
                   "Serve metrics, without authentication, on port 7401 of each node's address instead of on loopback");
  command.add_flag("--cache-config", arguments->should_write_cache_config,
                   "Also write DIR/cache, the config and the certificate that all cache-only nodes share");
  command.callback([arguments] { write_deployment(*arguments); });
}

}  // namespace coblob::cli
