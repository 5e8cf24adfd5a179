// A sharer whose map has the newest revision, but which lacks the shard record of that revision.
#include "protocol/format/record_format.h"
#include "scenario.h"
#include "simulator/record_forger.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class StaleTermScenario : public Scenario {
 protected:
  static constexpr Duration kIsolationDuration = 14s;

  // Hands the shard over and writes a second version. The previous owner keeps running.
  Version hand_over_and_write() {
    change_members({first_backup_, owner_, second_backup_});
    const Version version = write_key(writer_);
    run_for(5s);  // The previous owner withholds the ended term for one cache lease.
    return version;
  }

  void damage_shard_record() {
    cluster_->are_failures_expected = true;
    MetadataItem item = encode_record(cluster_->get_assignment(kShard).update);
    ++item.value.front();
    ASSERT_TRUE(append_record(*cluster_, item));
  }

  void isolate_reader() {
    partition_nodes({reader_}, kIsolationDuration);
    cluster_->metadata.set_outage(get_daemon(reader_).get_host(), kIsolationDuration / 2);
  }
};

TEST_F(StaleTermScenario, ControlWithReadableRecord) {
  start_with_cached_value();
  isolate_reader();
  const Version version = hand_over_and_write();
  run_for(kIsolationDuration);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(StaleTermScenario, UnreadableShardRecordDoesNotRenewAStaleCopy) {
  start_with_cached_value();
  isolate_reader();
  const Version version = hand_over_and_write();
  damage_shard_record();
  run_for(kIsolationDuration);
  EXPECT_EQ(read_version(reader_), version);
}

// The restore raises the revision, as `etcdutl snapshot restore --bump-revision` does. One node then gets SIGTERM.
TEST_F(StaleTermScenario, RestoredEtcdDoesNotRenewAStaleCopy) {
  start_with_cached_value();
  EtcdData snapshot = cluster_->metadata.get_data();
  run_for(1s);
  isolate_reader();
  const Version version = hand_over_and_write();
  cluster_->are_failures_expected = true;
  snapshot.bump_revision(1000);
  cluster_->metadata.replace_data(snapshot);
  cluster_->drain_daemon(get_daemon(spares_[0]));
  run_for(kIsolationDuration);
  EXPECT_TRUE(get_daemon(owner_).get_status().has_etcd_regressed);
  EXPECT_EQ(read_version(reader_), version);
}

}  // namespace
}  // namespace coblob::simulator
