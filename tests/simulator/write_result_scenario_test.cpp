// Replicas keep the results of a node's writes while an earlier one is pending.
#include "scenario.h"

namespace coblob::simulator {
namespace {

class WriteResultScenario : public Scenario {
 protected:
  static constexpr size_t kWriteCount = 200;

  WriteResultScenario() {
    config_.node.cluster.shard_count = 2;
    config_.node.max_backfill_page_bytes = 1000;
    config_.keys = {"a", "b", "c", "d", "e", "f", "g", "h"};
  }

  KeyIndex find_key(ShardId shard, KeyIndex key = 0) const {
    while (cluster_->context.get_shard(key) != shard) ++key;
    return key;
  }

  // Writes to kShard while a write of pending_key waits, and then records the pages of a backfill of kShard.
  void backfill_behind_pending_write(KeyIndex pending_key) {
    hold_matching_messages([this, pending_key](const RoutedMessage& routed) {
      if (const auto* page = std::get_if<protocol::BackfillPage>(&routed.message); page && page->shard == kShard) {
        max_page_bytes_ = std::max(max_page_bytes_, encode_object(*page).size());
        for (const protocol::OriginResults& origin : page->results) result_count_ += origin.results.size();
      }
      const auto* request = std::get_if<protocol::WriteRequest>(&routed.message);
      return request != nullptr && request->key == config_.keys[pending_key];
    });
    const auto pending_write = start_write(writer_, {.key = pending_key});
    for (size_t count = 0; count < kWriteCount; ++count) write_key(writer_, {.key = find_key(kShard)});
    ASSERT_FALSE(pending_write.is_ready());
    change_members({owner_, first_backup_, spares_[0]});
    ASSERT_TRUE(cluster_->context.run_until([this] { return get_record().is_fully_replicated(); }, 2s));
  }

  size_t max_page_bytes_ = 0;
  size_t result_count_ = 0;
};

TEST_F(WriteResultScenario, PendingWriteRetainsNoResultsOfOtherShards) {
  start_cluster();
  backfill_behind_pending_write(find_key(ShardId{1}));
  EXPECT_EQ(result_count_, 1U);
}

TEST_F(WriteResultScenario, BackfillCopiesAllResultsInBoundedPages) {
  start_cluster();
  backfill_behind_pending_write(find_key(kShard, find_key(kShard) + 1));
  EXPECT_EQ(result_count_, kWriteCount);
  EXPECT_LE(max_page_bytes_, 2 * config_.node.max_backfill_page_bytes);
}

TEST_F(WriteResultScenario, SlowBackfillEndsWhileNewResultsArrive) {
  config_.node.backfill_bytes_per_second = 2 * config_.node.max_backfill_page_bytes;
  start_cluster();
  const KeyIndex pending_key = find_key(kShard, find_key(kShard) + 1);
  MessageHold& pending_requests = hold_matching_messages([&](const RoutedMessage& routed) {
    const auto* request = std::get_if<protocol::WriteRequest>(&routed.message);
    return request != nullptr && request->key == config_.keys[pending_key];
  });
  const auto pending_write = start_write(writer_, {.key = pending_key, .timeout = 60s});
  for (size_t count = 0; count < kWriteCount; ++count) write_key(writer_, {.key = find_key(kShard)});
  change_members({owner_, first_backup_, spares_[0]});
  // A page has about 20 results, and two pages per second are slower than these writes.
  for (const TrueTime deadline = get_time() + 15s; !get_record().is_fully_replicated();) {
    ASSERT_LT(get_time(), deadline);
    write_key(writer_, {.key = find_key(kShard)});
  }
  ASSERT_FALSE(pending_write.is_ready());
  pending_requests.release_messages();
  finish_write(pending_write);
}

TEST_F(WriteResultScenario, BackfillSkipsTheResultsThatTheirOriginHasAbandoned) {
  config_.node.backfill_bytes_per_second = config_.node.max_backfill_page_bytes;
  start_cluster();
  const KeyIndex pending_key = find_key(kShard, find_key(kShard) + 1);
  hold_matching_messages([&](const RoutedMessage& routed) {
    const auto* request = std::get_if<protocol::WriteRequest>(&routed.message);
    return request != nullptr && request->key == config_.keys[pending_key];
  });
  const auto pending_write = start_write(writer_, {.key = pending_key, .timeout = 5s});
  for (size_t count = 0; count < 4 * kWriteCount; ++count) write_key(writer_, {.key = find_key(kShard)});
  ASSERT_FALSE(pending_write.is_ready());
  // The removed backup keeps these results in its retired replica, from which it copies first when it returns.
  hold_matching_messages([&](const RoutedMessage& routed) {
    return std::holds_alternative<protocol::BackfillRequest>(routed.message) && routed.origin == spares_[0];
  });
  change_members({owner_, first_backup_, spares_[0]});
  run_for(6s);
  change_members({owner_, first_backup_, second_backup_});
  for (const TrueTime deadline = get_time() + 6s; !get_record().is_fully_replicated();) {
    ASSERT_LT(get_time(), deadline);
    write_key(writer_, {.key = find_key(kShard)});
  }
}

}  // namespace
}  // namespace coblob::simulator
