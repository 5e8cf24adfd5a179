#include "peers/redis_cluster.h"

#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "cluster/network.h"
#include "cluster/process.h"
#include "platform/clock.h"

namespace coblob::peers {
namespace {

constexpr int kReplicaCount = 2;
constexpr std::chrono::milliseconds kTimeout = std::chrono::seconds(30);

}  // namespace

RedisConnection::RedisConnection(const std::string& socket_path)
    : context_(redisConnectUnix(socket_path.c_str()), redisFree) {
  if (!context_) throw std::bad_alloc();
  if (context_->err != 0) throw std::runtime_error(fmt::format("cannot connect to Redis: {}", context_->errstr));
}

void RedisConnection::start_write(std::string_view key, std::string_view value) {
  const char* arguments[] = {"SET", key.data(), value.data()};
  const size_t sizes[] = {3, key.size(), value.size()};
  redisAppendCommandArgv(context_.get(), std::size(arguments), arguments, sizes);
  ++started_write_count_;
}

void RedisConnection::finish_writes() {
  redisAppendCommand(context_.get(), "WAIT %d %d", kReplicaCount, static_cast<int>(kTimeout.count()));
  for (; started_write_count_ > 0; --started_write_count_) receive_reply(REDIS_REPLY_STATUS);
  if (receive_reply(REDIS_REPLY_INTEGER)->integer != kReplicaCount) throw std::runtime_error("Redis WAIT timed out");
}

void RedisConnection::start_read(std::string_view key) {
  redisAppendCommand(context_.get(), "GET %b", key.data(), key.size());
}

std::string_view RedisConnection::finish_read() {
  last_value_ = receive_reply(REDIS_REPLY_STRING);
  return {last_value_->str, last_value_->len};
}

RedisConnection::Reply RedisConnection::receive_reply(int expected_type) {
  void* object = nullptr;
  if (redisGetReply(context_.get(), &object) != REDIS_OK)
    throw std::runtime_error(fmt::format("a Redis call failed: {}", context_->errstr));
  Reply reply(static_cast<redisReply*>(object), freeReplyObject);
  if (reply->type != expected_type) {
    throw std::runtime_error(fmt::format("Redis replied with type {}, expected {}: {}", reply->type, expected_type,
                                         std::string_view(reply->str, reply->len)));
  }
  return reply;
}

RedisCluster::RedisCluster(const Options& options) : socket_path_(options.directory / "redis0/socket") {
  const std::filesystem::path& directory = options.directory;
  const cluster::Endpoint primary = cluster::Network::allocate_addresses(/*has_namespaces=*/false).get_peer_endpoint(0);
  const std::string port = std::to_string(primary.port);
  const std::filesystem::path log_path = directory / "redis.log";
  cluster::ProcessBatch batch;
  for (int index = 0; index <= kReplicaCount; ++index) {
    const std::filesystem::path server_directory = directory / fmt::format("redis{}", index);
    std::filesystem::create_directory(server_directory);
    std::vector<cluster::CommandLine> settings = {
        {"--dir", server_directory},        {"--unixsocket", server_directory / "socket"},     {"--save", ""},
        {"--repl-diskless-sync", "no"},     {"--client-output-buffer-limit", "replica 0 0 0"}, {"--bind", primary.host},
        {"--port", index == 0 ? port : "0"}};
    if (index > 0) settings.push_back({"--replicaof", primary.host, port});
    cluster::CommandLine command = {"setpriv", "--pdeathsig=KILL", options.redis_program};
    for (const auto& setting : settings) command.insert(command.end(), setting.begin(), setting.end());
    processes_.push_back(batch.add_process(command, log_path));
  }
  batch.release();
  wait_until_replicating(log_path);
}

RedisCluster::~RedisCluster() {
  for (const cluster::ProcessId process : processes_) {
    cluster::signal_process(process, SIGKILL);
    cluster::wait_for_exit(process, kTimeout);
  }
}

void RedisCluster::wait_until_replicating(const std::filesystem::path& log_path) const {
  for (const Time deadline = read_clock() + kTimeout;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    try {
      return connect_client().write_value("ready", "1");
    } catch (const std::runtime_error& error) {
      if (read_clock() < deadline && cluster::is_process_running(processes_[0])) continue;
      throw std::runtime_error(error.what() + cluster::format_log_tail(log_path));
    }
  }
}

}  // namespace coblob::peers
