#pragma once

#include <hiredis.h>

#include <memory>

#include "cluster/local_cluster.h"

namespace coblob::peers {

class RedisConnection {
 public:
  explicit RedisConnection(const std::string& socket_path);

  // Pipelines SET and WAIT 2, and returns once both replicas have the value.
  void write_value(std::string_view key, std::string_view value);
  std::string read_value(std::string_view key);

 private:
  using Reply = std::unique_ptr<redisReply, decltype(&freeReplyObject)>;
  Reply receive_reply(int expected_type);

  std::unique_ptr<redisContext, decltype(&redisFree)> context_;
};

// A Redis primary on a Unix socket and two replicas, without persistence, for the lifetime of this object.
class RedisCluster {
 public:
  explicit RedisCluster(const std::filesystem::path& directory);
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
