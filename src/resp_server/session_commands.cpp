// The commands of a Session that concern the connection or the server, and SCAN.
#include <unistd.h>

#include "resp_server/errors.h"
#include "resp_server/glob_pattern.h"
#include "resp_server/session.h"

namespace coblob::resp {
namespace {

// Clients choose their commands by this version.
constexpr const char* kRedisVersion = "7.2.0";
constexpr int kMaxFailedAuthenticationCount = 5;
constexpr size_t kMaxClientNameSize = 1024;
constexpr size_t kMaxParameterPatternSize = 256;
constexpr int64_t kBackupCount = 2;

// The parameters that redis-benchmark and client libraries ask for.
constexpr std::pair<std::string_view, std::string_view> kConfigParameters[] = {
    {"appendonly", "no"}, {"databases", "1"}, {"save", ""}, {"timeout", "0"}};

}  // namespace

void Session::authenticate_user(std::string_view user, std::string_view password) {
  if (!credentials_->has_password()) {
    throw CommandError("ERR the client sent a password, but this gateway has no --password-file");
  }
  if (user != "default" || !credentials_->is_correct_password(password)) {
    has_ended_ = ++failed_authentication_count_ == kMaxFailedAuthenticationCount;
    throw CommandError("WRONGPASS invalid username-password pair; the only user is 'default'");
  }
  is_authenticated_ = true;
}

void Session::set_client_name(std::string_view name) {
  if (name.size() > kMaxClientNameSize) {
    throw CommandError("ERR the client name has {} bytes, but the limit is {}", name.size(), kMaxClientNameSize);
  }
  client_name_ = name;
}

void Session::run_auth(Arguments arguments) {
  authenticate_user(arguments.size() == 3 ? arguments[1] : "default", arguments.back());
  replies_.add_status("OK");
}

void Session::run_hello(Arguments arguments) {
  const int64_t version = arguments.size() > 1 ? parse_integer(arguments[1]) : replies_.get_protocol_version();
  if (version != 2 && version != 3) throw CommandError("NOPROTO unsupported protocol version {}; use 2 or 3", version);
  std::string name = client_name_;
  for (size_t index = 2; index < arguments.size();) {
    if (is_keyword(arguments[index], "AUTH") && index + 2 < arguments.size()) {
      authenticate_user(arguments[index + 1], arguments[index + 2]);
      index += 3;
    } else if (is_keyword(arguments[index], "SETNAME") && index + 1 < arguments.size()) {
      name = arguments[index + 1];
      index += 2;
    } else {
      throw_syntax_error(arguments[index]);
    }
  }
  if (!is_authenticated_) throw CommandError("NOAUTH HELLO must follow AUTH, or have the option AUTH default PASSWORD");
  set_client_name(name);
  replies_.set_protocol_version(static_cast<int>(version));
  replies_.start_map(7);
  for (const char* text : {"server", "coblob", "version", kRedisVersion, "proto"}) replies_.add_string(text);
  replies_.add_integer(version);
  replies_.add_string("id");
  replies_.add_integer(id_);
  for (const char* text : {"mode", "standalone", "role", "master", "modules"}) replies_.add_string(text);
  replies_.start_array(0);
}

void Session::run_client(Arguments arguments) {
  const auto is_subcommand = [&](std::string_view name, size_t argument_count) {
    return is_keyword(arguments[1], name) && arguments.size() == argument_count;
  };
  if (is_subcommand("ID", 2)) return replies_.add_integer(id_);
  if (is_subcommand("GETNAME", 2))
    return client_name_.empty() ? replies_.add_null() : replies_.add_string(client_name_);
  if (is_subcommand("SETNAME", 3)) {
    set_client_name(arguments[2]);
  } else if (is_keyword(arguments[1], "TRACKING")) {
    throw CommandError(
        "ERR CLIENT TRACKING is not supported: no write would wait for the client's cache, so it could be stale");
  } else if (!is_subcommand("SETINFO", 4)) {
    throw CommandError(
        "ERR unknown subcommand {} or wrong number of arguments; CLIENT has ID, GETNAME, SETNAME and "
        "SETINFO",
        quote_argument(arguments[1]));
  }
  replies_.add_status("OK");
}

void Session::run_config(Arguments arguments) {
  if (!is_keyword(arguments[1], "GET") || arguments.size() != 3 || arguments[2].size() > kMaxParameterPatternSize) {
    throw CommandError("ERR only CONFIG GET of one pattern is supported: the gateway has only command-line options");
  }
  const GlobPattern pattern(arguments[2]);
  const auto is_selected = [&](const auto& parameter) { return pattern.matches_text(parameter.first); };
  replies_.start_map(std::ranges::count_if(kConfigParameters, is_selected));
  for (const auto& parameter : kConfigParameters) {
    if (!is_selected(parameter)) continue;
    replies_.add_string(parameter.first);
    replies_.add_string(parameter.second);
  }
}

void Session::run_info(Arguments /*arguments*/) {
  replies_.add_string(fmt::format(
      "# Server\r\nredis_version:{}\r\nredis_mode:standalone\r\nserver_name:coblob\r\ncoblob_version:{}\r\n"
      "process_id:{}\r\nuptime_in_seconds:{}\r\n\r\n"
      "# Clients\r\nconnected_clients:{}\r\nmaxclients:{}\r\n\r\n"
      "# Persistence\r\nloading:0\r\n\r\n"
      "# Stats\r\ntotal_connections_received:{}\r\ncoblob_cache_misses:{}\r\n\r\n"
      "# Replication\r\nrole:master\r\n\r\n"
      "# Cluster\r\ncluster_enabled:0\r\n",
      kRedisVersion, COBLOB_VERSION, getpid(), (Clock::now() - server_.start_time) / std::chrono::seconds(1),
      server_.connection_count.load(), server_.options.max_connection_count, server_.last_connection_id.load(),
      server_.client.get_miss_count()));
}

void Session::run_select(Arguments arguments) {
  if (arguments[1] != "0") {
    // The commands that a pipeline has sent after it would change the keys of database 0.
    has_ended_ = true;
    throw CommandError("ERR DB index is out of range: coblob has only database 0; use key prefixes");
  }
  replies_.add_status("OK");
}

void Session::run_scan(Arguments arguments) {
  require_blocking();
  server_.key_scanner.run_scan(server_.client, arguments, replies_);
}

// Both backups hold each acknowledged write.
void Session::run_wait(Arguments arguments) {
  std::ranges::for_each(arguments.subspan(1), parse_integer);
  if (write_state_ == WriteState::kUnknown) write_state_ = WriteState::kReportedAsUnknown;
  replies_.add_integer(write_state_ == WriteState::kReplicated ? kBackupCount : 0);
}

void Session::run_reset(Arguments /*arguments*/) {
  transaction_.reset();
  client_name_.clear();
  is_authenticated_ = !credentials_->has_password();
  replies_.set_protocol_version(2);
  replies_.add_status("RESET");
}

void Session::run_quit(Arguments /*arguments*/) {
  has_ended_ = true;
  replies_.add_status("OK");
}

}  // namespace coblob::resp
