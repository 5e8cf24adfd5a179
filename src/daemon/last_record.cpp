#include "daemon/last_record.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>

#include "base/codec.h"
#include "daemon/buffered_file.h"
#include "daemon/saved_file.h"
#include "daemon/state_directory.h"

namespace coblob::daemon {
namespace {

constexpr size_t kLegacyRecordCount = 4;
// Each write has a new thread, and the malloc arena of each would keep a large buffer resident.
constexpr size_t kLastRecordBufferSize = 4096;

void apply_legacy_records(const protocol::SavedState& state, protocol::NodeConfig& config) {
  config.last_record = state.records[1];
  config.last_cluster_id = state.cluster_id;
  config.last_epochs =
      decode_object<std::vector<Epoch>>(as_byte_span(state.records[2].value)).value_or(std::vector<Epoch>());
}

}  // namespace

LastRecordFile::LastRecordFile(asio::io_context& io_context, std::filesystem::path directory, std::string cluster_name,
                               std::string node_name)
    : io_context_(io_context),
      directory_(std::move(directory)),
      path_(directory_ / protocol::kLastRecordFileName),
      cluster_name_(std::move(cluster_name)),
      node_name_(std::move(node_name)) {}

void LastRecordFile::load_last_run(protocol::NodeConfig& config) const {
  try {
    if (!std::filesystem::exists(path_)) return;
    SavedFile file = read_saved_records(MappedFile(path_));
    if (file.cluster_name != cluster_name_) return;
    config.last_run = std::move(file.state.record_log);
    if (file.state.records.size() == kLegacyRecordCount) apply_legacy_records(file.state, config);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read {}, so this node may have run since its saved file was written: {}", path_.string(),
                 error.what());
    config.is_last_run_unreadable = true;
  }
}

void LastRecordFile::store_last_run(std::string last_run, std::function<void(std::string)> callback) {
  unconfirmed_value_ = last_run;
  auto record_result = [this, callback = std::move(callback)](std::string error) {
    if (error.empty()) unconfirmed_value_.reset();
    failure_ = error;
    callback(std::move(error));
  };
  const auto write_and_report = [this, last_run = std::move(last_run), report = lifetime_.guard(record_result)] {
    asio::post(io_context_, [report = report, error = write_file(last_run)]() mutable { report(std::move(error)); });
  };
  write_ = std::async(std::launch::async | std::launch::deferred, write_and_report);
  // No thread could be started.
  if (write_.wait_for(Duration::zero()) == std::future_status::deferred) write_.get();
}

void LastRecordFile::finish_last_write() {
  if (!unconfirmed_value_) return;
  if (write_.valid()) write_.get();
  if (const std::string error = write_file(*unconfirmed_value_); !error.empty()) throw std::runtime_error(error);
  unconfirmed_value_.reset();
}

std::string LastRecordFile::write_file(const std::string& last_run) const {
  const std::filesystem::path temporary_path = std::filesystem::path(path_).replace_extension("tmp");
  try {
    std::filesystem::create_directories(directory_);
    const BufferedFile output(temporary_path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, "w", kLastRecordBufferSize);
    write_saved_file(output.get_stream(), {cluster_name_, node_name_, {.record_log = last_run}});
    check_system_call(std::fflush(output.get_stream()), "write");
    check_system_call(fsync(fileno(output.get_stream())), "fsync");
    std::filesystem::rename(temporary_path, path_);
    sync_state_directory(directory_);
    return {};
  } catch (const std::runtime_error& error) {
    return fmt::format("cannot write {}: {}", path_.string(), error.what());
  }
}

}  // namespace coblob::daemon
