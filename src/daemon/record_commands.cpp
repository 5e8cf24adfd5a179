#include "daemon/record_commands.h"

#include <fmt/format.h>

#include <asio/executor_work_guard.hpp>
#include <chrono>
#include <span>

#include "base/codec.h"
#include "daemon/buffered_file.h"
#include "daemon/last_record.h"
#include "daemon/state_directory.h"
#include "etcd/metadata_client.h"
#include "protocol/cluster/record_restore.h"
#include "protocol/format/record_format.h"

namespace coblob::daemon {
namespace {

SavedFile load_records(const std::filesystem::path& path, const std::string& cluster_name) {
  try {
    const BufferedFile input(path, O_RDONLY, "r");
    SavedFile file = read_saved_records(input.get_stream(), std::filesystem::file_size(path));
    if (file.state.node_id == kNoNode) throw std::runtime_error("it has format version 1, which has no records");
    if (file.cluster_name == cluster_name) return file;
    throw std::runtime_error(fmt::format("it belongs to cluster {:?}, not to {:?}", file.cluster_name, cluster_name));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("cannot read the records of {}: {}", path.string(), error.what()));
  }
}

// An exported file can end with an item that has this key and an ExportedStart.
constexpr std::string_view kLastStartKey = "last_start";

struct ExportedStart {
  uint64_t cluster_id = 0;
  std::string key;
  std::string value;
  Epoch max_epoch = kNoEpoch;
  std::vector<NodeId> destroyed_nodes;
};

MetadataItem encode_last_start(const protocol::LastStart& start) {
  const MetadataItem item = protocol::encode_record(start.node);
  return {std::string(kLastStartKey),
          encode_object(ExportedStart{start.cluster_id, item.key, item.value, start.max_epoch, start.destroyed_nodes})};
}

protocol::LastStart decode_last_start(const MetadataItem& item, const std::string& path) {
  const std::optional<ExportedStart> start = decode_object<ExportedStart>(as_byte_span(item.value));
  const auto node = start ? protocol::decode_node_record({start->key, start->value}) : std::nullopt;
  if (!node) throw std::runtime_error(fmt::format("cannot read the records of {}: its last start is malformed", path));
  return {start->cluster_id, *node, start->max_epoch, start->destroyed_nodes};
}

// Calls etcd synchronously.
class RecordWriter {
 public:
  explicit RecordWriter(const etcd::EtcdOptions& options)
      : prefix_(options.key_prefix), client_(io_context_, options) {}

  // The lookup of a name can outlast several requests, and only a read is safe to repeat.
  void wait_for_endpoint() {
    constexpr int kMaxReadCount = 6;
    bool has_answer = false;
    for (int count = 0; count < kMaxReadCount && !has_answer; ++count) {
      ++pending_count_;
      client_.read_metadata(0, {}, [&](const std::optional<MetadataChanges>& changes) {
        has_answer = changes.has_value();
        --pending_count_;
      });
      wait_for_requests();
    }
  }

  void initialize_node_counter(NodeId last_node_id) {
    ++pending_count_;
    client_.initialize_node_counter(last_node_id, [this](std::optional<HistoryId> history) {
      if (history) guard_.history = *history;
      finish_request(history ? std::optional(history->revision != 0) : std::nullopt);
    });
    wait_for_requests();
  }

  void create_items(std::span<const MetadataItem> items) {
    for (const MetadataItem& item : items) {
      ++pending_count_;
      client_.swap_metadata(item, guard_, [this, &item](std::optional<SwapResult> result) {
        finish_request(result ? std::optional(result->has_passed_guard && result->item.value == item.value)
                              : std::nullopt);
      });
    }
    wait_for_requests();
  }

 private:
  void finish_request(std::optional<bool> is_stored) {
    --pending_count_;
    if (is_stored == true) return;
    error_ =
        is_stored ? "etcd already has keys of this cluster" : "a request to etcd failed: " + client_.get_last_error();
  }

  void wait_for_requests() {
    while (pending_count_ > 0) io_context_.run_one();
    if (error_.empty()) return;
    throw std::runtime_error(
        fmt::format("{}; stop all nodes, run `etcdctl del --prefix {}` and repeat the command", error_, prefix_));
  }

  const std::string prefix_;
  asio::io_context io_context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{io_context_.get_executor()};
  etcd::MetadataClient client_;
  MetadataGuard guard_;
  size_t pending_count_ = 0;
  std::string error_;
};

}  // namespace

void export_records(const DaemonConfig& config, const std::string& output_path) {
  std::filesystem::path path = get_saved_file_path(config.state_directory);
  // The next start loads this file.
  if (const auto complete_path = get_complete_file_path(config.state_directory);
      !std::filesystem::exists(path) && std::filesystem::exists(complete_path))
    path = complete_path;
  const std::optional<protocol::LastStart> start = load_last_start(config);
  SavedFile file = start && !std::filesystem::exists(path)
                       ? SavedFile{config.transport.cluster_name, config.node.name, {.node_id = start->node.id}}
                       : load_records(path, config.transport.cluster_name);
  const size_t record_count = file.state.records.size();
  if (start) file.state.records.push_back(encode_last_start(*start));
  try {
    const BufferedFile output(output_path, O_WRONLY | O_CREAT | O_EXCL, "w");
    write_saved_file(output.get_stream(), file);
    check_system_call(std::fflush(output.get_stream()), "write");
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("cannot create {}: {}", output_path, error.what()));
  }
  if (record_count == 0) {
    fmt::print("Node {} has no saved file. Exported its last start to {}.\n", file.node_name, output_path);
  } else {
    fmt::print("Exported {} records of node {} to {}.\n", record_count, file.node_name, output_path);
  }
}

void restore_records(const DaemonConfig& config, const std::vector<std::string>& paths,
                     const std::vector<std::string>& destroyed_names) {
  std::vector<protocol::NamedState> states;
  std::vector<protocol::LastStart> last_starts;
  for (const std::string& path : paths) {
    SavedFile file = load_records(path, config.transport.cluster_name);
    if (std::vector<MetadataItem>& records = file.state.records;
        !records.empty() && records.back().key == kLastStartKey) {
      last_starts.push_back(decode_last_start(records.back(), path));
      records.pop_back();
      if (records.empty()) continue;
    }
    states.push_back({std::move(file.node_name), std::move(file.state)});
  }
  const protocol::RestoredRecords restored = protocol::restore_records(
      states, destroyed_names, last_starts, std::chrono::system_clock::now().time_since_epoch());
  const std::span items(restored.items);
  RecordWriter writer(config.etcd);
  writer.wait_for_endpoint();
  writer.initialize_node_counter(restored.last_node_id);
  writer.create_items(items.first(items.size() - 1));
  writer.create_items(items.last(1));
  for (const std::string& name : restored.ignored_names)
    fmt::print("Ignored the file of node {}, which may have started after etcd lost its data.\n", name);
  for (const std::string& name : restored.unknown_names)
    fmt::print("No file knows node {}, which counts as a crash. If it is misspelled, repeat the rebuild.\n", name);
  if (!restored.lost_shards.empty()) {
    fmt::print(
        "Nodes {} have no current saved file, and may have had later writes than the files. {} shards are lost until "
        "you run `coblob accept-data-loss`.\n",
        fmt::join(restored.crashed_names, " "), restored.lost_shards.size());
  }
  fmt::print("Restored {} records from {} files. Start all nodes.\n", items.size(),
             states.size() - restored.ignored_names.size());
}

}  // namespace coblob::daemon
