#include <sched.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "platform/duration_option.h"
#include "platform/size_text.h"
#include "platform/standard_streams.h"
#include "resp_server/server.h"

namespace coblob::resp {
namespace {

constexpr int kMaxDefaultThreadCount = 8;

size_t get_default_thread_count() {
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof(cpus), &cpus) != 0) return kMaxDefaultThreadCount;
  return std::min(CPU_COUNT(&cpus), kMaxDefaultThreadCount);
}

void add_security_options(CLI::App& app, ServerOptions& options) {
  // An empty path, as from an unset variable of a script, must not disable the protection.
  const auto add_file_option = [&](const std::string& name, std::string& path, const std::string& description) {
    const auto check_path = [](const std::string& text) { return text.empty() ? "the path is empty" : ""; };
    return app.add_option(name, path, description)->type_name("FILE")->check(check_path);
  };
  add_file_option("--password-file", options.password_file, "Clients must send the password in this file");
  CLI::Option* certificate = add_file_option("--tls-certificate-file", options.tls_files.certificate_file,
                                             "Enables TLS with this PEM certificate chain");
  certificate->needs(
      add_file_option("--tls-key-file", options.tls_files.key_file, "Its PEM private key")->needs(certificate));
  add_file_option("--tls-ca-file", options.tls_files.ca_file, "Clients must have a certificate from this authority")
      ->needs(certificate);
  app.add_flag("--read-only", options.is_read_only, "Refuse all writes");
}

void add_limit_options(CLI::App& app, ServerOptions& options) {
  app.add_option("--threads", options.thread_count, "Event loops [default: the available cores, at most 8]")
      ->check(CLI::Range(1, 256));
  app.add_option("--max-connections", options.max_connection_count, "Limit of open connections [default: 10000]")
      ->check(CLI::Range(1, 1'000'000));
  const auto parse_memory = [&options](const std::string& text) {
    const std::optional<uint64_t> size = parse_size_text(text);
    if (!size) throw CLI::ValidationError("--max-request-memory", "'" + text + "' is not a size such as 512MiB");
    options.max_request_memory = *size;
  };
  app.add_option_function<std::string>("--max-request-memory", parse_memory,
                                       "Memory for the buffered requests of all connections [default: 2GiB]")
      ->type_name("SIZE");
  add_duration_option(app, "--timeout", options.timeout,
                      "Timeout of each command; keep it below that of the clients [default: 4s]");
  add_duration_option(app, "--stall-timeout", options.stall_timeout,
                      "Time for a client to authenticate, continue a request or read a reply [default: 30s]");
}

}  // namespace
}  // namespace coblob::resp

int main(int argument_count, char** arguments) {
  coblob::initialize_standard_streams();
  coblob::resp::ServerOptions options{.thread_count = coblob::resp::get_default_thread_count()};
  CLI::App app("Serves a coblob cluster to Redis clients. SIGHUP reloads the password and the TLS files.",
               "coblob-gateway");
  app.add_option("--listen", options.listen_addresses,
                 "May be repeated. Outside loopback it needs TLS and a password [default: 127.0.0.1:6379]")
      ->type_name("HOST:PORT");
  app.add_option("--socket", options.socket_path, "Socket of the local node [default: $COBLOB_SOCKET]")
      ->type_name("PATH");
  coblob::resp::add_security_options(app, options);
  coblob::resp::add_limit_options(app, options);
  app.set_version_flag("--version", "coblob-gateway " COBLOB_VERSION);
  CLI11_PARSE(app, argument_count, arguments);
  options.timeout = std::min<std::chrono::nanoseconds>(options.timeout, std::chrono::years(1));  // Deadlines add it.

  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("coblob-gateway"));
  try {
    coblob::resp::run_server(std::move(options));
  } catch (const std::exception& error) {
    fmt::print(stderr, "coblob-gateway: {}\n", error.what());
    return 1;
  }
}
