#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "daemon/allocation_cache.h"
#include "daemon/cache_daemon.h"
#include "daemon/core_dump.h"
#include "daemon/daemon.h"
#include "daemon/inherited_memory.h"
#include "daemon/logging.h"
#include "daemon/startup_check.h"
#include "platform/standard_streams.h"

namespace coblob::daemon {
namespace {

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void check_startup(const std::string& config_path, const DaemonConfig& config) {
  const StartupProblems problems = find_startup_problems(config);
  for (const std::string& warning : problems.warnings) {
    fmt::print(stderr, "coblobd: {}: warning: {}\n", config_path, warning);
  }
  if (problems.errors.empty()) return;
  throw std::runtime_error(fmt::format("{}: {}", config_path, fmt::join(problems.errors, "; ")));
}

void run_daemon(const std::string& config_path, const DaemonConfig& config) {
  // A closed connection or a file size limit must fail the system call instead of ending the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // These have no meaning here, and their default action would discard the replicas.
  for (const int signal : {SIGUSR1, SIGALRM, SIGVTALRM, SIGPROF, SIGIO, SIGSTKFLT}) std::signal(signal, SIG_IGN);
  for (int signal = SIGRTMIN; signal <= SIGRTMAX; ++signal) std::signal(signal, SIG_IGN);
  block_stop_signals();
  block_reload_signal();
  raise_descriptor_limit();
  // glibc merges all chunks of its fast bins in one later call, which takes 40 ms after a large replica was freed.
  mallopt(M_MXFAST, 0);
  enable_allocation_cache();
  start_logging(config.log_level);
  const AccessControl access_control(config_path, config.access_rules);
  while (wait_for_inherited_memory(config.mirror.memory_bytes, config.mirror.replica_bytes) &&
         !(config.role == NodeRole::kCache ? CacheDaemon(config, access_control).run_until_stopped()
                                           : Daemon(config, access_control).run_until_stopped()))
    spdlog::info("starting a new incarnation");
}

}  // namespace
}  // namespace coblob::daemon

int main(int argument_count, char** arguments) {
  coblob::initialize_standard_streams();
  coblob::daemon::restrict_core_dumps();
  CLI::App app(
      "Runs one node of a coblob cluster. SIGTERM drains the node and stops it. SIGUSR2 stops it for a restart, with "
      "its replicas.",
      "coblobd");
  std::string config_path;
  bool is_check_only = false;
  app.add_option("--config", config_path, "TOML file with the keys of docs/configuration.md")
      ->required()
      ->type_name("FILE");
  app.add_flag("--check", is_check_only, "Check that the node can start with this file, and exit");
  app.set_version_flag("--version", "coblobd " COBLOB_VERSION);
  CLI11_PARSE(app, argument_count, arguments);

  std::optional<std::string> failure;
  try {
    coblob::daemon::DaemonConfig config = coblob::daemon::load_config(config_path);
    if (is_check_only) {
      coblob::daemon::check_startup(config_path, config);
    } else {
      coblob::daemon::run_daemon(config_path, config);
    }
  } catch (const std::exception& error) {
    failure = error.what();
  }
  coblob::daemon::finish_logging(failure);
  return failure ? EXIT_FAILURE : EXIT_SUCCESS;
}
