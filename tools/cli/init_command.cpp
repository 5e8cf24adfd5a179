#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <set>

#include "cli/commands.h"
#include "cli/file_io.h"
#include "cli/options.h"
#include "cluster/credentials.h"
#include "cluster/node_config.h"
#include "cluster/text_file.h"

namespace coblob::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSharedConfigFileName = "shared.toml";
constexpr const char* kNodeConfigFileName = "coblobd.toml";
constexpr size_t kMaxHostSize = 253;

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
};

bool is_dns_name(const std::string& host) {
  const auto is_permitted = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '.' || byte == '-' || byte == '_';
  };
  return host.size() <= kMaxHostSize && absl::ascii_isalnum(host[0]) &&
         std::all_of(host.begin(), host.end(), is_permitted);
}

std::string format_url_host(const std::string& host) {
  return host.find(':') == std::string::npos ? host : "[" + host + "]";
}

// On its own machine, a DNS name often resolves to a loopback address.
std::string get_listen_host(const std::string& host) {
  return cluster::is_ip_address(host) ? format_url_host(host) : "0.0.0.0";
}

void check_hosts(const std::vector<std::string>& hosts) {
  std::set<std::string> unique_hosts;
  for (const std::string& host : hosts) {
    if (!cluster::is_ip_address(host) && !is_dns_name(host)) {
      throw std::runtime_error(
          fmt::format("host \"{:.300}\" is not an IP address or a DNS name", absl::CHexEscape(host)));
    }
    if (!unique_hosts.insert(host).second) throw std::runtime_error(fmt::format("host {} is given twice", host));
  }
}

std::vector<std::string> read_node_hosts(const InitArguments& arguments) {
  std::vector<std::string> hosts = arguments.node_hosts;
  const std::string text = arguments.node_list_path.empty() ? "" : read_value(arguments.node_list_path);
  for (const auto host :
       absl::StrSplit(absl::StripPrefix(text, "\xEF\xBB\xBF"), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty())) {
    hosts.emplace_back(host);
  }
  check_hosts(hosts);
  return hosts;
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
  cluster::apply_overrides(arguments.config_overrides, config);
  return config;
}

void write_cluster_files(const InitArguments& arguments, size_t node_count) {
  check_hosts(arguments.etcd_hosts);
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
  fs::create_directories(arguments.directory);
  cluster::create_certificate_authority(arguments.directory);
  write_etcd_files(arguments);
  cluster::write_text_file(arguments.directory / kSharedConfigFileName, cluster::format_config(config));
}

// Returns false, and changes nothing, if the host already has a config.
bool write_node_files(const InitArguments& arguments, toml::table config, const std::string& host) {
  const fs::path directory = arguments.directory / "nodes" / host;
  if (fs::exists(directory / kNodeConfigFileName)) return false;
  cluster::apply_overrides({fmt::format("node.name='{}'", host),
                            fmt::format("peer.listen='{}:{}'", get_listen_host(host), arguments.peer_port),
                            fmt::format("peer.advertise='{}:{}'", format_url_host(host), arguments.peer_port)},
                           config);
  fs::create_directories(directory);
  cluster::issue_certificate(arguments.directory, host, directory);
  cluster::write_text_file(directory / kNodeConfigFileName, cluster::format_config(config));
  return true;
}

void write_deployment(const InitArguments& arguments) {
  const std::vector<std::string> hosts = read_node_hosts(arguments);
  const std::string shared_config_path = arguments.directory / kSharedConfigFileName;
  if (!fs::exists(shared_config_path)) {
    write_cluster_files(arguments, hosts.size());
  } else if (!arguments.etcd_hosts.empty() || arguments.memory_bytes != 0 || !arguments.config_overrides.empty()) {
    throw std::runtime_error(shared_config_path +
                             " exists; to add nodes to that cluster, omit --etcd, --memory and --set");
  }
  const toml::table config = toml::parse_file(shared_config_path);
  size_t written_count = 0;
  for (const std::string& host : hosts) written_count += write_node_files(arguments, config, host) ? 1 : 0;
  fmt::print("Wrote the files of {} nodes to {}; {} existed already.\n", written_count,
             (arguments.directory / "nodes").string(), hosts.size() - written_count);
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
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
  command.add_option("--etcd-port", arguments->etcd_port, "Client port of etcd; its peer port is the next one")
      ->check(CLI::Range(1, 65534))
      ->capture_default_str();
  command.callback([arguments] { write_deployment(*arguments); });
}

}  // namespace coblob::cli
