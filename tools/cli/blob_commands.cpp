#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/file_io.h"
#include "cli/listing.h"
#include "cli/options.h"

namespace coblob::cli {
namespace {

constexpr size_t kWatchPreviewSize = 256;

struct WriteArguments {
  std::string key;
  std::string input_path;
  WriteOptions options;
  bool is_prefix = false;
};

struct GetArguments {
  std::string key;
  std::string output_path = "-";
  ReadOptions options;
  bool should_print_version = false;
};

struct StatArguments {
  std::string key;
  bool is_json = false;
};

struct ListArguments {
  std::string prefix;
  bool is_long = false;
  bool is_null_terminated = false;
};

struct WatchArguments {
  std::string key;
  uint64_t line_count = UINT64_MAX;
};

using KeysAndPaths = std::vector<std::pair<std::string, std::string>>;

void check_key_outcome(const Outcome& outcome, const std::string& key) {
  const Status status = outcome.get_status();
  if (status == Status::kNotFound || (status == Status::kVersionMismatch && outcome.get_version() == 0)) {
    throw StatusError(status, fmt::format("key \"{}\" is absent", absl::CHexEscape(key)));
  }
  if (status == Status::kVersionMismatch) {
    throw StatusError(status, fmt::format("key \"{}\" has version {}", absl::CHexEscape(key), outcome.get_version()));
  }
  std::ignore = check_outcome(outcome);
}

void put_blob(const Client& client, const WriteArguments& arguments) {
  const Outcome outcome = client.put(arguments.key, read_value(arguments.input_path), arguments.options);
  check_key_outcome(outcome, arguments.key);
  fmt::print("{}\n", outcome.get_version());
}

void set_blob_ttl(const Client& client, const WriteArguments& arguments) {
  WriteOptions options = arguments.options;
  const std::chrono::nanoseconds ttl = std::exchange(options.ttl, {});
  const Outcome outcome = client.set_ttl(arguments.key, ttl, options);
  check_key_outcome(outcome, arguments.key);
  fmt::print("{}\n", outcome.get_version());
}

void get_blob(const Client& client, const GetArguments& arguments) {
  const Result<View> view = client.get(arguments.key, arguments.options);
  check_key_outcome(view, arguments.key);
  const std::string heading = arguments.should_print_version ? fmt::format("{}\n", view->version()) : "";
  write_values({{arguments.output_path, view->get_text(), heading}});
}

void print_blob_info(const Client& client, const StatArguments& arguments) {
  const Result<BlobInfo> info = client.stat(arguments.key);
  check_key_outcome(info, arguments.key);
  const double seconds = std::chrono::ceil<std::chrono::milliseconds>(info->ttl).count() / 1000.0;
  if (!arguments.is_json) {
    return fmt::print("version\t{}\nsize\t{}\nttl\t{}\n{}", info->version, info->size,
                      seconds == 0 ? "none" : fmt::format("{}s", seconds),
                      info->is_evictable ? "evictable\tyes\n" : "");
  }
  nlohmann::ordered_json document = {{"version", info->version}, {"size", info->size}, {"ttl", nullptr}};
  if (seconds != 0) document["ttl"] = seconds;
  if (info->is_evictable) document["is_evictable"] = true;
  fmt::print("{}\n", document.dump(2));
}

void delete_blobs(const Client& client, const WriteArguments& arguments) {
  if (arguments.is_prefix) {
    // The first sync fails without persistence, before anything is deleted.
    if (arguments.options.durable) std::ignore = check_outcome(client.sync_writes());
    const uint64_t count = *check_outcome(client.remove_prefix(arguments.key));
    if (arguments.options.durable) std::ignore = check_outcome(client.sync_writes());
    fmt::print("{}\n", count);
  } else {
    check_key_outcome(client.remove(arguments.key, arguments.options), arguments.key);
  }
}

void list_blobs(const Client& client, const ListArguments& arguments) {
  visit_keys(client, arguments.prefix, [&](const ListEntry& entry) {
    if (arguments.is_long) fmt::print("{}\t{}\t", entry.version, entry.size);
    fmt::print("{}", arguments.is_null_terminated ? entry.key + '\0' : absl::CHexEscape(entry.key) + '\n');
  });
}

// Returns the version to wait on next.
uint64_t print_blob_state(const Result<View>& view, const std::string& key) {
  if (view.get_status() == Status::kNotFound) {
    fmt::print("absent\n");
    return 0;
  }
  check_key_outcome(view, key);
  fmt::print("{}\t{}\t{}\n", view->version(), view->size(),
             absl::CHexEscape(std::string(view->get_text().substr(0, kWatchPreviewSize))));
  return view->version();
}

void watch_blob(const Client& client, const WatchArguments& arguments) {
  uint64_t version = 0;
  for (uint64_t line_index = 0; line_index < arguments.line_count; ++line_index) {
    version = print_blob_state(line_index == 0
                                   ? client.get(arguments.key)
                                   : client.wait_for_change(arguments.key, version, std::chrono::nanoseconds::max()),
                               arguments.key);
    flush_standard_output();
  }
}

void save_snapshot(const Client& client, const KeysAndPaths& requests) {
  std::vector<std::string_view> keys;
  for (const auto& [key, path] : requests) keys.push_back(key);
  const std::vector<Result<View>> views = *check_outcome(client.get_snapshot(keys));
  for (size_t index = 0; index < views.size(); ++index) check_key_outcome(views[index], requests[index].first);
  std::vector<OutputValue> outputs;
  for (size_t index = 0; index < views.size(); ++index) {
    const auto& [key, path] = requests[index];
    const View& view = *views[index];
    outputs.push_back(
        {path, view.get_text(), fmt::format("{}\t{}\t{}\n", view.version(), view.size(), absl::CHexEscape(key))});
  }
  write_values(outputs);
}

CLI::Option* add_if_version_option(CLI::App& command, WriteOptions& options) {
  return command.add_option("--if-version", options.if_version, "Fail unless the blob has this version")
      ->transform(make_decimal_transformer());
}

void add_durable_flag(CLI::App& command, bool& is_durable) {
  command.add_flag("--durable", is_durable, "Return once the change survives a power loss");
}

void add_put_command(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& command = add_client_command(app, "put", "Store a blob and print its version", connection);
  WriteArguments& arguments = bind_action(command, connection, put_blob);
  command.add_option("KEY", arguments.key)->required();
  command.add_option("FILE", arguments.input_path, "File with the value, or - for standard input")->required();
  command.add_flag("--if-absent", arguments.options.if_absent, "Fail if the key is present")
      ->excludes(add_if_version_option(command, arguments.options));
  add_duration_option(command, "--ttl", arguments.options.ttl, "Delete this version after that time");
  command.add_flag("--keep-ttl", arguments.options.keep_ttl, "Keep the time to live of the replaced blob")
      ->excludes("--ttl");
  command.add_flag_function(
      "--evictable,!--no-evictable", [&arguments](int64_t count) { arguments.options.evictable = count > 0; },
      "Let the cluster delete the blob when it needs room [default: the policy of the key]");
  add_durable_flag(command, arguments.options.durable);
}

void add_set_ttl_command(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& command =
      add_client_command(app, "set-ttl", "Change the time to live of a blob and print its new version", connection);
  WriteArguments& arguments = bind_action(command, connection, set_blob_ttl);
  command.add_option("KEY", arguments.key)->required();
  const auto parse_ttl = [&arguments](const std::string& text) {
    if (text != "none") arguments.options.ttl = parse_duration("TTL", text);
  };
  command.add_option_function<std::string>("TTL", parse_ttl, "A duration such as 90s, or none")->required();
  add_if_version_option(command, arguments.options);
  add_durable_flag(command, arguments.options.durable);
}

void add_get_command(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& command = add_client_command(app, "get", "Write a blob to standard output", connection);
  GetArguments& arguments = bind_action(command, connection, get_blob);
  command.add_option("KEY", arguments.key)->required();
  command.add_option("-o,--output", arguments.output_path, "Write the value to this file")->type_name("FILE");
  command.add_flag("--print-version", arguments.should_print_version, "Print a line with the version first");
  command.add_flag("--linearizable", arguments.options.linearizable,
                   "Return a version only once no node can return an older one");
  command.add_option("--min-version", arguments.options.min_version, "Wait for this version or a newer one")
      ->transform(make_decimal_transformer());
}

void add_stat_command(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& command = add_client_command(app, "stat", "Print the version, size and time to live of a blob", connection);
  StatArguments& arguments = bind_action(command, connection, print_blob_info);
  command.add_option("KEY", arguments.key)->required();
  command.add_flag("--json", arguments.is_json, "Print JSON, with the time to live in seconds or null");
}

void add_delete_command(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& command = add_client_command(app, "delete", "Delete a blob, or all blobs with a prefix", connection);
  WriteArguments& arguments = bind_action(command, connection, delete_blobs);
  command.add_option("KEY", arguments.key)->required();
  command.add_flag("--prefix", arguments.is_prefix, "Delete all keys that start with KEY and print their count")
      ->excludes(add_if_version_option(command, arguments.options));
  add_durable_flag(command, arguments.options.durable);
}

void add_sync_command(CLI::App& app, ConnectionOptions& connection) {
  add_client_command(app, "sync", "Wait until all acknowledged writes survive a power loss", connection)
      .callback([&connection] { std::ignore = check_outcome(connect_client(connection).sync_writes()); });
}

void add_list_command(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& command = add_client_command(app, "list", "Print the keys with a prefix, in byte order", connection);
  ListArguments& arguments = bind_action(command, connection, list_blobs);
  command.add_option("PREFIX", arguments.prefix, "[default: all keys]");
  command.add_flag("-l,--long", arguments.is_long, "Print the version and the size before each key");
  command.add_flag("-z,--null", arguments.is_null_terminated, "End each key with a NUL byte and do not escape it");
}

void add_watch_command(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& command = add_client_command(app, "watch", "Print the state of a blob whenever it changes", connection);
  WatchArguments& arguments = bind_action(command, connection, watch_blob);
  command.add_option("KEY", arguments.key)->required();
  command.add_option("--count", arguments.line_count, "Exit after this many lines; the first is the current state")
      ->transform(make_decimal_transformer());
}

void add_snapshot_command(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& command = add_client_command(app, "snapshot", "Read several blobs as of one instant", connection);
  command.add_option("--get", bind_action(command, connection, save_snapshot), "Write this blob to FILE; repeatable")
      ->type_name("KEY FILE")
      ->allow_extra_args(false)
      ->required();
}

}  // namespace

void add_blob_commands(CLI::App& app, ConnectionOptions& connection) {
  add_put_command(app, connection);
  add_get_command(app, connection);
  add_stat_command(app, connection);
  add_set_ttl_command(app, connection);
  add_delete_command(app, connection);
  add_sync_command(app, connection);
  add_list_command(app, connection);
  add_watch_command(app, connection);
  add_snapshot_command(app, connection);
}

}  // namespace coblob::cli
