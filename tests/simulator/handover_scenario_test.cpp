// The transfer of a directory to the next owner. mutations/handover.toml names the rule that each scenario tests.
#include "protocol/runtime/context.h"
#include "scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class HandoverScenario : public Scenario {
 protected:
  static constexpr KeyIndex kOtherKey = 1;

  HandoverScenario() {
    config_.node.refill = true;
    config_.keys = {"k", "other"};
    transfers_directories_ = true;
  }

  // Each row of the directory takes one page.
  void start_with_many_copies() {
    config_.node.revalidation_batch_size = 1;
    for (int index = 0; index < 30; ++index) config_.keys.push_back(fmt::format("k{:02}", index));
    start_cluster();
    for (KeyIndex key = 0; key < config_.keys.size(); ++key) {
      write_key(writer_, {.key = key});
      read_version(reader_, {.key = key});
    }
  }

  void hand_over_shard() {
    std::vector<NodeId> nodes = get_record().get_nodes();
    std::rotate(nodes.begin(), nodes.begin() + 1, nodes.end());
    change_members(nodes);
  }

  MessageHold& hold_page(uint32_t index) {
    return hold_matching_messages([index](const RoutedMessage& routed) {
      const auto* page = std::get_if<DirectoryPage>(&routed.message);
      return page != nullptr && page->index == index;
    });
  }

  bool has_copy(KeyIndex key = 0) { return get_daemon(reader_).get_cache().find_readable_entry(key) != nullptr; }
  void expect_hits_for(Duration duration) {
    EXPECT_FALSE(cluster_->context.run_until([this] { return !has_copy(); }, duration));
  }
  uint64_t count_revalidated_copies() { return get_daemon(reader_).get_status().counters.revalidated_copies; }

  void expect_refills() {
    for (KeyIndex key = 0; key < config_.keys.size(); ++key) {
      const bool had_copy = has_copy(key);
      const Version version = write_key(writer_, {.key = key});
      EXPECT_EQ(has_copy(key), had_copy) << key;
      EXPECT_EQ(read_version(reader_, {.key = key}), version) << key;
    }
  }

  // Runs until shortly before a sharer that does not answer would lose its copy.
  template <typename Outcome>
  void expect_wait_for(MessageHold& hold, const Future<Outcome>& operation) {
    run_for(100ms);
    EXPECT_FALSE(operation.is_ready());
    hold.release_messages();
    run_for(20ms);
    ASSERT_TRUE(operation.is_ready());
    EXPECT_TRUE(is_answered(operation.wait_for_outcome().status));
  }
};

TEST_F(HandoverScenario, SharersKeepTheirCopiesWithoutAMessage) {
  start_with_many_copies();
  size_t message_count = 0;
  hold_matching_messages([&](const RoutedMessage& routed) {
    const Message& message = routed.message;
    message_count += std::holds_alternative<TermNotice>(message) || std::holds_alternative<Invalidation>(message) ||
                     std::holds_alternative<RevalidationRequest>(message);
    return false;
  });
  deliver_message(*cluster_, {writer_, owner_, MoveProposal{kShard, get_record().epoch, owner_, first_backup_}});
  expect_hits_for(2 * config_.node.cluster.cache_lease);
  EXPECT_EQ(get_record().get_owner(), first_backup_);
  EXPECT_EQ(get_daemon(first_backup_).get_status().counters.directory_transfers, 1);
  EXPECT_EQ(message_count, 0);
  expect_refills();
}

TEST_F(HandoverScenario, HandoversInQuickSuccessionNeedNoRevalidation) {
  start_with_many_copies();
  for (int count = 0; count < 40; ++count) {
    hand_over_shard();
    expect_hits_for(20ms + count * 5ms);
    if (count % 3 == 0) write_key(writer_);
  }
  expect_hits_for(2 * config_.node.cluster.cache_lease);
  EXPECT_EQ(count_revalidated_copies(), 0);
  expect_refills();
}

TEST_F(HandoverScenario, WriteDoesNotAwaitASilentSharerOfAnotherKey) {
  start_with_cached_value();
  get_daemon(reader_).get_loop().pause_now(10s);
  run_for(100ms);
  deliver_message(*cluster_, {writer_, owner_, MoveProposal{kShard, get_record().epoch, owner_, first_backup_}});
  const ClusterMap& map = get_daemon(first_backup_).get_node().get_context().map;
  ASSERT_TRUE(cluster_->context.run_until([&] { return map.get_record(kShard).get_owner() == first_backup_; }, 100ms));
  const TrueTime start_time = get_time();
  write_key(first_backup_, {.key = kOtherKey});
  EXPECT_LT(get_time() - start_time, 20ms);
  write_key(writer_);
}

TEST_F(HandoverScenario, LateOwnerDelaysWritesByItsRoundTrip) {
  constexpr Duration kDelay = 300ms;
  start_with_many_copies();
  cluster_->network.delay_host(get_daemon(owner_).get_host(), kDelay / 2, 1h);
  run_for(1s);
  hand_over_shard();
  const TrueTime start_time = get_time();
  write_key(first_backup_, {.key = kOtherKey});
  EXPECT_LT(get_time() - start_time, kDelay + 50ms);
  expect_hits_for(2 * config_.node.cluster.cache_lease);
  EXPECT_EQ(count_revalidated_copies(), 0);
}

TEST_F(HandoverScenario, SharerThatHasNotLearnedOfTheTermGetsRefills) {
  start_with_cached_value();
  set_etcd_reachable(false);
  hold_records(reader_);
  hand_over_shard();
  const Version version = write_key(first_backup_);
  ASSERT_TRUE(has_copy());
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(HandoverScenario, UnsettledRoundContinues) {
  start_with_cached_value();
  MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, reader_);
  const auto write = start_write(first_backup_);
  run_for(70ms);  // The backups learn of the commit.
  hand_over_shard();
  expect_wait_for(invalidations, write);
  EXPECT_EQ(read_version(reader_), write.wait_for_outcome().version);
}

TEST_F(HandoverScenario, WriteThatCommitsBeforeTheTransferAwaitsTheImportedSharers) {
  start_with_cached_value();
  MessageHold& pages = hold_page(0);
  hand_over_shard();
  MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, reader_);
  const auto write = start_write(first_backup_);
  pages.release_messages();
  expect_wait_for(invalidations, write);
}

TEST_F(HandoverScenario, RoundThatStartsBeforeTheTransferAwaitsTheImportedSharers) {
  start_with_cached_value();
  MessageHold& pages = hold_page(0);
  hand_over_shard();
  run_for(100ms);
  read_version(spares_[0]);
  MessageHold& first_invalidations = hold_messages<Invalidation>(kAnyNode, spares_[0]);
  MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, reader_);
  const auto write = start_write(first_backup_);
  pages.release_messages();
  first_invalidations.release_messages();
  expect_wait_for(invalidations, write);
}

TEST_F(HandoverScenario, ListingAwaitsTheImportedRounds) {
  start_with_cached_value();
  MessageHold& pages = hold_page(0);
  hand_over_shard();
  MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, reader_);
  start_write(first_backup_, kDelete);
  Future<ListOutcome> listing(cluster_->context);
  Client client(*cluster_, get_daemon(first_backup_).get_host());
  run_for(100ms);
  client.list_keys({.limit = 100, .timeout = kDefaultTimeout}, listing.get_callback());
  run_for(kStepDuration);
  pages.release_messages();
  expect_wait_for(invalidations, listing);
}

TEST_F(HandoverScenario, AbsenceKeepsItsVersion) {
  start_cluster();
  const Version version = read_version(reader_);
  write_key(writer_, {.key = kOtherKey});
  hand_over_shard();
  run_for(100ms);
  EXPECT_EQ(read_version(spares_[0]), version);
  expect_refills();
}

TEST_F(HandoverScenario, AbsenceThatWasFetchedBeforeTheTransferReplacesTheOlderOnes) {
  start_cluster();
  const Version old_version = read_version(reader_);
  write_key(writer_, {.key = kOtherKey});
  MessageHold& pages = hold_page(0);
  hand_over_shard();
  run_for(100ms);
  const Version version = read_version(spares_[0], {.bypasses_cache = true});
  ASSERT_GT(version, old_version);
  pages.release_messages();
  run_for(kStepDuration);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(HandoverScenario, FetchThatRacesAnImportedRoundStaysTracked) {
  start_cluster();
  write_key(writer_);
  read_version(spares_[0]);
  set_etcd_reachable(false);
  hold_records(reader_);
  hold_messages<Invalidation>(owner_, spares_[0]);
  hold_messages<BackupReadReply>(kAnyNode, reader_);
  start_write(first_backup_);
  MessageHold& replies = hold_messages<FetchReply>(owner_, reader_);
  start_read(reader_);
  hand_over_shard();
  run_for(50ms);
  replies.deliver_first_message();
  run_for(kStepDuration);
  ASSERT_TRUE(has_copy());
  const Version version = write_key(first_backup_);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(HandoverScenario, LostPageCausesARevalidation) {
  start_with_many_copies();
  hold_page(1);
  hand_over_shard();
  const auto write = start_write(first_backup_, {.key = 2});
  expect_hits_for(2 * config_.node.cluster.cache_lease);
  finish_write(write);
  EXPECT_EQ(count_revalidated_copies(), config_.keys.size());
  expect_refills();
}

TEST_F(HandoverScenario, LossOfAllPagesDelaysAWriteByLessThanASecond) {
  start_with_cached_value();
  hold_messages<DirectoryPage>(kAnyNode, kAnyNode);
  hand_over_shard();
  const TrueTime start_time = get_time();
  write_key(first_backup_);
  EXPECT_LT((get_time() - start_time) / 1ms, 1000);
}

TEST_F(HandoverScenario, CrashOfTheOldOwnerDuringTheTransferCausesATakeover) {
  start_with_many_copies();
  hold_page(config_.keys.size());
  hand_over_shard();
  crash_node(owner_);
  const TrueTime start_time = get_time();
  write_key(writer_);
  EXPECT_LT(get_time() - start_time, 1200ms);
  expect_hits_for(2 * config_.node.cluster.cache_lease);
  expect_refills();
}

TEST_F(HandoverScenario, CrashOfTheNewOwnerAfterTheTransferCausesATakeover) {
  start_with_many_copies();
  hand_over_shard();
  crash_node(first_backup_);
  expect_hits_for(2 * config_.node.cluster.cache_lease);
  expect_refills();
}

// first_backup_ owns nothing, but its reports have granted leases to reader_ all the time.
TEST_F(HandoverScenario, SharerRevalidatesAfterAGapInItsLease) {
  start_with_cached_value();
  hold_messages<Invalidation>(kAnyNode, reader_);
  hold_messages<RevalidationRequest>(reader_, kAnyNode);
  const Version version = write_key(writer_);
  hand_over_shard();
  run_for(1s);
  EXPECT_EQ(read_version(reader_), version);
}

// first_backup_ stops granting leases to reader_, and so would not await it.
TEST_F(HandoverScenario, NewOwnerAwaitsTheLeasesOfTheOldOne) {
  start_with_cached_value();
  hold_lease_cycles(kAnyNode, first_backup_);
  run_for(2 * config_.node.cluster.cache_lease);
  ASSERT_TRUE(has_copy());
  hold_messages<Invalidation>(kAnyNode, reader_);
  hand_over_shard();
  write_key(first_backup_);
}

TEST_F(HandoverScenario, OwnerWithAClosedBarrierPassesNoDirectory) {
  start_with_cached_value();
  set_etcd_reachable(false);
  hold_records(reader_);
  transfers_directories_ = false;
  hand_over_shard();
  run_for(100ms);
  transfers_directories_ = true;
  hand_over_shard();
  write_key(second_backup_);
}

TEST_F(HandoverScenario, OwnerThatMissedATermPassesNoDirectory) {
  start_with_cached_value();
  set_etcd_reachable(false);
  MessageHold& records = hold_records(owner_);
  change_members({first_backup_, second_backup_, spares_[0]});
  run_for(3s);
  read_version(spares_[1]);
  hold_records(spares_[1]);
  records.stop_holding();
  hold_messages<DirectoryPage>(first_backup_, kAnyNode);
  const ShardUpdate update = store_members_silently({second_backup_, first_backup_, spares_[0]});
  deliver_message(*cluster_, {writer_, owner_, update});
  run_for(kStepDuration);  // Otherwise first_backup_ would order the write.
  write_key(second_backup_);
}

TEST_F(HandoverScenario, RemovedBackupStopsServingReadsBeforeAWriteSettles) {
  start_cluster();
  write_key(writer_);
  run_for(100ms);  // The backups learn of the commit.
  set_etcd_reachable(false);
  hold_records(second_backup_);
  const Epoch term = get_record().term;
  std::vector<Status> statuses;
  MessageHold& replies = hold_matching_messages([&](const RoutedMessage& routed) {
    const auto* reply = std::get_if<BackupReadReply>(&routed.message);
    if (reply != nullptr) statuses.push_back(reply->status);
    return reply != nullptr;
  });
  const auto read_from_backup = [&] {
    deliver_message(*cluster_, {reader_, second_backup_, BackupReadRequest{kShard, term, 1, "k"}});
    run_for(kStepDuration);
  };
  read_from_backup();
  change_members({first_backup_, owner_, spares_[0]});
  write_key(first_backup_);
  read_from_backup();
  replies.stop_holding();
  EXPECT_EQ(statuses, (std::vector{Status::kOk, Status::kUnavailable}));
}

// Four awaited nodes count as many, and two of them are the sample.
class WideTakeoverScenario : public HandoverScenario {
 protected:
  // All nodes cache the first key. outsider_ is not in the sample.
  void start_with_wide_key() {
    config_.node.relay_min_sharers = 4;
    transfers_directories_ = false;
    start_cluster();
    for (const KeyIndex key : {KeyIndex{0}, kOtherKey}) write_key(writer_, {.key = key});
    std::vector<NodeId> nodes = spares_;
    nodes.insert(nodes.end(), {writer_, reader_});
    for (const Daemon* daemon : cluster_->get_running_daemons()) read_version(daemon->get_id());
    outsider_ = std::ranges::max(nodes, {}, [this](NodeId node) { return hash_node(node, first_backup_); });
  }

  NodeId outsider_ = kNoNode;
};

TEST_F(WideTakeoverScenario, OnlyTheSampleRevalidatesAKeyOfAllNodes) {
  start_with_wide_key();
  NodeSet contacted_nodes;
  hold_matching_messages([&](const RoutedMessage& routed) {
    if (std::holds_alternative<TermNotice>(routed.message)) contacted_nodes.insert(routed.destination);
    if (std::holds_alternative<RevalidationRequest>(routed.message)) contacted_nodes.insert(routed.origin);
    return false;
  });
  crash_node(owner_);
  write_key(writer_, {.key = kOtherKey});
  EXPECT_FALSE(contacted_nodes.contains(outsider_));
  expect_hits_for(2 * config_.node.cluster.cache_lease);
  const Version version = write_key(writer_);
  EXPECT_EQ(read_version(outsider_), version);
}

TEST_F(WideTakeoverScenario, WriteOfATrackedKeyAwaitsItsRound) {
  start_with_wide_key();
  MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, outsider_);
  hand_over_shard();
  const auto write = start_write(first_backup_);
  run_for(400ms);
  EXPECT_FALSE(write.is_ready());
  invalidations.release_messages();
  finish_write(write);
}

TEST_F(WideTakeoverScenario, WriteAwaitsASharerThatReportsUncheckedCopies) {
  start_with_wide_key();
  read_version(outsider_, {.key = kOtherKey});
  MessageHold& requests = hold_messages<RevalidationRequest>(outsider_, kAnyNode);
  hand_over_shard();
  const auto write = start_write(first_backup_, {.key = kOtherKey});
  run_for(400ms);
  EXPECT_FALSE(write.is_ready());
  requests.release_messages();
  EXPECT_EQ(read_version(outsider_, {.key = kOtherKey, .min_version = finish_write(write)}), finish_write(write));
}

TEST_F(WideTakeoverScenario, ReportOfASharerThatMissedTheTermIsNoAnswer) {
  start_with_wide_key();
  read_version(outsider_, {.key = kOtherKey});
  set_etcd_reachable(false);
  hold_records(outsider_);
  hand_over_shard();
  write_key(first_backup_, {.key = kOtherKey});
}

// A report answers all earlier terms too, so its sender must have every write that the new owner has inherited.
TEST_F(WideTakeoverScenario, DeposedOwnerAwaitsASharerThatLacksTheRoundOfATrackedKey) {
  start_with_wide_key();
  hold_messages<RevalidationRequest>(kAnyNode, first_backup_);
  hand_over_shard();
  const auto write = start_write(first_backup_);
  run_for(20ms);
  ASSERT_FALSE(write.is_ready());

  std::vector<NodeId> nodes = spares_;
  nodes.insert(nodes.end(), {writer_, reader_});
  const NodeId sharer = std::ranges::max(nodes, {}, [this](NodeId node) { return hash_node(node, second_backup_); });
  hold_messages<Invalidation>(kAnyNode, sharer);
  hold_messages<TermNotice>(first_backup_, kAnyNode);
  hold_matching_messages([this](const RoutedMessage& routed) {
    return routed.destination == first_backup_ && !std::holds_alternative<LeaseAnnouncement>(routed.message);
  });
  get_daemon(first_backup_).get_loop().pause_now(1200ms);
  cluster_->metadata.set_outage(get_daemon(first_backup_).get_host(), 1h);
  change_members({second_backup_, owner_, sharer == writer_ ? reader_ : writer_});
  const Version version = finish_write(write);
  EXPECT_EQ(read_version(sharer), version);
}

}  // namespace
}  // namespace coblob::simulator
