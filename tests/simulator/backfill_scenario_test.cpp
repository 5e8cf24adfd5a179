// A deposed owner tries to complete its backfill from a replica that has committed writes of the next term.
#include "scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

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

}  // namespace
}  // namespace coblob::simulator
