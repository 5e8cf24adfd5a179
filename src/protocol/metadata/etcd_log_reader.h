#pragma once

#include "protocol/metadata/etcd_log.h"
#include "protocol/metadata/etcd_log_auditor.h"
#include "protocol/metadata/etcd_log_trimmer.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Adopts the entries in etcd, and is the only writer of Context::has_etcd_regressed. The whole cluster polls etcd a few
// times a second, and otherwise a node reads only after one of its own transactions.
class EtcdLogReader {
 public:
  explicit EtcdLogReader(Context& context) : context_(context) {}

  // listener runs after a read or a transaction of this node has added entries to the log.
  void add_listener(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }
  void run_timers();
  Time get_next_timer_time() const { return is_read_in_flight_ ? kDistantFuture : get_next_read_time(); }

  // Starts a read in the next call of run_timers, or after the read in flight.
  void request_read() { next_read_time_ = kDistantPast; }
  // The same, unless the log reaches index first.
  void request_index(uint64_t index);
  // Starts a read after a random delay that grows with the number of nodes.
  void request_check() { check_time_ = std::min(check_time_, draw_delayed_read_time()); }
  // Returns true once after a read has changed Context::has_etcd_regressed, unless request_check has started that read.
  bool take_discovered_change() { return std::exchange(has_discovered_change_, false); }
  // Returns the index up to which etcd is known to have entries, if this node has postponed their read, or else 0.
  uint64_t get_postponed_index() const {
    return delayed_read_time_ > context_.now && delayed_read_time_ != kDistantFuture ? required_index_ : 0;
  }
  // True once a transaction has read the whole log in etcd, and this node has adopted it up to its last entry. That
  // log contained the node's own position, or replaced its pending entries, or had trimmed them.
  bool has_adopted_log() const { return has_adopted_log_; }
  // Counts the reads that etcd has answered, whatever they found.
  uint64_t get_read_count() const { return read_count_; }
  // Returns the last entry in etcd at the last answer. Its index is 0 if etcd had no log.
  const RecordPosition& get_etcd_head() const { return etcd_head_; }
  // Returns why this node does not follow etcd, or why a new node could not, and the command that helps. Otherwise it
  // returns an empty string.
  std::string get_problem() const;
  // Like request_read. The next read that finds no new entry also checks all keys in etcd.
  void request_audit() {
    auditor_.request_audit();
    request_read();
  }

  // The rest is for the writers.
  EtcdLogAnchor get_anchor() const;
  // The revision of the read that gave the log its records, while it has no entry.
  Revision get_base_revision() const { return base_revision_; }
  // Reports the state before a transaction of this node. stored_entry is its entry if it has succeeded.
  void record_transaction(const EtcdLogAnchor& anchor, const EtcdLogState& state,
                          std::optional<RecordEntry> stored_entry);

 private:
  using ResultHandler = std::function<void(const TransactionResult&, const EtcdLogState&)>;

  Time get_next_read_time() const { return std::min({next_read_time_, delayed_read_time_, check_time_}); }
  Time draw_delayed_read_time();
  // Ends the read unless etcd answers from the location of anchor.
  void run_read(const EtcdLogAnchor& anchor, MetadataTransaction transaction, ResultHandler handle_result);
  void poll_head();
  // etcd has entry_count entries up to head, but not the one of anchor.
  void handle_missing_anchor(const EtcdLogAnchor& anchor, const RecordPosition& head, uint64_t entry_count);
  void read_segment(const EtcdLogAnchor& anchor, Revision anchor_revision, bool is_exhaustive);
  void read_image();
  void refuse_later_version(ClusterVersion version, const std::string& cluster_value);
  void audit_log(const EtcdLogAnchor& anchor);
  void adopt_image(const EtcdLogAnchor& anchor, RecordLogImage image, Revision revision);
  // Sets reported_effective_position_ from the greeting of a random voter, unless this node has joined.
  void probe_voter();
  // Replaces pending entries by those of image, if reported_effective_position_ shows that they have taken effect.
  void adopt_reported_branch(const RecordLogImage& image);
  // problem is empty if this node follows etcd.
  void finish_read(std::string problem);
  void schedule_next_read();
  void notify_listeners();
  void check_isolation();
  Duration draw_poll_interval();

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("etcd_log_reader");
  std::vector<std::function<void()>> listeners_;
  EtcdLogTrimmer trimmer_{context_};
  EtcdLogAuditor auditor_{context_};
  EtcdLogLocation location_;
  RecordPosition etcd_head_;
  RecordPosition reported_effective_position_;
  uint64_t required_index_ = 0;
  Revision base_revision_ = 0;
  uint64_t read_count_ = 0;
  bool has_adopted_log_ = false;
  std::string problem_;

  bool is_read_in_flight_ = false;
  bool has_followed_location_ = false;  // In the current read.
  bool is_check_in_flight_ = false;
  bool has_discovered_change_ = false;
  RecordPosition read_start_position_;
  Time next_read_time_ = kDistantPast;
  Time delayed_read_time_ = kDistantFuture;  // For required_index_.
  Time check_time_ = kDistantFuture;
  Time next_isolation_check_time_ = kDistantPast;
};

}  // namespace coblob::protocol
