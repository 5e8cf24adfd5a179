#include "daemon/record_commands.h"

#include <fmt/format.h>

#include <asio/executor_work_guard.hpp>
#include <span>

#include "daemon/buffered_file.h"
#include "daemon/state_directory.h"
#include "etcd/metadata_client.h"
#include "protocol/cluster/record_restore.h"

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
  const SavedFile file = load_records(get_saved_file_path(config.state_directory), config.transport.cluster_name);
  try {
    const BufferedFile output(output_path, O_WRONLY | O_CREAT | O_EXCL, "w");
    write_saved_file(output.get_stream(), file);
    check_system_call(std::fflush(output.get_stream()), "write");
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("cannot create {}: {}", output_path, error.what()));
  }
  fmt::print("Exported {} records of node {} to {}.\n", file.state.records.size(), file.node_name, output_path);
}

void restore_records(const DaemonConfig& config, const std::vector<std::string>& paths,
                     const std::vector<std::string>& destroyed_names) {
  std::vector<protocol::NamedState> states;
  for (const std::string& path : paths) {
    SavedFile file = load_records(path, config.transport.cluster_name);
    states.push_back({std::move(file.node_name), std::move(file.state)});
  }
  const protocol::RestoredRecords restored = protocol::restore_records(states, destroyed_names);
  const std::span items(restored.items);
  RecordWriter writer(config.etcd);
  writer.wait_for_endpoint();
  writer.initialize_node_counter(restored.last_node_id);
  writer.create_items(items.first(items.size() - 1));
  writer.create_items(items.last(1));
  for (const std::string& name : restored.ignored_names)
    fmt::print("Ignored the file of node {}, which may have started after etcd lost its data.\n", name);
  if (!restored.lost_shards.empty()) {
    fmt::print(
        "All files are from before etcd lost its data, and the destroyed nodes may have had later writes. {} shards "
        "are lost until you run `coblob accept-data-loss`.\n",
        restored.lost_shards.size());
  }
  fmt::print("Restored {} records from {} files. Start all nodes.\n", items.size(),
             paths.size() - restored.ignored_names.size());
}

}  // namespace coblob::daemon
