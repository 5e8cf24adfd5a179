#include "daemon/startup_check.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <asio/ip/host_name.hpp>

#include "daemon/access_control.h"
#include "daemon/certificates.h"
#include "daemon/disk_log_files.h"
#include "platform/available_memory.h"
#include "platform/file_descriptor.h"
#include "transport/address.h"

namespace coblob::daemon {
namespace {

namespace fs = std::filesystem;
using asio::ip::tcp;

struct BindResult {
  tcp::endpoint endpoint;
  asio::error_code error;

  bool is_local() const {
    return !error || error == asio::error::address_in_use || error == asio::error::access_denied;
  }
};

// With SO_REUSEADDR and without listen, the socket does not block a daemon that starts meanwhile.
BindResult try_bind(const std::string& address) {
  asio::io_context io_context;
  const transport::HostAndPort parts = transport::parse_address(address);
  BindResult result;
  const auto entries = tcp::resolver(io_context).resolve(parts.host, std::to_string(parts.port), result.error);
  if (result.error) return result;
  result.endpoint = *entries.begin();
  tcp::acceptor acceptor(io_context);
  if (acceptor.open(result.endpoint.protocol(), result.error)) return result;
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  acceptor.bind(result.endpoint, result.error);
  return result;
}

// A DNS name is compared with the host name, because an administrator's machine may not be able to resolve it.
bool is_own_address(const std::string& address) {
  const std::string host = transport::parse_address(address).host;
  asio::error_code error;
  asio::ip::make_address(host, error);
  if (!error || host == "localhost") return try_bind(address).is_local();
  const std::string own_name = asio::ip::host_name();
  return absl::EqualsIgnoreCase(host.substr(0, host.find('.')), own_name.substr(0, own_name.find('.')));
}

bool is_file_locked(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  return file && flock(file.get(), LOCK_SH | LOCK_NB) != 0;
}

// Returns the error of creating a file in directory, or in the nearest of its ancestors that exists.
std::error_code try_create_entry(fs::path directory) {
  struct stat attributes {};
  while (lstat(directory.c_str(), &attributes) != 0 && errno == ENOENT) directory = directory.parent_path();
  std::string probe_path = directory / ".coblobd-check-XXXXXX";
  if (mkdtemp(probe_path.data()) == nullptr) return {errno, std::generic_category()};
  rmdir(probe_path.c_str());
  return {};
}

// Checks what depends on the machine.
class MachineCheck {
 public:
  explicit MachineCheck(const DaemonConfig& config)
      : config_(config), is_running_(is_file_locked(config.socket_path + ".lock")) {
    check_addresses();
    check_memory();
    check_budgets();
    check_resource_limits();
    if (config.role == NodeRole::kStorage) {
      check_directory("node.state_directory", config.state_directory);
      check_lock_file("node.state_directory", fs::path(config.state_directory) / "lock");
    }
    if (config.node.persistence.is_enabled) {
      check_directory("persistence.directory", config.persistence_directory);
      check_lock_file("persistence.directory", get_log_lock_path(config.persistence_directory));
    }
    check_socket();
    check_access_groups();
  }

  StartupProblems problems;

 private:
  void add_problem(bool is_error, std::string text) {
    (is_error ? problems.errors : problems.warnings).push_back(std::move(text));
  }

  tcp::endpoint check_address(const char* key, const std::string& address) {
    const BindResult result = try_bind(address);
    if (result.error && !(is_running_ && result.error == asio::error::address_in_use)) {
      add_problem(!result.is_local(), fmt::format("{}: cannot listen on {}: {}", key, address, result.error.message()));
    }
    return result.endpoint;
  }

  void check_addresses() {
    const tcp::endpoint peer = config_.role == NodeRole::kStorage
                                   ? check_address("peer.listen", config_.transport.listen_address)
                                   : tcp::endpoint();
    if (config_.admin_address.empty()) return;
    const tcp::endpoint admin = check_address("admin.listen", config_.admin_address);
    if (peer.port() != 0 && peer.port() == admin.port() &&
        (peer.address() == admin.address() || peer.address().is_unspecified() || admin.address().is_unspecified())) {
      problems.errors.push_back(fmt::format("peer.listen and admin.listen both use port {}", peer.port()));
    }
  }

  // A running daemon returns its memory before the next one starts.
  void check_memory() {
    const uint64_t limit = is_running_ ? sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) : read_available_memory();
    if (config_.mirror.memory_bytes + mirror::kProcessOverheadBytes <= limit) return;
    problems.errors.push_back(
        fmt::format("memory.total is {} bytes and the daemon needs {} more, but only {} bytes are available",
                    config_.mirror.memory_bytes, mirror::kProcessOverheadBytes, limit));
  }

  // The default shares can exceed the capacity by a few percent, which is not worth a warning.
  void check_budgets() {
    const mirror::MirrorConfig& sizes = config_.mirror;
    const uint64_t budget_bytes = sizes.replica_bytes + sizes.cache_bytes;
    const uint64_t capacity = mirror::compute_value_capacity(sizes);
    if (budget_bytes <= std::max(capacity, sizes.memory_bytes / 10 * 9)) return;
    problems.warnings.push_back(fmt::format(
        "memory.replicas and memory.cache sum to {} bytes, but memory.total holds {} bytes of values; beside full "
        "replicas, the cache gets {} bytes",
        budget_bytes, capacity, capacity - std::min(capacity, sizes.replica_bytes)));
  }

  // The mirror is a file, so both limits apply to it.
  void check_resource_limits() {
    const uint64_t total_bytes = config_.mirror.memory_bytes;
    rlimit limit{};
    getrlimit(RLIMIT_FSIZE, &limit);
    if (limit.rlim_cur < total_bytes) {
      problems.errors.push_back(
          fmt::format("memory.total is {} bytes, but RLIMIT_FSIZE (ulimit -f) is {}", total_bytes, limit.rlim_cur));
    }
    getrlimit(RLIMIT_AS, &limit);
    if (limit.rlim_cur == RLIM_INFINITY) return;
    add_problem(limit.rlim_cur < total_bytes + mirror::kProcessOverheadBytes,
                fmt::format("RLIMIT_AS (ulimit -v) is {} bytes, and must cover the {} of memory.total, the daemon's "
                            "threads and the workers' buffers",
                            limit.rlim_cur, total_bytes));
  }

  // check_directory reports a path that cannot be reached.
  void check_lock_file(const char* key, const fs::path& path) {
    std::error_code ignored_error;
    if (!fs::exists(fs::symlink_status(path, ignored_error))) return;
    if (!FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW))) add_open_failure(key, path, errno);
  }

  void add_open_failure(const char* key, const fs::path& path, int error_number) {
    add_problem(error_number != EACCES, fmt::format("{}: user {} cannot open {}: {}", key, geteuid(), path.string(),
                                                    std::generic_category().message(error_number)));
  }

  void check_directory(const char* key, const fs::path& directory) {
    const std::error_code error = try_create_entry(directory);
    if (!error) return;
    add_problem(error != std::errc::permission_denied, fmt::format("{}: user {} cannot create files in {}: {}", key,
                                                                   geteuid(), directory.string(), error.message()));
  }

  void check_access_groups() try {
    const AccessPolicy policy(config_.access_rules);
  } catch (const std::runtime_error& error) {
    problems.errors.emplace_back(error.what());
  }

  void check_socket() {
    const fs::path path = config_.socket_path;
    check_directory("node.socket", path.parent_path());
    check_lock_file("node.socket", config_.socket_path + ".lock");
    std::error_code ignored_error;
    const fs::file_status status = fs::symlink_status(path, ignored_error);
    const bool contains_state = (config_.state_directory + "/").starts_with(config_.socket_path + "/");
    if (!path.has_filename() || contains_state || (fs::exists(status) && !fs::is_socket(status))) {
      problems.errors.push_back(fmt::format("node.socket: {} is a directory or another kind of file", path.string()));
    }
    // A start connects to an existing socket before it replaces it.
    if (fs::is_socket(status) && eaccess(path.c_str(), W_OK) != 0) add_open_failure("node.socket", path, errno);
    if (!is_running_ && is_file_locked(fs::path(config_.state_directory) / "lock")) {
      problems.warnings.push_back("another coblobd is using node.state_directory " + config_.state_directory);
    }

    const std::string& name = config_.socket_group;
    if (name.empty()) return;
    const std::optional<gid_t> group_id = find_group_id(name);
    if (!group_id) {
      problems.errors.push_back(fmt::format("node.socket_group: the group '{}' does not exist", name));
    } else if (geteuid() != 0 && group_id != getegid() && group_member(*group_id) == 0) {
      problems.warnings.push_back(fmt::format("node.socket_group: user {} is not in the group '{}'", geteuid(), name));
    }
  }

  const DaemonConfig& config_;
  bool is_running_;
};

}  // namespace

StartupProblems find_startup_problems(const DaemonConfig& config) {
  const transport::TransportOptions& transport = config.transport;
  StartupProblems problems = MachineCheck(config).problems;
  const BindResult listener = try_bind(transport.listen_address);
  const bool is_wildcard = listener.endpoint.address().is_unspecified();
  if (config.role == NodeRole::kStorage &&
      (!listener.is_local() || (is_wildcard && !is_own_address(transport.advertised_address)))) {
    for (const std::string& error : std::exchange(problems.errors, {})) {
      problems.warnings.push_back("the peer address is of another machine, and on this one a start fails: " + error);
    }
  }
  try {
    if (!transport.tls) return problems;
    if (const auto warning = verify_certificates(*transport.tls, config.role).find_warning())
      problems.warnings.push_back(*warning);
  } catch (const std::runtime_error& error) {
    problems.errors.emplace_back(error.what());
  }
  return problems;
}

}  // namespace coblob::daemon
