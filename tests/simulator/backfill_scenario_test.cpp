// Backfills that are interrupted.
#include "loss_scenario.h"
#include "protocol/failover/history_compaction.h"
#include "protocol/format/record_format.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

// A deposed owner tries to complete its backfill from a replica that has committed writes of the next term.
class DeposedBackfillScenario : public Scenario {
 protected:
  // Afterwards the next owner has committed write_, whose round waits for the copy on reader_.
  void SetUp() override {
    start_cluster();
    old_version_ = write_key(writer_);
    run_for(100ms);  // The backups learn of the commit, so the next owner needs a backfill.
    deposed_owner_ = spares_[0];
    backfill_requests_ = &hold_messages<BackfillRequest>(deposed_owner_, kAnyNode);
    write_requests_ = &hold_messages<WriteRequest>(writer_, deposed_owner_);
    change_members({deposed_owner_, first_backup_, second_backup_});
    set_etcd_reachable(false);
    run_for(1s);
    write_.emplace(start_write(writer_));
    write_requests_->wait_for_message();

    hold_messages<ShardUpdate>(kAnyNode, deposed_owner_);
    hold_messages<TermNotice>(first_backup_, writer_);  // The write must follow the read below.
    hold_messages<TermNotice>(first_backup_, deposed_owner_);
    const ShardUpdate update = store_record(get_record().make_successor({first_backup_, second_backup_, spares_[1]}));
    deliver_message(*cluster_, {first_backup_, reader_, update});
    EXPECT_EQ(read_version(reader_), old_version_);
    hold_messages<Invalidation>(kAnyNode, reader_);
    deliver_message(*cluster_, {first_backup_, writer_, update});
    run_for(100ms);
    EXPECT_FALSE(write_->is_ready());
  }

  void complete_backfill() {
    backfill_requests_->release_messages();
    run_for(kStepDuration);
  }

  Version old_version_ = 0;
  NodeId deposed_owner_ = kNoNode;
  MessageHold* backfill_requests_ = nullptr;
  MessageHold* write_requests_ = nullptr;
  std::optional<Future<WriteOutcome>> write_;
};

TEST_F(DeposedBackfillScenario, DeposedOwnerAcknowledgesNoWriteOfTheNextTerm) {
  run_for(300ms);  // The ownership lease has expired.
  complete_backfill();
  write_requests_->release_messages();
  const Version version = finish_write(*write_);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(DeposedBackfillScenario, DeposedOwnerReportsNoWriteOfTheNextTermAsSettled) {
  complete_backfill();
  const auto read = start_read(deposed_owner_, {.is_linearizable = true, .timeout = 1s});
  EXPECT_FALSE(read.is_ready());
  read.wait_for_outcome();
}

// Joiners end before their backfill does, so the shard never clears its history.
class CrashLoopScenario : public LossScenario {
 protected:
  static constexpr size_t kMaxRecordBytes = 512;

  // The members keep a quorum, and the shard has no spare.
  void start_without_spares() {
    version_ = start_with_cached_value();
    refuse_spare_requests({writer_, reader_, spares_[0], spares_[1], spares_[2], spares_[3]});
    pages_ = &hold_messages<BackfillPage>(kAnyNode, kAnyNode);
  }

  void rejoin_node(NodeId& node, bool is_crash = true) {
    is_crash ? crash_node(node) : stop_node(node);
    node = restart_from_saved_file(node);
    wait_until([&] { return get_record().has_member(node) && get_record().members.size() == kReplicaCount; });
    run_for(200ms);
  }

  size_t get_record_bytes() { return encode_record(cluster_->get_assignment(kShard).update).value.size(); }

  void expect_bounded_record_and_last_write(const std::vector<NodeId*>& nodes, bool is_crash) {
    for (int count = 0; count < 50; ++count) {
      for (NodeId* node : nodes) rejoin_node(*node, is_crash);
      version_ = write_key(writer_);
      ASSERT_FALSE(HasFailure());
    }
    EXPECT_FALSE(get_record().is_fully_replicated());
    EXPECT_LE(get_record_bytes(), kMaxRecordBytes);
    pages_->stop_holding();
    RecoveryChecks(*cluster_).wait_for_full_replication();
    crash_node(get_record().get_owner());
    expect_readable_version(reader_, version_);
  }

  Version version_ = 0;
  MessageHold* pages_ = nullptr;
};

TEST_F(CrashLoopScenario, CrashesOfOneNodeDoNotGrowTheRecord) {
  start_without_spares();
  expect_bounded_record_and_last_write({&second_backup_}, /*is_crash=*/true);
}

TEST_F(CrashLoopScenario, CrashesOfTwoNodesDoNotGrowTheRecord) {
  start_without_spares();
  expect_bounded_record_and_last_write({&first_backup_, &second_backup_}, /*is_crash=*/true);
}

TEST_F(CrashLoopScenario, CrashesWithADiskLogDoNotGrowTheRecord) {
  config_.node.persistence.is_enabled = true;
  start_without_spares();
  expect_bounded_record_and_last_write({&second_backup_}, /*is_crash=*/true);
}

TEST_F(CrashLoopScenario, StopsWithASavedFileDoNotGrowTheRecord) {
  start_without_spares();
  rejoin_node(second_backup_);  // Otherwise it would copy the blobs from its own file.
  expect_bounded_record_and_last_write({&second_backup_}, /*is_crash=*/false);
}

// Only the owner and the first backup have a write of the merged memberships. The other holders that return cannot
// prove that there was none.
TEST_F(CrashLoopScenario, RecoveryNeedsANodeOfTheMergedMemberships) {
  start_cluster();
  write_key(writer_);
  run_for(100ms);
  hold_messages<BackfillPage>(kAnyNode, kAnyNode);
  for (const NodeId joiner : {spares_[0], spares_[1]}) {
    change_members({owner_, first_backup_, joiner});
    write_key(writer_);
  }
  // The later joiners get no log, which proves that their memberships have committed nothing.
  hold_messages<Append>(kAnyNode, kAnyNode);
  for (const NodeId joiner : {spares_[2], spares_[3], spares_[2], spares_[3]}) {
    change_members({owner_, first_backup_, joiner});
    run_for(kStepDuration);
  }
  for (const NodeId joiner : {spares_[0], spares_[1]}) restart_node(joiner);
  run_for(500ms);
  ShardRecord record = get_record().make_successor({owner_, first_backup_, spares_[2]});
  compact_history(get_daemon(owner_).get_node().get_context(), record);
  ASSERT_EQ(record.history.at(1).nodes, (std::vector{owner_, first_backup_, kNoNode}));
  store_record(record);
  restart_node(owner_);
  restart_node(first_backup_);
  run_for(10s);
  EXPECT_EQ(read_status(), "data_lost");
}

}  // namespace
}  // namespace coblob::simulator
