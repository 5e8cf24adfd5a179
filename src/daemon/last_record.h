// The file that tells a daemon what its predecessor on this machine has done since the last saved file.
//
// It has the format of a saved file without replicas. Its record log is the value of Environment::store_last_run.
// Release 0.4.0 stored four records instead: the token of etcd's history, the node's record, the epochs of the shards
// and the destroyed nodes.
#pragma once

#include <asio/io_context.hpp>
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
  // The cause of the failure of the last write. It is empty if that has succeeded.
  const std::string& get_failure() const { return failure_; }

 private:
  // Blocks. Returns the cause of a failure, or an empty string.
  std::string write_file(const std::string& last_run) const;

  asio::io_context& io_context_;
  const std::filesystem::path directory_;
  const std::filesystem::path path_;
  const std::string cluster_name_;
  const std::string node_name_;
  std::optional<std::string> unconfirmed_value_;
  std::string failure_;
  Lifetime lifetime_;
  std::future<void> write_;  // Last, because its destructor joins a thread that uses the other members.
};

}  // namespace coblob::daemon
