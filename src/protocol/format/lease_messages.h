// Messages of the lease trees (leases/).
#pragma once

#include "protocol/format/confirmation_messages.h"
#include "protocol/format/health_report.h"
#include "protocol/format/node_lease_messages.h"
#include "protocol/format/record_entry.h"
#include "protocol/format/records.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

struct LeaseExclusion {
  NodeId owner = kNoNode;
  NodeSet sharers;
};

// A sharer whose lease has had no gap need not revalidate a copy of key that has at least min_version.
struct TrackedKey {
  std::string key;
  Version min_version = 0;
};

// Replaces a TermNotice to each of many sharers.
struct WideTermNotice {
  ShardId shard{};
  Epoch term = kNoEpoch;
  std::vector<TrackedKey> tracked_keys;
};

// Replaces the TermNoticeAnswers of the reporters, for all terms that started up to the entry revision.
struct TermProgress {
  Revision revision = 0;
  // One of these nodes may still read an unchecked copy of one of these shards, which are sorted.
  NodeSet unchecked_sharers;
  std::vector<ShardId> unchecked_shards;
};

// The merged reports of one cycle. By its report a node requests leases, and grants leases on all shards that it owns.
struct LeaseSummary {
  uint64_t cycle = 0;
  NodeSet reporters;
  std::vector<ShardTerm> withheld;  // No grant for this or an earlier term.
  std::vector<LeaseExclusion> exclusions;
  std::optional<HealthReport> health;  // Only on the way to the root.
  // They also grant quorum leases. An announcement has only the result of summarize_grants.
  std::vector<Confirmation> confirmations;
  std::vector<ShardTerm> inherited_terms;       // Their owners have the directory of the previous term.
  std::vector<ExpiryAttestation> attestations;  // About read leases. Only on the way to the root.
  // These had no read lease at an instant since the cycle began, by their own reports or by the root's proof.
  NodeSet lapsed_readers;
  NodeSet late_readers;     // Each leaves a round of one reporter unanswered. Two reporters revoke it.
  NodeSet revoked_readers;  // Their grantors refuse their read leases.
  std::vector<WideTermNotice> term_notices;
  TermProgress term_progress;
};

struct LeaseAnnouncement {
  static constexpr uint8_t kTypeId = 9;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kLease;

  NodeId root = kNoNode;
  uint64_t cycle = 0;
  RecordPositions sender_positions;
  NodeSet children;                     // The receiver forwards the announcement to these and merges their reports.
  std::vector<LeaseSummary> summaries;  // The reports that have reached the root since the previous cycle began.
  ClusterHealth health;
  NodeSet excluded_readers;  // Their read leases have recently lapsed, so no report of this cycle grants them a lease.
};

struct LeaseReport {
  static constexpr uint8_t kTypeId = 10;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kLease;

  NodeId root = kNoNode;
  RecordPositions sender_positions;
  LeaseSummary summary;
};

}  // namespace coblob::protocol
