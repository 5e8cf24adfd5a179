#pragma once

#include <hiredis.h>

#include <memory>

#include "cluster/local_cluster.h"
#include "peers/benchmarks.h"

namespace coblob::peers {

class RedisConnection {
 public:
  explicit RedisConnection(const std::string& socket_path);

  void start_write(std::string_view key, std::string_view value);
  // Sends the started writes and one WAIT 2 in a pipeline, and returns once both replicas have the values.
  void finish_writes();
  void write_value(std::string_view key, std::string_view value) {
    start_write(key, value);
    finish_writes();
  }

  void start_read(std::string_view key);
  // Sends the started reads in a pipeline, and returns the next value. It is valid until the next call.
  std::string_view finish_read();
  std::string read_value(std::string_view key) {
    start_read(key);
    return std::string(finish_read());
  }

 private:
  using Reply = std::unique_ptr<redisReply, decltype(&freeReplyObject)>;
  Reply receive_reply(int expected_type);

  std::unique_ptr<redisContext, decltype(&redisFree)> context_;
  Reply last_value_{nullptr, freeReplyObject};
  size_t started_write_count_ = 0;
};

// A Redis primary on a Unix socket and two replicas, without persistence, for the lifetime of this object.
class RedisCluster {
 public:
  explicit RedisCluster(const Options& options);
  RedisCluster(const RedisCluster&) = delete;
  RedisCluster& operator=(const RedisCluster&) = delete;
  ~RedisCluster();

  RedisConnection connect_client() const { return RedisConnection(socket_path_); }
  const std::vector<cluster::ProcessId>& get_processes() const { return processes_; }

 private:
  void wait_until_replicating(const std::filesystem::path& log_path) const;

  std::string socket_path_;
  std::vector<cluster::ProcessId> processes_;
};

}  // namespace coblob::peers
