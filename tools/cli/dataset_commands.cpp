#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/file_io.h"
#include "cli/listing.h"
#include "cli/options.h"
#include "coblob/dataset.h"
#include "dataset_format/keys.h"

namespace coblob::cli {
namespace {

struct DatasetArguments {
  std::string name;  // For `list`, a prefix.
  std::string key;
  std::string output_path = "-";
  SnapshotOptions snapshot;
  std::chrono::nanoseconds ttl{};
  bool is_renewal = false;
  std::vector<std::pair<std::string, std::string>> keys_and_paths;
  std::vector<std::string> deleted_keys;
  DatasetOptions options;
  CommitOptions commit;
};

// A misspelled name must neither look like an empty dataset nor create one.
Dataset open_existing_dataset(const Client& client, const std::string& name) {
  Dataset dataset = *check_outcome(client.open_dataset(name));
  const Result<BlobInfo> head = client.stat(dataset::DatasetKeys(name).get_head_key());
  if (head.get_status() == Status::kNotFound)
    throw StatusError(Status::kNotFound, fmt::format("dataset \"{}\" does not exist", absl::CHexEscape(name)));
  std::ignore = check_outcome(head);
  return dataset;
}

Outcome print_dataset_summary(const Client& client, std::string_view name) {
  const Dataset dataset = *check_outcome(client.open_dataset(name));
  const Result<DatasetSnapshot> snapshot = dataset.get_snapshot();
  if (!snapshot) return snapshot.get_outcome();
  const Result<std::vector<PinInfo>> pins = dataset.list_pins();
  if (!pins) return pins.get_outcome();
  const std::vector<DatasetEntry> entries = snapshot->list();
  uint64_t size = 0;
  for (const DatasetEntry& entry : entries) size += entry.size;
  fmt::print("{}\t{}\t{}\t{}\t{}\n", snapshot->generation(), entries.size(), size, pins->size(),
             absl::CHexEscape(dataset.get_name()));
  return {};
}

// A damaged dataset must not hide the later ones.
void list_datasets(const Client& client, const DatasetArguments& arguments) {
  Outcome first_damage;
  visit_keys(client, arguments.name, [&](const ListEntry& listed) {
    const std::optional<std::string_view> name = dataset::find_dataset_name(listed.key);
    if (!name || listed.key != dataset::DatasetKeys(*name).get_head_key()) return;
    const Outcome outcome = print_dataset_summary(client, *name);
    if (outcome.get_status() != Status::kInvalidArgument && outcome.get_status() != Status::kDataLost) {
      std::ignore = check_outcome(outcome);
    } else if (first_damage.is_ok()) {
      first_damage = outcome;
    }
  });
  std::ignore = check_outcome(first_damage);
}

void show_dataset(const Client& client, const DatasetArguments& arguments) {
  const Dataset dataset = open_existing_dataset(client, arguments.name);
  const DatasetSnapshot snapshot = *check_outcome(dataset.get_snapshot(arguments.snapshot));
  const std::vector<PinInfo> pins = *check_outcome(dataset.list_pins());
  fmt::print("generation\t{}\n", snapshot.generation());
  for (const PinInfo& pin : pins) {
    fmt::print("pin\t{}\t{}s\t{}\n", pin.generation, std::chrono::ceil<std::chrono::seconds>(pin.ttl).count(),
               absl::CHexEscape(pin.name));
  }
  for (const DatasetEntry& entry : snapshot.list())
    fmt::print("entry\t{}\t{}\n", entry.size, absl::CHexEscape(entry.key));
}

void get_dataset_entry(const Client& client, const DatasetArguments& arguments) {
  const DatasetSnapshot snapshot =
      *check_outcome(open_existing_dataset(client, arguments.name).get_snapshot(arguments.snapshot));
  const Result<View> view = snapshot.get(arguments.key);
  if (view.get_status() == Status::kNotFound) {
    throw StatusError(Status::kNotFound, fmt::format("key \"{}\" is absent in generation {}",
                                                     absl::CHexEscape(arguments.key), snapshot.generation()));
  }
  std::ignore = check_outcome(view.get_outcome());
  write_values({{arguments.output_path, view->get_text()}});
}

void commit_dataset_changes(const Client& client, const DatasetArguments& arguments) {
  std::vector<std::string> paths;
  paths.reserve(arguments.keys_and_paths.size());
  for (const auto& [key, path] : arguments.keys_and_paths) paths.push_back(path);
  check_distinct_streams(paths);
  const Transaction transaction =
      check_outcome(client.open_dataset(arguments.name, arguments.options))->begin_transaction();
  for (const std::string& key : arguments.deleted_keys) std::ignore = check_outcome(transaction.remove(key));
  for (const auto& [key, path] : arguments.keys_and_paths)
    std::ignore = check_outcome(transaction.put(key, read_value(path)));
  fmt::print("{}\n", *check_outcome(transaction.commit(arguments.commit)));
}

void pin_dataset(const Client& client, const DatasetArguments& arguments) {
  const Dataset dataset = open_existing_dataset(client, arguments.name);
  const SnapshotOptions& options = arguments.snapshot;
  if (arguments.is_renewal) {
    std::ignore = check_outcome(dataset.renew_pin(options.pin, arguments.ttl));
  } else {
    fmt::print("{}\n",
               check_outcome(dataset.pin_snapshot(options.pin, arguments.ttl, {options.generation}))->generation());
  }
}

void unpin_dataset(const Client& client, const DatasetArguments& arguments) {
  std::ignore = check_outcome(open_existing_dataset(client, arguments.name).delete_pin(arguments.snapshot.pin));
}

void collect_dataset_garbage(const Client& client, const DatasetArguments& arguments) {
  fmt::print("{}\n", *check_outcome(open_existing_dataset(client, arguments.name).collect_garbage()));
}

CLI::Option* add_generation_option(CLI::App& command, const std::string& name, std::optional<uint64_t>& generation,
                                   const std::string& description) {
  return command.add_option(name, generation, description)->transform(make_decimal_transformer());
}

void add_snapshot_options(CLI::App& command, SnapshotOptions& options) {
  command.add_option("--pin", options.pin, "Read the generation of this pin")
      ->check([](const std::string& pin) { return pin.empty() ? "the name of the pin is empty" : ""; })
      ->excludes(add_generation_option(command, "--generation", options.generation, "Read this retained generation"));
}

void add_commit_options(CLI::App& command, DatasetArguments& arguments) {
  command.add_option("--put", arguments.keys_and_paths, "Store FILE, or standard input for -, under KEY; repeatable")
      ->type_name("KEY FILE")
      ->allow_extra_args(false);
  command.add_option("--delete", arguments.deleted_keys, "Delete this entry; repeatable")
      ->type_name("KEY")
      ->allow_extra_args(false);
  add_generation_option(command, "--if-generation", arguments.commit.if_generation,
                        "Fail unless the dataset has this generation");
  command.add_flag("--durable", arguments.commit.durable, "Return once the commit survives a power loss");
  command
      .add_option("--retained-generation-count", arguments.options.retained_generation_count,
                  "Retain this many generations from now on")
      ->transform(make_decimal_transformer());
}

}  // namespace

void add_dataset_commands(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& parent = add_client_command(app, "dataset", "Read, change and pin datasets", connection);
  parent.require_subcommand(1);
  CLI::App& list = add_client_command(
      parent, "list", "Print generation, entry count, size, pin count and name of each dataset", connection);
  list.add_option("PREFIX", bind_action(list, connection, list_datasets).name, "[default: all datasets]");

  const auto add_command = [&](const char* name, const char* description, auto* action) {
    CLI::App& command = add_client_command(parent, name, description, connection);
    DatasetArguments& arguments = bind_action(command, connection, action);
    command.add_option("DATASET", arguments.name)->required();
    return std::tie(command, arguments);
  };
  {
    const auto [command, arguments] = add_command("show", "Print the generation, pins and entries", show_dataset);
    add_snapshot_options(command, arguments.snapshot);
  }
  {
    const auto [command, arguments] = add_command("get", "Write an entry to standard output", get_dataset_entry);
    command.add_option("KEY", arguments.key)->required();
    command.add_option("-o,--output", arguments.output_path, "Write the value to this file")->type_name("FILE");
    add_snapshot_options(command, arguments.snapshot);
  }
  {
    const auto [command, arguments] =
        add_command("commit", "Change entries together and print the new generation", commit_dataset_changes);
    add_commit_options(command, arguments);
  }
  {
    const auto [command, arguments] = add_command("pin", "Retain a generation and print its number", pin_dataset);
    command.add_option("PIN", arguments.snapshot.pin)->required();
    add_duration_option(command, "--ttl", arguments.ttl, "End the pin after that time");
    command.get_option("--ttl")->required();
    command.add_flag("--renew", arguments.is_renewal, "Restart the time to live of an existing pin")
        ->excludes(add_generation_option(command, "--generation", arguments.snapshot.generation,
                                         "Pin this retained generation instead of the current one"));
  }
  {
    const auto [command, arguments] = add_command("unpin", "End a pin", unpin_dataset);
    command.add_option("PIN", arguments.snapshot.pin)->required();
  }
  add_command("gc", "Delete what no pin or retained generation needs, and print the number of blobs",
              collect_dataset_garbage);
}

}  // namespace coblob::cli
