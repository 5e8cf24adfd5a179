// A store for tests that must decide when each request of a client runs, and what a power loss keeps.
#pragma once

#include <array>
#include <atomic>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "cluster/temporary_directory.h"
#include "mirror/writer.h"
#include "worker_server/worker_server.h"

namespace coblob::test {

// The blobs of one dataset with persistence. Heads, pins and other keys each have a shard, which only a sync or a
// durable write flushes. No time to live expires.
class ModelStore {
 public:
  enum class Shard : uint8_t { kHeads, kPins, kOthers };

  ReadOutcome read_blob(const std::string& key) const;
  WriteOutcome write_blob(const WriteOperation& operation);
  LocalListOutcome list_blobs(const ListOperation& operation);
  HistoryId get_history_id() const { return reset_epoch_; }
  void flush_shard(Shard shard) { disks_.at(static_cast<size_t>(shard)) = shards_.at(static_cast<size_t>(shard)); }
  // Returns each shard to its last flush, as the acceptance of a power loss does.
  void salvage_shards();

 private:
  struct Blob {
    Version version = 0;
    Value value;
    Duration time_to_live{};
  };
  struct ShardState {
    std::map<std::string, Blob> blobs;
    bool has_deletion_marker = false;
  };

  static Shard get_shard(std::string_view key);
  WriteOutcome apply_write(const WriteOperation& operation, ShardState& shard);

  std::array<ShardState, 3> shards_;
  std::array<ShardState, 3> disks_;
  uint32_t reset_epoch_ = 1;
  Version last_version_ = make_version(Epoch{1}, 0);
};

// A worker socket without a cache. All but the atomic members belong to the thread of the ModelCluster.
class ModelNode final : public OperationService {
 public:
  ModelNode(asio::io_context& io_context, const std::string& socket_path, ModelStore& store);

  void start_read(ReadOperation operation, Time now, ReadCallback callback, std::stop_token stop_token) override;
  void start_write(WriteOperation operation, Time now, WriteCallback callback) override;
  void start_list(ListOperation operation, Time now, ListCallback callback, std::stop_token stop_token) override;
  HistoryId get_history_id() const override { return store_.get_history_id(); }
  SubscriptionId start_subscription(SubscribeOperation, Time, SubscribeCallback callback, EventCallback) override {
    callback(Status::kResourceExhausted);
    return 0;
  }
  void end_subscription(SubscriptionId /*id*/) override {}

  // Lets count further operations run, and holds the later ones.
  void allow_operations(size_t count);
  void send_replies();

  const std::string socket_path;
  std::atomic<bool> has_held_operations = false;
  std::map<std::string, ReadOutcome> stale_copies;  // They answer reads until the owner is asked about their key.
  std::set<std::string> unlisted_keys;              // As if their shard had answered before their put.
  std::set<std::string> refused_keys;               // Their puts give kOutOfMemory.

 private:
  void run_or_hold(std::function<void()> operation);

  ModelStore& store_;
  size_t allowed_count_ = SIZE_MAX;
  std::vector<std::function<void()>> held_operations_;
  mirror::MirrorWriter mirror_;
  worker_server::WorkerServer server_;
};

// Two nodes of one store, and their thread.
class ModelCluster {
 public:
  ModelCluster();
  ~ModelCluster();

  // Runs change on that thread, and waits for it.
  void run_change(std::function<void()> change);

 private:
  cluster::TemporaryDirectory directory_;
  asio::io_context io_context_{1};

 public:
  ModelStore store;
  ModelNode paused_node;
  ModelNode other_node;

 private:
  std::jthread thread_;
};

}  // namespace coblob::test
