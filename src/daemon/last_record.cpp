#include "daemon/last_record.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "daemon/buffered_file.h"
#include "daemon/saved_file.h"
#include "daemon/state_directory.h"
#include "protocol/format/record_format.h"

namespace coblob::daemon {
namespace {

// A saved file without replicas, whose records are the token of the history, the node's record, the epochs and the
// destroyed nodes.
std::filesystem::path get_last_record_path(const DaemonConfig& config) {
  return std::filesystem::path(config.state_directory) / protocol::kLastRecordFileName;
}

std::optional<SavedFile> read_last_record_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  const BufferedFile input(path, O_RDONLY, "r");
  SavedFile file = read_saved_records(input.get_stream(), std::filesystem::file_size(path));
  return file.state.records.size() == 4 ? std::optional(std::move(file)) : std::nullopt;
}

template <typename T>
std::vector<T> decode_list(const MetadataItem& item) {
  return decode_object<std::vector<T>>(as_byte_span(item.value)).value_or(std::vector<T>());
}

}  // namespace

void save_last_record(const DaemonConfig& config, const MetadataItem& record, uint64_t cluster_id,
                      const std::vector<Epoch>& epochs, const std::vector<NodeId>& destroyed_nodes) {
  const std::filesystem::path path = get_last_record_path(config);
  const std::filesystem::path temporary_path = std::filesystem::path(path).replace_extension("tmp");
  try {
    const BufferedFile output(temporary_path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, "w");
    write_saved_file(output.get_stream(), {config.transport.cluster_name,
                                           config.node.name,
                                           {.cluster_id = cluster_id,
                                            .records = {{"history", config.node.history.token},
                                                        record,
                                                        {"epochs", encode_object(epochs)},
                                                        {"destroyed", encode_object(destroyed_nodes)}}}});
    check_system_call(std::fflush(output.get_stream()), "write");
    check_system_call(fsync(fileno(output.get_stream())), "fsync");
    std::filesystem::rename(temporary_path, path);
    sync_state_directory(config.state_directory);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot write {}, with which the next start detects a restored etcd: {}", path.string(), error.what());
  }
}

std::optional<protocol::LastStart> load_last_start(const DaemonConfig& config) {
  const std::filesystem::path path = get_last_record_path(config);
  try {
    const std::optional<SavedFile> file = read_last_record_file(path);
    if (!file) return std::nullopt;
    const protocol::SavedState& state = file->state;
    std::optional<protocol::NodeRecord> node = protocol::decode_node_record(state.records[1]);
    if (!node) return std::nullopt;
    const std::vector<Epoch> epochs = decode_list<Epoch>(state.records[2]);
    return protocol::LastStart{state.cluster_id, std::move(*node), epochs.empty() ? kNoEpoch : std::ranges::max(epochs),
                               decode_list<NodeId>(state.records[3])};
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("cannot read {}: {}; move it away, and pass node {} to --destroyed if it has "
                    "crashed since its last save",
                    path.string(), error.what(), config.node.name));
  }
}

void load_last_record(DaemonConfig& config) {
  const std::filesystem::path path = get_last_record_path(config);
  try {
    const std::optional<SavedFile> file = read_last_record_file(path);
    if (!file || file->cluster_name != config.transport.cluster_name) return;
    const std::vector<MetadataItem>& records = file->state.records;
    if (records[0].value == config.node.history.token) config.node.last_record = records[1];
    config.node.last_cluster_id = file->state.cluster_id;
    config.node.last_epochs = decode_list<Epoch>(records[2]);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read {}, with which this start would detect a restored etcd: {}", path.string(), error.what());
  }
}

}  // namespace coblob::daemon
