#include "daemon/last_record.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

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
// The bytes that both files reserve for the value. Each pending entry takes 16.
constexpr size_t kReservedValueSize = size_t{32} << 10;
constexpr std::chrono::seconds kDiskCheckInterval{1};
// After this many checks, an idle disk is tested, and an unfinished write counts as stalled.
constexpr int kMaxDiskCheckCount = 5;

void apply_legacy_records(const protocol::SavedState& state, protocol::NodeConfig& config) {
  config.last_record = state.records[1];
  config.last_cluster_id = state.cluster_id;
  config.last_epochs =
      decode_object<std::vector<Epoch>>(as_byte_span(state.records[2].value)).value_or(std::vector<Epoch>());
}

// The file can be missing, from an earlier release, or an operator's link or copy that this user cannot overwrite.
// The next write reports any failure.
void reserve_spare_file(const std::filesystem::path& path, off_t size) {
  struct stat attributes {};
  if (lstat(path.c_str(), &attributes) == 0 &&
      (!S_ISREG(attributes.st_mode) || attributes.st_nlink > 1 || access(path.c_str(), W_OK) != 0))
    unlink(path.c_str());
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  std::ignore = fallocate(file.get(), 0, 0, size);
}

}  // namespace

LastRecordFile::LastRecordFile(asio::io_context& io_context, std::filesystem::path directory, std::string cluster_name,
                               std::string node_name)
    : io_context_(io_context),
      directory_(std::move(directory)),
      path_(directory_ / protocol::kLastRecordFileName),
      spare_path_(std::filesystem::path(path_).replace_extension("tmp")),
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
  start_write(std::move(last_run), [this, callback = std::move(callback)](std::string error) {
    if (error.empty()) unconfirmed_value_.reset();
    callback(std::move(error));
  });
}

void LastRecordFile::start_write(std::optional<std::string> last_run, std::function<void(std::string)> callback) {
  if (pending_write_count_++ == 0) check_count_ = 0;
  auto record_result = [this, callback = std::move(callback)](std::string error) {
    --pending_write_count_;
    check_count_ = 0;
    record_failure(error);
    callback(std::move(error));
  };
  const auto previous_write = std::make_shared<std::future<void>>(std::move(write_));
  const auto write_and_report = [this, previous_write, last_run = std::move(last_run),
                                 report = lifetime_.guard(record_result)] {
    if (previous_write->valid()) previous_write->get();
    asio::post(io_context_, [report = report, error = write_file(last_run)]() mutable { report(std::move(error)); });
  };
  write_ = std::async(std::launch::async | std::launch::deferred, write_and_report);
  // No thread could be started.
  if (write_.wait_for(Duration::zero()) == std::future_status::deferred) write_.get();
}

void LastRecordFile::start_monitoring() {
  check_timer_.expires_after(kDiskCheckInterval);
  check_timer_.async_wait(lifetime_.guard([this](const std::error_code& error) {
    if (error) return;
    check_disk();
    start_monitoring();
  }));
}

void LastRecordFile::check_disk() {
  check_count_ = std::min(check_count_ + 1, kMaxDiskCheckCount);
  if (check_count_ < kMaxDiskCheckCount) return;
  if (pending_write_count_ == 0) return start_write(std::nullopt, [](const std::string& /*error*/) {});
  record_failure(fmt::format("cannot write {}: the disk has not finished a write for {} s", path_.string(),
                             (kDiskCheckInterval * (kMaxDiskCheckCount - 1)).count()));
}

void LastRecordFile::record_failure(const std::string& failure) {
  if (std::exchange(failure_, failure) == failure) return;
  if (failure.empty()) return spdlog::info("{} can be written again", path_.string());
  spdlog::warn("{}; this node cannot store its votes", failure);
}

void LastRecordFile::finish_last_write() {
  if (!unconfirmed_value_) return;
  if (write_.valid()) write_.get();
  if (const std::string error = write_file(unconfirmed_value_); !error.empty()) throw std::runtime_error(error);
  unconfirmed_value_.reset();
}

off_t LastRecordFile::write_spare_file(const std::string& last_run) const {
  const MetadataItem padding{"padding",
                             std::string(kReservedValueSize - std::min(last_run.size(), kReservedValueSize), 0)};
  // O_TRUNC would free the blocks.
  const BufferedFile output(spare_path_, O_WRONLY | O_CREAT | O_NOFOLLOW, "w", kLastRecordBufferSize);
  std::FILE* stream = output.get_stream();
  write_saved_file(stream, {cluster_name_, node_name_, {.records = {padding}, .record_log = last_run}});
  check_system_call(std::fflush(stream), "write");
  const off_t size = ftello(stream);
  check_system_call(ftruncate(fileno(stream), size), "ftruncate");
  check_system_call(fsync(fileno(stream)), "fsync");
  return size;
}

std::string LastRecordFile::write_file(const std::optional<std::string>& last_run) {
  try {
    std::filesystem::create_directories(directory_);
    // Until the last exchange is durable, a power loss can make the spare file the current one again.
    if (!is_directory_synced_) sync_state_directory(directory_);
    const off_t size = write_spare_file(last_run.value_or(""));
    if (!last_run) return {};
    is_directory_synced_ = false;
    // The exchange fails if path_ does not exist, and on some file systems, such as NFS.
    if (renameat2(AT_FDCWD, spare_path_.c_str(), AT_FDCWD, path_.c_str(), RENAME_EXCHANGE) != 0)
      std::filesystem::rename(spare_path_, path_);
    sync_state_directory(directory_);
    is_directory_synced_ = true;
    reserve_spare_file(spare_path_, size);
    return {};
  } catch (const std::runtime_error& error) {
    return fmt::format("cannot write {}: {}", path_.string(), error.what());
  }
}

}  // namespace coblob::daemon
