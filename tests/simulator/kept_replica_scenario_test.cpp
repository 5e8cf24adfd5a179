// A node returns with replicas whose blobs have changed during its absence.
#include "scenario.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

enum class AbsenceKind : uint8_t { kRestart, kPartition };

class KeptReplicaScenario : public Scenario, public testing::WithParamInterface<std::tuple<AbsenceKind, bool>> {
 protected:
  static constexpr KeyIndex kKeyCount = 80;
  static constexpr uint32_t kValueSize = 20'000;
  static constexpr uint32_t kSmallValueSize = 16;
  static constexpr uint64_t kReplicaBytes = uint64_t{kKeyCount} / 2 * kValueSize * 11 / 10;

  KeptReplicaScenario() {
    config_.node.replica_bytes = kReplicaBytes;
    config_.node.max_backfill_page_bytes = kValueSize;
    config_.node.backfill_delay_min_bytes = 1;
    config_.node.rebalance_delay = 1h;
    if (std::get<bool>(GetParam())) config_.node.max_inline_value_size = kValueSize / 2;
    config_.keys.clear();
    for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("{:04}", key));
  }

  // Writes the lower or the upper half of the keys. nullopt deletes them.
  void write_half(bool is_upper, std::optional<uint32_t> value_size) {
    for (KeyIndex key = is_upper ? kKeyCount / 2 : 0; key < (is_upper ? kKeyCount : kKeyCount / 2); ++key)
      write_value(key, value_size);
  }

  void write_value(KeyIndex key, std::optional<uint32_t> value_size) {
    const Version version = write_key(writer_, {.key = key, .value_size = value_size});
    versions_[key] = value_size ? version : 0;
  }

  void remove_backup() {
    run_for(1s);
    host_ = get_daemon(second_backup_).get_host();
    if (std::get<AbsenceKind>(GetParam()) == AbsenceKind::kRestart) {
      cluster_->drain_daemon(get_daemon(second_backup_), protocol::DrainPurpose::kRestart);
      ASSERT_TRUE(cluster_->context.run_until([this] { return !get_daemon(second_backup_).is_running(); }, 10s));
    } else {
      partition_nodes({second_backup_}, 10s);
      ASSERT_TRUE(cluster_->context.run_until([this] { return !get_record().has_member(second_backup_); }, 10s));
    }
    hold_matching_messages([this](const RoutedMessage& routed) {
      if (std::holds_alternative<protocol::BackfillRequest>(routed.message) && is_from_returned_node(routed)) {
        last_value_bytes_ = count_value_bytes();
        max_value_bytes_ = std::max(max_value_bytes_, last_value_bytes_);
      }
      return false;
    });
  }

  void return_backup() {
    if (std::get<AbsenceKind>(GetParam()) == AbsenceKind::kRestart) cluster_->start_daemon(host_);
    ASSERT_TRUE(cluster_->context.run_until([this] { return get_record().has_member(get_returned_node()); }, 20s));
  }

  NodeId get_returned_node() { return cluster_->find_latest_daemon(host_)->get_id(); }
  bool is_from_returned_node(const RoutedMessage& routed) { return routed.origin == get_returned_node(); }

  // Each version of a key counts once, because replicas share its value.
  uint64_t count_value_bytes() {
    std::set<std::pair<std::string, Version>> blobs;
    uint64_t byte_count = 0;
    for (const protocol::ReplicaSource& source : get_daemon(get_returned_node()).get_node().make_replica_sources()) {
      source.visit_blobs([&](const protocol::SavedBlob& blob, bool /*is_duplicate*/) {
        if (blob.value && blobs.emplace(blob.key, blob.version).second) byte_count += blob.value->get_bytes().size();
      });
    }
    return byte_count;
  }

  // Lets the returned node copy the keys before key, and no further ones.
  MessageHold& hold_backfill_at(KeyIndex key) {
    return hold_matching_messages([this, key](const RoutedMessage& routed) {
      const auto* request = std::get_if<protocol::BackfillRequest>(&routed.message);
      return request != nullptr && is_from_returned_node(routed) && request->start_after >= config_.keys[key];
    });
  }

  void check_repair() {
    RecoveryChecks(*cluster_).wait_for_full_replication();
    for (const auto& [key, version] : versions_) {
      const ReadOutcome outcome = start_read(reader_, {.key = key}).wait_for_outcome();
      EXPECT_STREQ(get_status_name(outcome.status), version != 0 ? "ok" : "not_found") << "key " << key;
      EXPECT_EQ(outcome.status == Status::kOk ? outcome.version : 0, version) << "key " << key;
    }
  }

  void check_return_within_budget() {
    return_backup();
    check_repair();
    EXPECT_GT(max_value_bytes_, 0U);
    EXPECT_LE(max_value_bytes_, kReplicaBytes);
    EXPECT_EQ(get_daemon(get_returned_node()).get_node().get_context().retired_bytes, 0U);
  }

  std::map<KeyIndex, Version> versions_;
  HostIndex host_ = 0;
  uint64_t max_value_bytes_ = 0;
  uint64_t last_value_bytes_ = 0;  // At the last BackfillRequest of the returned node.
};

TEST_P(KeptReplicaScenario, CopiedValuesReplaceTheOldOnes) {
  start_cluster();
  write_half(/*is_upper=*/true, kValueSize);
  remove_backup();
  write_half(/*is_upper=*/true, kValueSize);
  check_return_within_budget();
}

TEST_P(KeptReplicaScenario, DeletedBlobsAreFreedBeforeNewOnesAreCopied) {
  start_cluster();
  write_half(/*is_upper=*/true, kValueSize);
  remove_backup();
  write_half(/*is_upper=*/true, std::nullopt);
  write_half(/*is_upper=*/false, kValueSize);
  check_return_within_budget();
}

// One page proves more deletions than one event may apply.
TEST_P(KeptReplicaScenario, ManyDeletedBlobsAreFreedInSteps) {
  constexpr KeyIndex kDeletedKeyCount = 1100;
  for (KeyIndex key = kKeyCount; key < kKeyCount + kDeletedKeyCount; ++key)
    config_.keys.push_back(fmt::format("{:04}", key));
  // For the tombstones of the substitute, which must stay incomplete. The returned node still gets kReplicaBytes.
  config_.node.replica_bytes += uint64_t{kDeletedKeyCount} * 100;
  start_cluster();
  for (KeyIndex key = kKeyCount; key < kKeyCount + kDeletedKeyCount; ++key) write_value(key, 400);
  remove_backup();
  hold_matching_messages([this](const RoutedMessage& routed) {
    return std::holds_alternative<protocol::BackfillRequest>(routed.message) && !is_from_returned_node(routed);
  });
  for (KeyIndex key = kKeyCount; key < kKeyCount + kDeletedKeyCount; ++key) write_value(key, std::nullopt);
  write_half(/*is_upper=*/false, kValueSize);
  check_return_within_budget();
  EXPECT_EQ(last_value_bytes_ % kValueSize, 0U) << "the returned node still has deleted values";
}

TEST_P(KeptReplicaScenario, ShrunkValuesAreCopiedBeforeGrownOnes) {
  start_cluster();
  write_half(/*is_upper=*/false, kSmallValueSize);
  write_half(/*is_upper=*/true, kValueSize);
  remove_backup();
  write_half(/*is_upper=*/true, kSmallValueSize);
  write_half(/*is_upper=*/false, kValueSize);
  check_return_within_budget();
}

TEST_P(KeptReplicaScenario, ShrunkShardsAreCopiedBeforeGrownOnes) {
  config_.node.cluster.shard_count = 48;
  for (KeyIndex key = kKeyCount; key < 1000; ++key) config_.keys.push_back(fmt::format("{:04}", key));
  start_cluster();
  std::vector<KeyIndex> keys;
  for (KeyIndex key = 0; keys.size() < kKeyCount; ++key) {
    if (cluster_->get_assignment(cluster_->context.get_shard(key)).update.record.has_member(second_backup_))
      keys.push_back(key);
  }
  // A backfill starts with the lowest shards.
  std::ranges::sort(keys, {}, [this](KeyIndex key) { return cluster_->context.get_shard(key); });
  const std::span<const KeyIndex> old_keys = std::span(keys).last(kKeyCount / 2);
  for (const KeyIndex key : keys) write_value(key, kSmallValueSize);
  for (const KeyIndex key : old_keys) write_value(key, kValueSize);
  remove_backup();
  for (const KeyIndex key : old_keys) write_value(key, std::nullopt);
  for (const KeyIndex key : std::span(keys).first(kKeyCount / 2)) write_value(key, kValueSize);
  check_return_within_budget();
}

TEST_P(KeptReplicaScenario, WritesDuringTheBackfillReplaceTheOldValues) {
  start_cluster();
  write_half(/*is_upper=*/true, kValueSize);
  remove_backup();
  write_value(0, kSmallValueSize);  // Otherwise the kept replica is the source of the backfill.
  MessageHold& requests = hold_backfill_at(kKeyCount / 2);
  return_backup();
  write_half(/*is_upper=*/true, kValueSize);
  EXPECT_LE(count_value_bytes(), kReplicaBytes);
  requests.stop_holding();
  check_repair();
}

// The unchanged blobs then exist only in the kept replica, and the changed ones after the cursor only on the
// substitute.
TEST_P(KeptReplicaScenario, BothCompleteMembersCrashDuringTheBackfill) {
  start_cluster();
  cluster_->is_loss_impossible = true;
  write_half(/*is_upper=*/true, kValueSize);
  remove_backup();
  for (KeyIndex key = kKeyCount / 2; key < kKeyCount; key += 4) {
    write_value(key, kValueSize);
    write_value(key + 1, std::nullopt);
  }
  MessageHold& requests = hold_backfill_at(kKeyCount * 3 / 4);
  return_backup();
  run_for(1s);
  write_value(kKeyCount - 1, std::nullopt);
  write_value(kKeyCount - 2, kValueSize);
  crash_node(owner_);
  crash_node(first_backup_);
  requests.stop_holding();
  check_repair();
}

std::string format_case(const testing::TestParamInfo<KeptReplicaScenario::ParamType>& info) {
  return fmt::format("{}With{}Values", std::get<0>(info.param) == AbsenceKind::kRestart ? "Restart" : "Partition",
                     std::get<1>(info.param) ? "Large" : "Inline");
}

INSTANTIATE_TEST_SUITE_P(Absences, KeptReplicaScenario,
                         testing::Combine(testing::Values(AbsenceKind::kRestart, AbsenceKind::kPartition),
                                          testing::Bool()),
                         format_case);

}  // namespace
}  // namespace coblob::simulator
