// The file that tells a daemon what its predecessor on this machine has done since the last saved file.
//
// It has the format of a saved file without replicas. Its record log is the value of Environment::store_last_run.
// Release 0.4.0 stored four records instead: the token of etcd's history, the node's record, the epochs of the shards
// and the destroyed nodes.
//
// A write overwrites a spare file and then exchanges the two, so it is atomic and needs no free space. One record of
// padding keeps their size constant.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <filesystem>
#include <functional>
#include <future>

#include "platform/lifetime.h"
#include "protocol/common/config.h"

namespace coblob::daemon {

// Control thread only. The destructor waits for a write in flight, whose callback then never runs.
class LastRecordFile {
 public:
  LastRecordFile(asio::io_context& io_context, std::filesystem::path directory, std::string cluster_name,
                 std::string node_name);

  // Sets the fields of config that describe the last run. Ignores a file with another cluster name.
  void load_last_run(protocol::NodeConfig& config) const;
  // Follows the contract of Environment::store_last_run.
  void store_last_run(std::string last_run, std::function<void(std::string)> callback);
  // Blocks until the last value is stored, or throws std::runtime_error.
  void finish_last_write();
  // Starts to report stalled writes, and to test an idle disk by writes to the spare file.
  void start_monitoring();
  // The cause of the failure of the last write, or of its stall. It is empty if that write has succeeded.
  const std::string& get_failure() const { return failure_; }

 private:
  // Runs write_file on another thread, after any write in flight.
  void start_write(std::optional<std::string> last_run, std::function<void(std::string)> callback);
  void check_disk();
  void record_failure(const std::string& failure);
  // Blocks. Returns the cause of a failure, or an empty string. Without last_run, it only writes the spare file.
  std::string write_file(const std::optional<std::string>& last_run);
  // Returns the size of the file.
  off_t write_spare_file(const std::string& last_run) const;

  asio::io_context& io_context_;
  const std::filesystem::path directory_;
  const std::filesystem::path path_;
  const std::filesystem::path spare_path_;
  const std::string cluster_name_;
  const std::string node_name_;
  std::optional<std::string> unconfirmed_value_;
  std::string failure_;
  bool is_directory_synced_ = false;  // Only write_file uses it.
  int pending_write_count_ = 0;
  int check_count_ = 0;  // Since the last progress. Unlike a clock, it does not advance while the process is paused.
  asio::steady_timer check_timer_{io_context_};
  Lifetime lifetime_;
  std::future<void> write_;  // Last, because its destructor joins a thread that uses the other members.
};

}  // namespace coblob::daemon
