#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "daemon/daemon.h"

namespace coblob::daemon {
namespace {

constexpr size_t kLogQueueLength = 512;

// A thread writes the log. When standard error blocks, the oldest queued messages are dropped.
void start_logging(spdlog::level::level_enum level) {
  spdlog::init_thread_pool(kLogQueueLength, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_st>("coblobd"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(level);
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void run_daemon(DaemonConfig config) {
  // A closed connection or a file size limit must fail the system call instead of ending the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // There is nothing to reload, and the default action would discard the replicas.
  std::signal(SIGHUP, SIG_IGN);
  block_stop_signals();
  raise_descriptor_limit();
  start_logging(config.log_level);
  Daemon(std::move(config)).run_until_stopped();
}

}  // namespace
}  // namespace coblob::daemon

int main(int argument_count, char** arguments) {
  CLI::App app("Runs one node of a coblob cluster. SIGTERM drains the node and stops it.", "coblobd");
  std::string config_path;
  bool is_check_only = false;
  app.add_option("--config", config_path, "TOML file with the keys of docs/configuration.md")
      ->required()
      ->type_name("FILE");
  app.add_flag("--check", is_check_only, "Validate the file and exit");
  app.set_version_flag("--version", "coblobd " COBLOB_VERSION);
  CLI11_PARSE(app, argument_count, arguments);

  std::optional<std::string> failure;
  try {
    coblob::daemon::DaemonConfig config = coblob::daemon::load_config(config_path);
    if (!is_check_only) coblob::daemon::run_daemon(std::move(config));
  } catch (const std::exception& error) {
    failure = error.what();
  }
  spdlog::shutdown();
  if (failure) fmt::print(stderr, "coblobd: {}\n", *failure);
  return failure ? EXIT_FAILURE : EXIT_SUCCESS;
}
