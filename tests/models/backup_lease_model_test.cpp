// A model of one backup that answers misses under the backup leases of the first term (LocalShard::has_backup_lease,
// BackupLeaseGrantor), while records remove it, add it again and start later terms. Invariant: a reader gets no state
// older than an acknowledged write, or than one that it has read. It assumes that a later term settles no write until
// the backup knows of that term or its lease has expired, which is the task of the TermBarrier.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "explorer.h"

namespace coblob::models {
namespace {

enum class BackupLeaseGoal : uint8_t { kNone, kReadInALaterEpoch, kReadFromTheNextOwner };

struct BackupLeaseOptions {
  int lease_ticks = 2;
  BackupLeaseGoal goal = BackupLeaseGoal::kNone;
  bool awaits_removed_backup = true;
  bool checks_answer_epoch = true;
  bool ends_with_membership = true;
  bool checks_join_epoch = true;
  bool ends_with_term = true;
  bool ends_at_backfill_request = true;
  bool checks_reader_term = true;
  bool counts_from_request = true;
};

class BackupLeaseModel {
 public:
  explicit BackupLeaseModel(const BackupLeaseOptions& /*options*/) { records_[1] = {kFirstTerm, 1, false}; }

  void list_actions(const BackupLeaseOptions& options, std::vector<Action>& actions) const {
    for (uint8_t change = 0; change < kChangeCount && last_epoch_ < kMaxEpoch; ++change) {
      if (change != kToggleMembership || !records_[last_epoch_].is_backup_owner)
        actions.push_back({kAppendRecord, 0, change});
    }
    for (uint8_t epoch = 2; epoch <= last_epoch_; ++epoch) {
      for (const uint8_t role : {kOwner, kBackup}) {
        if (epoch > epochs_[role]) actions.push_back({kLearnRecord, role, epoch});
      }
      const Record& record = records_[epoch];
      if (record.term > reader_term_) actions.push_back({kLearnTerm, 0, record.term});
      // A commit needs each member.
      if (record.term != kFirstTerm && write_epoch_ == 0 && (record.join_epoch == 0 || epochs_[kBackup] == epoch))
        actions.push_back({kPublishLaterWrite, 0, epoch});
    }
    actions.push_back({kTick});
    if (heartbeat_.ticks > 0) actions.push_back({kReceiveHeartbeat});
    if (can_backup_answer(options)) actions.push_back({kReadBackup});
    if (write_epoch_ != 0) list_later_term_actions(actions);
    if (get_record(kOwner).term == kFirstTerm) list_owner_actions(options, actions);
  }

  Outcome apply_action(const BackupLeaseOptions& options, const Action& action) {
    if (action.kind == kReadBackup) return read_backup(options);
    if (action.kind == kReadOwner) return has_reader_later_write_ ? Outcome::kStaleRead : Outcome::kSafe;
    if (action.kind <= kAnswerNotice) {
      apply_record_action(action);
    } else if (action.kind <= kReceiveAnswer) {
      apply_lease_action(options, action);
    } else {
      apply_data_action(action);
    }
    return Outcome::kSafe;
  }

  static std::string describe_action(const Action& action) {
    constexpr std::array kFormats{"change {1} of the record takes effect",
                                  "the {0} learns of epoch {1}",
                                  "the reader learns of term {1}",
                                  "the backup answers a removal notice",
                                  "one tick passes",
                                  "the owner grants a backup lease",
                                  "the backup receives the grant",
                                  "the owner sends a removal notice",
                                  "the owner receives the answer",
                                  "the owner acknowledges a write without the backup",
                                  "the backup finishes its backfill",
                                  "the owner of epoch {1} publishes a write",
                                  "that write settles",
                                  "a joiner of that epoch requests a page from the backup",
                                  "the reader fetches that write",
                                  "the reader asks the backup",
                                  "the reader asks the first owner"};
    return fmt::format(fmt::runtime(kFormats.at(action.kind)), action.node == kOwner ? "owner" : "backup",
                       action.choice);
  }

 private:
  static constexpr uint8_t kFirstTerm = 1;
  static constexpr uint8_t kMaxEpoch = 4;

  enum Role : uint8_t { kOwner, kBackup };  // kOwner is that of the first term.
  enum Change : uint8_t { kReplaceOtherBackup, kToggleMembership, kNewOwner, kNewOwnerAlone, kPromote, kChangeCount };
  enum Kind : uint8_t {
    kAppendRecord,
    kLearnRecord,
    kLearnTerm,
    kAnswerNotice,
    kTick,
    kGrant,
    kReceiveHeartbeat,
    kSendNotice,
    kReceiveAnswer,
    kCommitWithoutBackup,
    kFinishBackfill,
    kPublishLaterWrite,
    kSettleLaterWrite,
    kRequestPage,
    kReadLaterOwner,
    kReadBackup,
    kReadOwner
  };

  struct Record {
    uint8_t term = 0;
    uint8_t join_epoch = 0;  // Of the backup, or 0 if it is no member.
    bool is_backup_owner = false;
  };
  struct Lease {
    uint8_t epoch = 0;  // In grants_, that of the first removal notice.
    uint8_t ticks = 0;
  };

  const Record& get_record(Role role) const { return records_[epochs_[role]]; }

  bool is_removed_holder(uint8_t join_epoch) const {
    return grants_[join_epoch].ticks > 0 && join_epoch != get_record(kOwner).join_epoch;
  }

  bool has_removed_holder() const {
    for (uint8_t join_epoch = 1; join_epoch <= kMaxEpoch; ++join_epoch) {
      if (is_removed_holder(join_epoch)) return true;
    }
    return false;
  }

  bool can_backup_answer(const BackupLeaseOptions& options) const {
    const Record& record = get_record(kBackup);
    const uint8_t last_epoch = lease_.epoch < record.term ? record.term - 1 : epochs_[kBackup];
    const bool is_next_owner = record.is_backup_owner && records_[record.term - 1].term == kFirstTerm;
    return lease_.ticks > 0 && is_complete_ && lease_.epoch <= last_epoch &&
           (min_read_epoch_ <= last_epoch || !options.ends_at_backfill_request) &&
           (record.term == kFirstTerm || is_next_owner || !options.ends_with_term) &&
           (record.join_epoch != 0 || !options.ends_with_membership) &&
           (lease_.epoch >= record.join_epoch || !options.checks_join_epoch) &&
           (reader_term_ == record.term || !options.checks_reader_term);
  }

  void list_owner_actions(const BackupLeaseOptions& options, std::vector<Action>& actions) const {
    const uint8_t join_epoch = get_record(kOwner).join_epoch;
    if (has_removed_holder()) actions.push_back({kSendNotice});
    if (notice_epoch_ != 0) actions.push_back({kAnswerNotice});
    if (answer_epoch_ != 0) actions.push_back({kReceiveAnswer});
    if (is_write_settled_) return;
    if (join_epoch != 0) actions.push_back({kGrant});
    if (reader_term_ == kFirstTerm) actions.push_back({kReadOwner});
    if (write_epoch_ != 0) return;
    if (join_epoch == 0 && (!has_removed_holder() || !options.awaits_removed_backup))
      actions.push_back({kCommitWithoutBackup});
    if (join_epoch != 0 && join_epoch == get_record(kBackup).join_epoch && !is_complete_)
      actions.push_back({kFinishBackfill});
  }

  void list_later_term_actions(std::vector<Action>& actions) const {
    const uint8_t term = records_[write_epoch_].term;
    const bool has_grant = std::ranges::any_of(grants_, [](const Lease& grant) { return grant.ticks > 0; });
    if (epochs_[kBackup] >= term || !has_grant) actions.push_back({kSettleLaterWrite});
    actions.push_back({kRequestPage});
    actions.push_back({kReadLaterOwner});
  }

  void append_record(uint8_t change) {
    Record record = records_[last_epoch_++];
    if (change == kToggleMembership) record.join_epoch = record.join_epoch == 0 ? last_epoch_ : 0;
    if (change >= kNewOwner) record = {last_epoch_, record.join_epoch, change == kPromote};
    if (change == kNewOwnerAlone) record.join_epoch = 0;
    if (change == kPromote && record.join_epoch == 0) record.join_epoch = last_epoch_;
    records_[last_epoch_] = record;
  }

  void learn_record(Role role, uint8_t epoch) {
    const uint8_t join_epoch = records_[epoch].join_epoch;
    if (epoch <= epochs_[role]) return;
    if (role == kBackup && join_epoch != 0 && join_epoch != get_record(kBackup).join_epoch) is_complete_ = false;
    epochs_[role] = epoch;
  }

  void apply_record_action(const Action& action) {
    if (action.kind == kAppendRecord) append_record(action.choice);
    if (action.kind == kLearnRecord) learn_record(static_cast<Role>(action.node), action.choice);
    if (action.kind == kLearnTerm) reader_term_ = action.choice;
    if (action.kind != kAnswerNotice) return;
    learn_record(kBackup, notice_epoch_);
    answer_epoch_ = epochs_[kBackup];
  }

  static void advance_time(Lease& lease) {
    lease = lease.ticks > 1 ? Lease{lease.epoch, static_cast<uint8_t>(lease.ticks - 1)} : Lease();
  }

  void apply_lease_action(const BackupLeaseOptions& options, const Action& action) {
    const auto lease_ticks = static_cast<uint8_t>(options.lease_ticks);
    switch (action.kind) {
      case kTick:
        for (Lease* lease : {&lease_, &heartbeat_}) advance_time(*lease);
        for (Lease& grant : grants_) advance_time(grant);
        break;
      case kGrant:
        grants_[get_record(kOwner).join_epoch] = {0, lease_ticks};
        heartbeat_ = {epochs_[kOwner], lease_ticks};
        break;
      case kReceiveHeartbeat:
        lease_ = {heartbeat_.epoch, options.counts_from_request ? heartbeat_.ticks : lease_ticks};
        break;
      case kSendNotice:
        notice_epoch_ = epochs_[kOwner];
        for (uint8_t join_epoch = 1; join_epoch <= kMaxEpoch; ++join_epoch) {
          Lease& grant = grants_[join_epoch];
          if (is_removed_holder(join_epoch) && grant.epoch == 0) grant.epoch = notice_epoch_;
        }
        break;
      default:
        for (Lease& grant : grants_) {
          if (grant.epoch != 0 && (answer_epoch_ >= grant.epoch || !options.checks_answer_epoch)) grant = {};
        }
    }
  }

  void apply_data_action(const Action& action) {
    switch (action.kind) {
      case kCommitWithoutBackup:
        lacks_acknowledged_write_ = true;
        break;
      case kFinishBackfill:
        is_complete_ = true;
        lacks_acknowledged_write_ = false;
        break;
      case kPublishLaterWrite:
        write_epoch_ = action.choice;
        has_backup_later_write_ = records_[write_epoch_].join_epoch != 0;
        break;
      case kSettleLaterWrite:
        is_write_settled_ = true;
        break;
      case kRequestPage:  // The first owner may have appended the write, without committing it.
        has_backup_later_write_ = true;
        min_read_epoch_ = write_epoch_;
        break;
      default:
        has_reader_later_write_ = true;
        reader_term_ = std::max(reader_term_, records_[write_epoch_].term);
    }
  }

  Outcome read_backup(const BackupLeaseOptions& options) {
    const bool is_owner = get_record(kBackup).is_backup_owner;
    if (options.goal == BackupLeaseGoal::kReadFromTheNextOwner && is_owner) return Outcome::kGoal;
    if (options.goal == BackupLeaseGoal::kReadInALaterEpoch && !is_owner && lease_.epoch < epochs_[kBackup])
      return Outcome::kGoal;
    if (!has_backup_later_write_ && (lacks_acknowledged_write_ || is_write_settled_ || has_reader_later_write_))
      return Outcome::kStaleRead;
    has_reader_later_write_ = has_backup_later_write_;
    return Outcome::kSafe;
  }

  std::array<Record, kMaxEpoch + 1> records_{};  // By epoch.
  uint8_t last_epoch_ = 1;
  std::array<uint8_t, 2> epochs_{1, 1};  // The newest that each role knows.

  // The first owner.
  std::array<Lease, kMaxEpoch + 1> grants_{};  // By join epoch.

  // The last message of each kind, which can arrive any number of times.
  Lease heartbeat_;
  uint8_t notice_epoch_ = 0;
  uint8_t answer_epoch_ = 0;

  // The backup.
  Lease lease_;
  uint8_t min_read_epoch_ = 0;
  bool is_complete_ = true;
  bool lacks_acknowledged_write_ = false;
  bool has_backup_later_write_ = false;

  // The one write of a later term.
  uint8_t write_epoch_ = 0;
  bool is_write_settled_ = false;

  // The reader.
  uint8_t reader_term_ = kFirstTerm;
  bool has_reader_later_write_ = false;
};

TEST(BackupLeaseModelTest, ReaderGetsNoOlderState) {
  const SearchResult result = search_all_states<BackupLeaseModel>(BackupLeaseOptions());
  EXPECT_EQ(result.outcome, Outcome::kSafe) << result.trace;
  fmt::print("{} states\n", result.count);
}

TEST(BackupLeaseModelTest, LeaseOutlastsItsEpoch) {
  for (const BackupLeaseGoal goal : {BackupLeaseGoal::kReadInALaterEpoch, BackupLeaseGoal::kReadFromTheNextOwner})
    EXPECT_EQ(search_all_states<BackupLeaseModel>(BackupLeaseOptions{.goal = goal}).outcome, Outcome::kGoal);
}

TEST(BackupLeaseModelTest, EachRuleIsNeeded) {
  const BackupLeaseOptions cases[] = {{.awaits_removed_backup = false}, {.checks_answer_epoch = false},
                                      {.ends_with_membership = false},  {.checks_join_epoch = false},
                                      {.ends_with_term = false},        {.ends_at_backfill_request = false},
                                      {.checks_reader_term = false},    {.counts_from_request = false}};
  for (const BackupLeaseOptions& options : cases)
    EXPECT_EQ(search_all_states<BackupLeaseModel>(options).outcome, Outcome::kStaleRead) << "case " << &options - cases;
}

}  // namespace
}  // namespace coblob::models
