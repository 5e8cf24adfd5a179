// A start or a recovery keeps no second copy of all blobs.
#include "loss_scenario.h"
#include "protocol/format/replica_format.h"
#include "simulator/durability_checks.h"
#include "simulator/host_control.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

class ReplicaLoadScenario : public LossScenario {
 protected:
  static constexpr KeyIndex kKeyCount = 60;

  ReplicaLoadScenario() {
    config_.node.persistence = {.is_enabled = true};
    config_.node.max_backfill_page_bytes = 1;
    config_.node.rebalance_delay = 1h;
    config_.keys.clear();
    for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("{:04}", key));
  }

  void write_all_keys() {
    for (KeyIndex key = 0; key < kKeyCount; ++key) write_key(writer_, {.key = key, .is_durable = true});
    run_for(1s);
  }

  void start_with_all_keys() {
    start_cluster();
    cluster_->context.rates.max_file_delay = 50ms;
    write_all_keys();
  }

  std::vector<protocol::SavedState> stop_all_hosts() {
    stop_hosts(*cluster_, get_running_hosts(*cluster_));
    std::vector<protocol::SavedState> files(config_.initial_host_count);
    for (HostIndex host = 0; host < files.size(); ++host) files[host] = cluster_->get_saved_file(host);
    return files;
  }

  void cut_power(const std::vector<protocol::SavedState>& files = {}) {
    crash_hosts(*cluster_, get_running_hosts(*cluster_), CrashKind::kHost);
    for (HostIndex host = 0; host < files.size(); ++host) cluster_->set_saved_file(host, files[host]);
    start_stopped_hosts(*cluster_);
    run_for(15s);
  }

  void accept_loss() {
    RecoveryChecks(*cluster_).accept_data_loss(find_durable_floors(*cluster_, /*has_all_disks=*/true),
                                               cluster_->find_running_daemon(0),
                                               [this] { return !get_record().is_lost; });
  }

  std::vector<protocol::ReplicaSource> get_replicas(HostIndex host) {
    return cluster_->find_running_daemon(host)->get_node().make_replica_sources();
  }

  // Returns the highest number of blobs in all replicas of one node.
  uint64_t find_max_blob_count() {
    uint64_t max_count = 0;
    for (const HostIndex host : get_running_hosts(*cluster_)) {
      uint64_t count = 0;
      for (const protocol::ReplicaSource& source : get_replicas(host)) count += source.blob_count;
      max_count = std::max(max_count, count);
    }
    return max_count;
  }
};

TEST_F(ReplicaLoadScenario, LaterCheckpointReplacesTheBlobsOfASavedFile) {
  start_with_all_keys();
  const std::vector<protocol::SavedState> files = stop_all_hosts();
  start_stopped_hosts(*cluster_);
  run_for(10s);
  write_all_keys();
  cut_power(files);
  EXPECT_EQ(find_max_blob_count(), kKeyCount);
  accept_loss();
}

TEST_F(ReplicaLoadScenario, NodeLoadsNoSavedBlobsOfAShardThatItHasGivenUp) {
  config_.node.persistence.segment_bytes = 1;  // The next header omits the checkpoint of that shard.
  start_with_all_keys();
  const HostIndex host = get_daemon(second_backup_).get_host();
  const std::vector<protocol::SavedState> files = stop_all_hosts();
  start_stopped_hosts(*cluster_);
  run_for(10s);
  ASSERT_TRUE(cluster_->context.run_until([this] { return get_record().is_fully_replicated(); }, 10s));
  std::vector<NodeId> members = get_record().get_nodes();
  std::ranges::replace(members, cluster_->find_running_daemon(host)->get_id(),
                       cluster_->find_running_daemon(get_daemon(spares_[0]).get_host())->get_id());
  change_members(members);
  run_for(10s);
  ASSERT_TRUE(get_replicas(host).empty());
  change_members(members);
  run_for(10s);

  // Without the records of the cluster, the node cannot discard what it has loaded.
  crash_hosts(*cluster_, get_running_hosts(*cluster_), CrashKind::kHost);
  cluster_->set_saved_file(host, files[host]);
  cluster_->start_daemon(host);
  run_for(1s);
  ASSERT_EQ(get_replicas(host).size(), 1U);
  EXPECT_EQ(get_replicas(host)[0].blob_count, 0U);
}

TEST_F(ReplicaLoadScenario, CheckpointInASavedFileIsLoadedOnce) {
  start_with_all_keys();
  cut_power();
  stop_all_hosts();
  start_stopped_hosts(*cluster_);
  run_for(10s);
  cut_power();
  EXPECT_EQ(find_max_blob_count(), kKeyCount);
  accept_loss();
}

TEST_F(ReplicaLoadScenario, SalvageFreesItsSourcesBeforeTheDisksHaveItsResult) {
  start_with_all_keys();
  cut_power();
  for (const HostIndex host : get_running_hosts(*cluster_)) cluster_->find_running_daemon(host)->log_disk_delay = 1h;
  EXPECT_EQ(cluster_->find_running_daemon(0)
                ->get_node()
                .accept_data_loss(cluster_->find_running_daemon(0)->read_clock())
                .get_status(),
            Status::kOk);
  ASSERT_TRUE(cluster_->context.run_until([this] { return !get_record().is_lost; }, 10s));
  run_for(200ms);
  EXPECT_FALSE(get_record().history.empty());
  EXPECT_EQ(find_max_blob_count(), kKeyCount);
}

TEST_F(ReplicaLoadScenario, NodeWithoutFreeMemoryCopiesOneLoadedReplicaAtATime) {
  config_.node.cluster.shard_count = 12;
  config_.node.backfill_bytes_per_second = 100;
  start_with_all_keys();
  const HostIndex host = get_daemon(owner_).get_host();
  stop_all_hosts();
  start_stopped_hosts(*cluster_);
  Daemon& daemon = *cluster_->find_running_daemon(host);
  daemon.free_memory_bytes = 0;
  size_t max_copy_count = 0;
  const auto is_partial_copy = [](const protocol::ReplicaSource& source) {
    return source.blob_count > 0 && protocol::decode_replica_header(source.header).value().base.index != 0;
  };
  for (const TrueTime end = get_time() + 10s; get_time() < end; run_for(1ms))
    max_copy_count = std::max<size_t>(max_copy_count, std::ranges::count_if(get_replicas(host), is_partial_copy));
  EXPECT_EQ(max_copy_count, 1U);
  for (const protocol::ReplicaSource& source : get_replicas(host))
    EXPECT_EQ(protocol::decode_replica_header(source.header).value().base.index, 0U);
}

// The loaded replica must remain a source until its copy is complete, so the node keeps room for a second index.
TEST_F(ReplicaLoadScenario, CopyOfTheOnlyShardFitsInTheTotal) {
  constexpr uint32_t kValueSize = 16;
  constexpr uint64_t kBlobBytes = 320 + 4 + kValueSize;
  constexpr uint64_t kIndexBytesPerBlob = 135;  // As measured on a real node.
  config_.node.persistence.is_enabled = false;
  config_.node.replica_bytes = kKeyCount * kBlobBytes;
  config_.node.total_bytes = config_.node.replica_bytes * 5 / 4;
  config_.node.backfill_bytes_per_second = 100;
  start_cluster();
  KeyIndex blob_count = 0;
  while (blob_count < kKeyCount &&
         start_write(writer_, {.key = blob_count, .value_size = kValueSize}).wait_for_outcome().status == Status::kOk)
    ++blob_count;
  EXPECT_GT(blob_count, kKeyCount * 2 / 3);
  write_key(writer_, {.key = 0, .value_size = kValueSize});
  stop_all_hosts();
  start_stopped_hosts(*cluster_);
  uint64_t max_blob_count = 0;
  for (const TrueTime end = get_time() + 30s; get_time() < end; run_for(50ms))
    max_blob_count = std::max(max_blob_count, find_max_blob_count());
  EXPECT_GT(max_blob_count, blob_count);
  EXPECT_LE(blob_count * kBlobBytes + (max_blob_count - blob_count) * kIndexBytesPerBlob, config_.node.total_bytes);
}

}  // namespace
}  // namespace coblob::simulator
