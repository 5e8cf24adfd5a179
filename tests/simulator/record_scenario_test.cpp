// Wrong records in etcd, expiries that cannot commit, and the limits of versions.
#include <gmock/gmock.h>

#include "loss_scenario.h"
#include "protocol/format/record_format.h"
#include "simulator/cluster_operator.h"
#include "simulator/record_forger.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class RecordScenario : public LossScenario {
 protected:
  void overwrite_record(const std::string& key, const std::function<void(std::string&)>& edit_value) {
    cluster_->are_failures_expected = true;
    MetadataItem item{key, cluster_->log_monitor.get_log().get_effective_value(key)};
    edit_value(item.value);
    ASSERT_TRUE(append_record(*cluster_, item));
    run_for(2s);
  }

  void expect_problem_on_all_nodes(const testing::Matcher<std::string>& problem) {
    for (Daemon* daemon : cluster_->get_running_daemons()) EXPECT_THAT(daemon->get_status().record_problem, problem);
  }
};

TEST_F(RecordScenario, UnreadableRecordIsNamedAndStopsOnlyNewDaemons) {
  const Version version = start_with_cached_value();
  overwrite_record("nodes/h0", [](std::string& value) { value.front() += 2; });
  EXPECT_EQ(cluster_->get_running_daemons().size(), config_.initial_host_count);
  expect_problem_on_all_nodes(testing::HasSubstr("'nodes/h0' has format version 7"));

  const RecordPosition position = read_etcd_log(cluster_->metadata)->get_newest_position();
  restart_node(spares_[0]);
  run_for(1s);
  EXPECT_EQ(cluster_->get_running_daemons().size(), config_.initial_host_count - 1);
  EXPECT_EQ(read_etcd_log(cluster_->metadata)->get_newest_position(), position);

  crash_node(owner_);
  EXPECT_EQ(read_version(writer_), version);
  overwrite_record("nodes/h0", [](std::string& value) { value.front() -= 2; });
  expect_problem_on_all_nodes("");
}

TEST_F(RecordScenario, StartingNodeOverwritesItsMalformedRecordButNotANewerOne) {
  const Version version = start_with_cached_value();
  const HostIndex host = get_daemon(spares_[0]).get_host();
  const std::string key = get_node_key(get_host_name(host));
  crash_node(spares_[0]);
  run_for(5s);
  overwrite_record(key, [](std::string& value) { value.front() += 2; });
  const RecordPosition position = read_etcd_log(cluster_->metadata)->get_newest_position();
  cluster_->start_daemon(host);
  run_for(2s);
  EXPECT_EQ(cluster_->find_running_daemon(host), nullptr);
  EXPECT_EQ(read_etcd_log(cluster_->metadata)->get_newest_position(), position);

  overwrite_record(key, [](std::string& value) { value = {static_cast<char>(value.front() - 2), '\0'}; });
  cluster_->start_daemon(host);
  run_for(5s);
  ASSERT_NE(cluster_->find_running_daemon(host), nullptr);
  EXPECT_EQ(read_version(cluster_->find_running_daemon(host)->get_id()), version);
  expect_problem_on_all_nodes("");
}

TEST_F(RecordScenario, NodesUseEtcdAgainWhenItsRecordsReturn) {
  start_with_cached_value();
  cluster_->are_failures_expected = true;
  const EtcdData snapshot = cluster_->metadata.get_data();
  store_record(get_record().make_successor({first_backup_, owner_, second_backup_}));
  run_for(2s);
  const EtcdData current_data = cluster_->metadata.get_data();
  cluster_->metadata.replace_data(snapshot);
  run_for(2s);
  expect_problem_on_all_nodes(testing::HasSubstr("restored from an older state"));
  const Version version = write_key(writer_);

  cluster_->metadata.replace_data(current_data);
  run_for(5s);
  expect_problem_on_all_nodes("");
  crash_node(first_backup_);
  EXPECT_EQ(read_version(reader_), version);
}

// A firewall rejects the connections of the owner, so it suspects its backups while it still has a quorum lease. The
// majority would confirm its entries as soon as it reads etcd again.
TEST_F(RecordScenario, MinorityThatReachesEtcdTakesNoShard) {
  const Version version = start_with_cached_value();
  const std::vector<NodeId> minority{owner_, spares_[0], spares_[1], spares_[2]};
  for (const NodeId node : {first_backup_, second_backup_, writer_, reader_, spares_[3]})
    cluster_->metadata.set_outage(get_daemon(node).get_host(), 3500ms);
  const RecordPosition position = read_etcd_log(cluster_->metadata)->get_newest_position();
  partition_nodes(minority);
  run_for(600ms);
  Daemon& owner = get_daemon(owner_);
  for (const NodeId backup : {first_backup_, second_backup_})
    owner.get_loop().post_handler([&owner, backup](Time now) { owner.get_node().report_peer_refused(backup, now); });
  run_for(2s);
  EXPECT_EQ(read_etcd_log(cluster_->metadata)->get_newest_position().index, position.index);

  run_for(20s);
  for (const NodeId node : minority) cluster_->crash_daemon(get_daemon(node), CrashKind::kHost);
  EXPECT_EQ(read_version(writer_), version);
}

// The last answers of a majority are still recent when the refusals arrive.
TEST_F(RecordScenario, RejectedMinorityStoresNoShardRecord) {
  start_with_cached_value();
  run_for(2s);
  for (const NodeId node : {first_backup_, second_backup_, writer_, reader_, spares_[3]})
    cluster_->metadata.set_outage(get_daemon(node).get_host(), 1h);
  const RecordPosition position = read_etcd_log(cluster_->metadata)->get_newest_position();
  partition_nodes({owner_, spares_[0], spares_[1], spares_[2]});
  for (const NodeId node : {first_backup_, second_backup_, writer_, reader_, spares_[3]})
    get_daemon(owner_).deliver_refusal(node);
  run_for(2s);
  EXPECT_EQ(read_etcd_log(cluster_->metadata)->get_newest_position().index, position.index);
}

// A firewall rejects the connections to one member, and drops the other packets of a minority that reaches etcd.
TEST_F(RecordScenario, MinorityWithOneRefusingMemberTakesNoShard) {
  start_with_cached_value();
  // A shard that is being repaired needs no intent, so one entry replaces the member.
  MessageHold& pages = replace_second_backup();
  const std::vector<NodeId> minority{owner_, first_backup_, spares_[1], spares_[2]};
  refuse_spare_requests({writer_, reader_, second_backup_, spares_[3]});
  partition_nodes(minority, 10s);
  get_daemon(owner_).deliver_refusal(spares_[0]);
  const auto write = start_write(owner_, {.timeout = 30s});
  run_for(2s);
  const bool is_shard_in_minority =
      protocol::NodeSet(minority).contains_all(protocol::NodeSet(get_record().get_nodes()));
  EXPECT_FALSE(is_shard_in_minority);

  const Version version = finish_write(write);
  crash_node(owner_);
  crash_node(first_backup_);
  pages.stop_holding();
  run_for(15s);
  expect_readable_version(reader_, version);
}

TEST_F(RecordScenario, FalselyDeclaredNodesSaveTheirReplicas) {
  start_with_cached_value();
  cluster_->are_failures_expected = true;
  const std::vector<NodeId> members = get_record().get_nodes();
  std::vector<HostIndex> hosts;
  for (const NodeId member : members) {
    get_daemon(member).get_loop().pause_now(8s);
    hosts.push_back(get_daemon(member).get_host());
  }
  run_for(2s);
  Daemon& daemon = get_daemon(writer_);
  EXPECT_EQ(daemon.get_status().awaited_nodes.size(), members.size());
  EXPECT_EQ(daemon.get_node().accept_data_loss(daemon.read_clock()).get_status(), Status::kPermissionDenied);
  EXPECT_EQ(ClusterOperator(*cluster_).declare_destroyed(daemon.get_host(), hosts, /*is_forced=*/false), Status::kOk);
  run_for(1s);
  EXPECT_EQ(*daemon.get_node().accept_data_loss(daemon.read_clock()), 1);
  run_for(10s);
  for (const HostIndex host : hosts) {
    EXPECT_EQ(cluster_->find_running_daemon(host), nullptr);
    EXPECT_THAT(cluster_->get_saved_file(host).replicas,
                testing::ElementsAre(testing::Field(&SavedReplica::blobs, testing::SizeIs(1))));
  }
}

TEST_F(RecordScenario, ExpiredBlobIsUnavailableUntilItsDeleteCommits) {
  start_cluster();
  set_etcd_reachable(false);
  change_members({owner_, first_backup_, second_backup_});
  write_key(writer_, {.time_to_live = 1s});
  change_members({owner_, first_backup_});
  read_version(reader_);
  run_for(1500ms);
  EXPECT_EQ(get_daemon(reader_).get_cache().find_readable_entry(0), nullptr);
  EXPECT_EQ(start_read(reader_, {.timeout = 1s}).wait_for_outcome().status, Status::kUnavailable);
  set_etcd_reachable(true);
  EXPECT_EQ(start_read(reader_).wait_for_outcome().status, Status::kNotFound);
}

TEST_F(RecordScenario, OneWrongWallClockEndsNoTimeToLive) {
  start_cluster();
  const Version version = write_key(writer_, {.time_to_live = 1h});
  for (Daemon* daemon : cluster_->get_running_daemons()) cluster_->drain_daemon(*daemon);
  run_for(30s);
  ASSERT_TRUE(cluster_->get_running_daemons().empty());

  const HostIndex owner_host = get_daemon(get_record().get_owner()).get_host();
  for (HostIndex host = 0; host < config_.initial_host_count; ++host) {
    cluster_->start_daemon(host).wall_clock_error = host == owner_host ? 2h : 0h;
  }
  run_for(10s);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(RecordScenario, LastEpochHasNoSuccessor) {
  start_cluster();
  ShardRecord record = get_record();
  record.epoch = kMaxEpoch;
  store_record(record);
  const Version version = write_key(writer_);
  EXPECT_GT(version, make_version(kMaxEpoch, 0));
  crash_node(first_backup_);
  run_for(2s);
  EXPECT_EQ(get_record().epoch, kMaxEpoch);
}

}  // namespace
}  // namespace coblob::simulator
