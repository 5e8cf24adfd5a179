// Messages between nodes. The transport identifies the sending and the receiving incarnation of each.
#pragma once

#include <variant>

#include "protocol/common/node_set.h"
#include "protocol/format/health_report.h"
#include "protocol/format/log_entry.h"
#include "protocol/format/node_lease_messages.h"
#include "protocol/format/record_format.h"
#include "protocol/format/subscription_messages.h"

namespace coblob::protocol {

// Routing (router.h, value_resolver.h).

struct Forwarded {
  NodeId origin = kNoNode;
  NodeId destination = kNoNode;
  std::string frame;
  bool is_urgent = false;
};

struct LinkProbe {
  bool is_reply = false;
  Duration send_time{};  // Of the request, on its sender's clock.
};

// Like LinkProbe, but behind the data that waits for the receiver (data_link_monitor.h).
struct DataProbe {
  bool is_reply = false;
  bool requests_detour = false;  // The receiver must send its data through the forwarder of this probe.
  Duration send_time{};
  std::string padding;
};

// Tells a forwarder to pull a large value, which the sender pulls from it in turn. It is repeated meanwhile.
struct ForwardedPull {
  Payload payload;
  NodeId source = kNoNode;
};

// The receiver answers with a SourceOffer if it has min_received_size bytes and fewer uploads than max_upload_count.
struct SourceQuery {
  ValueId id;
  uint64_t min_received_size = 0;
  uint32_t max_upload_count = 0;
};

struct SourceOffer {
  ValueId id;
  uint64_t received_size = 0;
};

// Records (metadata_sync.h). ShardUpdate is also a message.

struct RevisionNotice {
  Revision sender_revision = 0;
};

struct MetadataRequest {
  Revision since_revision = 0;
};

struct MetadataReply {
  Revision since_revision = 0;
  MetadataChanges changes;
  std::optional<RecordMark> regressed_mark;  // A record that etcd has lost.
  std::string greeting;                      // Of a sender that cannot use etcd, or in answer to another greeting.
};

// Cache leases (lease_tree.h, lease_grantor.h, lease_holder.h).

struct LeaseExclusion {
  NodeId owner = kNoNode;
  NodeSet sharers;
};

// The merged reports of one cycle. By its report a node requests leases, and grants leases on all shards that it owns.
struct LeaseSummary {
  uint64_t cycle = 0;
  NodeSet reporters;
  std::vector<ShardTerm> withheld;  // No grant for this or an earlier term.
  std::vector<LeaseExclusion> exclusions;
  std::optional<HealthReport> health;  // Only on the way to the root.
};

struct LeaseAnnouncement {
  NodeId root = kNoNode;
  uint64_t cycle = 0;
  Revision sender_revision = 0;
  NodeSet children;                     // The receiver forwards the announcement to these and merges their reports.
  std::vector<LeaseSummary> summaries;  // The reports that have reached the root since the previous cycle began.
  HealthVerdict verdict;
};

struct LeaseReport {
  NodeId root = kNoNode;
  Revision sender_revision = 0;
  LeaseSummary summary;
};

// Ownership leases and node leases (heartbeats.h).

// The nodes that may be reading a shard under the leases of some terms.
struct TermReaders {
  NodeSet owners;  // They may also be granting more leases.
  NodeSet sharers;
};

struct OwnershipRequest {
  ShardId shard{};
  Epoch epoch = kNoEpoch;
  Epoch term = kNoEpoch;
  uint64_t commit_index = 0;
  uint8_t complete_replica_count = 0;
  bool is_backfill_delayed = false;
  std::optional<TermReaders> earlier_readers;  // See TermBarrier::get_awaited_nodes.
  bool grants_read_lease = false;              // It counts from Heartbeat::echo_time.
  std::optional<uint64_t> shard_bytes;         // For the reservation of a joiner.
};

struct Heartbeat {
  Duration send_time{};               // On the sender's clock.
  std::optional<Duration> echo_time;  // The send_time of the heartbeat whose requests `grants` answers.
  Duration hold_time{};               // From the receipt of that heartbeat until send_time.
  uint64_t number = 0;                // Increases with each heartbeat of the sender.
  uint64_t echo_number = 0;           // The highest number that the sender has received from the receiver.
  bool needs_reply = false;
  Revision sender_revision = 0;
  WallTime sender_wall_time{};
  uint64_t write_allowance = 0;  // See Context::get_write_allowance.
  std::vector<OwnershipRequest> requests;
  std::vector<ShardTerm> grants;
  NodeSet listed_sharers;  // With requests: see LeaseGrantor::get_listed_sharers.
  std::optional<NodeLeaseRequest> node_lease_request;
  Duration node_lease_grant{};
  Duration link_backlog{};  // See PeerHealth::record_link_backlog.
};

// Reads and invalidation (sharer.h, directory.h, invalidation_relay.h, revalidator.h, list_gateway.h).

struct FetchRequest {
  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t id = 0;
  std::string key;
  bool is_linearizable = false;  // If the first reply is not settled, a second one follows when it is.
  Version known_version = 0;     // The reply omits the value of this version.
  bool needs_lease = false;
  bool bypasses_cache = false;  // The reply is not cacheable.
};

struct FetchReply {
  uint64_t id = 0;
  std::string key;
  Status status = Status::kOk;  // kOk also for an absent blob.
  Version version = 0;
  Payload payload;
  NodeId source = kNoNode;  // The node from which to pull a large value.
  bool is_cacheable = false;
  bool is_settled = false;
  Duration time_to_live{};        // Remaining; zero means unlimited.
  std::vector<ShardTerm> leases;  // Cache leases that count from the request.
  NodeSet holders;                // Other sharers that have or receive a large value.
};

struct BackupReadRequest {
  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t id = 0;
  std::string key;
};

// The status is kUnavailable if a later request may succeed, and kNotFound if only the owner can answer.
struct BackupReadReply {
  uint64_t id = 0;
  std::string key;
  Status status = Status::kUnavailable;
  Version version = 0;
  Value value;  // It can replace an older copy, but creates none.
  bool has_time_to_live = false;
};

// Ends the read lease of a removed backup. All commits of the shard wait for the answer.
struct RemovalNotice {
  ShardUpdate update;
  bool is_urgent = true;
};

struct RemovalAnswer {
  ShardId shard{};
  Epoch epoch = kNoEpoch;
  bool is_urgent = true;
};

struct CachedCopy {
  std::string key;
  Version version = 0;
  Duration time_to_live{};
};

struct RevalidationRequest {
  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t id = 0;
  std::vector<CachedCopy> copies;
  bool is_prolonged = false;  // The sender has too many copies for writes to await its last batch.
};

// The mean round trip from node to its median peer, as node itself has measured it.
struct NodeRoundTrip {
  NodeId node = kNoNode;
  uint16_t milliseconds = 0;
};

struct InvalidationAnswer {
  NodeId owner = kNoNode;
  ShardId shard{};
  uint64_t round = 0;
  NodeSet answered;
  NodeSet kept;  // Those that have a valid copy.
  bool is_urgent = false;
  std::vector<NodeRoundTrip> round_trips;  // Of those that answered a relayed round.
};

struct Invalidation {
  NodeId owner = kNoNode;
  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t round = 0;
  std::string key;
  Version version = 0;  // Copies with a lower version become invalid.
  std::optional<Payload> successor;
  Duration time_to_live{};               // Of successor.
  std::optional<LeaseCycle> send_cycle;  // With a time to live: a cycle that began before the owner sent the message.
  NodeSet subtree;                       // Further targets, to which the receiver relays the message.
  uint8_t relay_depth = 0;
  Duration relay_timeout{};
  NodeId chain_head = kNoNode;  // If set, subtree is the rest of a chain, whose last node answers to this relay.
  NodeSet chain_answered;
  NodeSet chain_kept;
  std::vector<NodeRoundTrip> chain_round_trips;
  bool is_successor_omitted = false;  // A receiver with an older copy keeps it, and answers with a RefillRequest.
  bool is_urgent = false;             // It and its answer use the connection of the heartbeats.
  bool keeps_read_copies = false;     // An eviction that applies only to a push that no worker has read.
};

// Asks for an Invalidation with its successor. The round still awaits the sender.
struct RefillRequest {
  ShardId shard{};
  uint64_t round = 0;
};

struct RevalidationReply {
  ShardId shard{};
  uint64_t id = 0;
  std::vector<uint8_t> is_tracked;  // For the first copies, until their refills fill the reply. Empty for a refusal.
  std::vector<ShardTerm> leases;
  std::vector<Invalidation> refills;  // For the tracked copies that are outdated.
};

struct ListRequest {
  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t id = 0;
  std::string prefix;
  std::string start_after;
  uint32_t limit = 0;
  bool is_exact = false;
};

// A ListReply with this many keys ends once they total kListBytesPerKey for each key of the request's limit.
inline constexpr uint32_t kMinListReplyLength = 8;
inline constexpr uint64_t kListBytesPerKey = 64;

struct ListReply {
  ShardId shard{};
  uint64_t id = 0;
  ListOutcome outcome;
};

// Writes and replication (write_gateway.h, write_admission.h, replicator.h).

struct WriteRequest {
  ShardId shard{};
  Epoch term = kNoEpoch;
  RequestId request;
  uint64_t attempt = 0;  // Increases with each WriteRequest of the origin. A node handles each attempt at most once.
  std::string key;
  Payload payload;
  WriteCondition condition = WriteCondition::kNone;
  Version expected_version = 0;
  Duration time_to_live{};
  Duration timeout{};       // After this long, the origin reports the outcome as unknown.
  bool is_inquiry = false;  // Has no payload, and asks whether an earlier attempt was ordered.
};

struct WriteReply {
  uint64_t sequence = 0;
  WriteOutcome outcome;
};

// Answers an inquiry for a write that could be ordered now. No earlier attempt in this term has an effect.
struct PayloadRequest {
  uint64_t sequence = 0;
  uint64_t attempt = 0;
};

// This one attempt has no effect.
struct WriteRefusal {
  uint64_t sequence = 0;
  uint64_t attempt = 0;
  Status status = Status::kUnavailable;
  NodeId limiting_node = kNoNode;
};

// Without a source, it only asks whether the receiver has reserved_bytes free.
struct StageRequest {
  Payload payload;
  NodeId source = kNoNode;
  uint64_t reserved_bytes = 0;  // Of the receiver's replica budget.
  NodeSet members;
  uint64_t peer_bytes_per_second = 0;  // If not 0, the other members have received the value at least this fast.
};

// Tells a sharer to pull a large value that is about to replace its copy. The answer is a StageReply.
struct PreloadRequest {
  std::string key;
  Payload payload;
  NodeId source = kNoNode;
  NodeSet holders;  // The members and the other sharers.
};

// From a sharer, kResourceExhausted says that it will soon need the memory of the value.
struct StageReply {
  ValueId id;
  Status status = Status::kOk;
  uint64_t bytes_per_second = 0;  // The rate of a member's pull, or 0.
  uint64_t reservable_bytes = 0;  // With kOutOfMemory, the most that the member could reserve for any write.
};

struct StageCancellation {
  ValueId id;
};

struct Append {
  ShardId shard{};
  Epoch epoch = kNoEpoch;
  // If set, entries is the owner's whole uncommitted log, and a member may start this epoch from it.
  std::optional<ShardUpdate> synchronization;
  LogPosition commit;
  uint64_t first_index = 0;
  std::vector<LogEntry> entries;
  uint64_t max_commit_index = UINT64_MAX;  // See TailOrigin.
};

// No owner up to epoch commits an entry after index.
struct CommitBound {
  Epoch epoch = kNoEpoch;
  uint64_t index = UINT64_MAX;
};

struct AppendReply {
  ShardId shard{};
  Epoch epoch = kNoEpoch;
  uint64_t last_index = 0;
  bool is_complete = false;
  uint64_t write_allowance = 0;  // See Context::get_write_allowance.
  uint64_t commit_index = 0;
  CommitBound retired_bound;  // From the sender's newest retired replica.
};

// The backup could not use an Append, because an earlier one is missing.
struct AppendRefusal {
  ShardId shard{};
};

// Reconfiguration and recovery (reconfigurator.h, handover.h, log_recovery.h, backfill.h).

enum class SparePurpose : uint8_t {
  kMove,
  kThirdCopy,
  kSecondCopy,
  // No node has memory for a second copy. The owner still needs a backup's ownership lease to serve reads.
  kLeaseGrantor,
};
constexpr SparePurpose get_last_enumerator(SparePurpose /*tag*/) { return SparePurpose::kLeaseGrantor; }

struct SpareRequest {
  ShardId shard{};
  Epoch epoch = kNoEpoch;
  uint64_t shard_bytes = 0;
  SparePurpose purpose = SparePurpose::kMove;
  uint8_t refused_pass_count = 0;    // How often all spares have refused a move. See SpareMemory::get_write_headroom.
  bool adds_failure_domain = false;  // The move separates two members that share one.
};

struct SpareReply {
  ShardId shard{};
  Epoch epoch = kNoEpoch;
  bool is_accepted = false;
  SparePurpose purpose = SparePurpose::kMove;
};

// The sender is a member without memory for its backfill. The owner answers with a SpareRequest that has the present
// size of the shard, and looks for a replacement.
struct MemoryShortage {
  ShardId shard{};
  Epoch epoch = kNoEpoch;
};

// Asks the owner to give the role of `from` to `to`. Without `to`, `from` is slow, and the receiver chooses a spare.
// The receiver for a slow owner is the backup that is to succeed it.
struct MoveProposal {
  ShardId shard{};
  Epoch epoch = kNoEpoch;
  NodeId from = kNoNode;
  NodeId to = kNoNode;
};

// Asks the receiver to propose successor to etcd, which has not answered the sender. The answer is a ShardUpdate.
struct SwapRequest {
  ShardUpdate current;
  ShardRecord successor;
};

struct TermNotice {
  ShardUpdate update;
  bool is_urgent = false;  // The receiver answers at once, and reads no copy until it has revalidated them.
};

// The sender neither reads nor serves a state from before this term.
struct TermNoticeAnswer {
  ShardId shard{};
  Epoch term = kNoEpoch;
  bool is_urgent = false;
};

struct LogTail {
  Epoch log_epoch = kNoEpoch;  // 0 if there is no log.
  LogPosition commit;
  std::vector<LogEntry> entries;
  TailOrigin origin;
};

struct LogRequest {
  ShardUpdate update;
  uint64_t id = 0;
  uint64_t base_index = 0;  // Only replicas with a lower base count.
  WallTime sender_wall_time{};
};

struct LogReply {
  ShardId shard{};
  uint64_t id = 0;
  NodeSet incarnations;  // The sender and its predecessors.
  LogTail tail;
};

// A position in a replica's write results, which are ordered by origin and sequence.
struct ResultCursor {
  NodeId origin = kNoNode;
  uint64_t sequence = 0;
};

struct BackfillRequest {
  ShardId shard{};
  uint64_t id = 0;
  Epoch epoch = kNoEpoch;  // Of the requester's record.
  Epoch min_log_epoch = kNoEpoch;
  LogPosition base;  // The requester lacks the effects of the entries up to this one.
  std::string start_after;
  Version known_version = 0;  // The requester has the values of all blobs up to this version.
  WallTime sender_wall_time{};
  uint32_t max_bytes = 0;  // A page ends with the blob that exceeds this.
  ResultCursor first_result;
};

struct BackfillPage {
  ShardId shard{};
  uint64_t id = 0;
  bool is_available = false;
  LogPosition source_base;
  std::vector<BlobState> blobs;
  bool is_last = false;
  std::vector<OriginResults> results;       // They follow the last blob.
  std::optional<ResultCursor> next_result;  // Set if results has filled the page.
};

// Tells a draining node that the sender will copy one of its shards, and that the sender's backfills advance.
struct BackfillProgress {
  bool is_urgent = true;
};

using Message =
    std::variant<Forwarded, LinkProbe, ForwardedPull, SourceQuery, SourceOffer, RevisionNotice, MetadataRequest,
                 MetadataReply, ShardUpdate, LeaseAnnouncement, LeaseReport, LapseQuery, LapseAnswer, Heartbeat,
                 FetchRequest, FetchReply, Invalidation, InvalidationAnswer, ListRequest, ListReply, WriteRequest,
                 WriteReply, WriteRefusal, StageRequest, PreloadRequest, StageReply, StageCancellation, Append,
                 AppendReply, AppendRefusal, SpareRequest, SpareReply, MemoryShortage, MoveProposal, TermNotice,
                 TermNoticeAnswer, LogRequest, LogReply, BackfillRequest, BackfillPage, BackfillProgress,
                 PayloadRequest, RevalidationRequest, RevalidationReply, RefillRequest, PrefixRegistration,
                 PrefixRegistrationReply, SettledChange, EventBatch, EventBatchReply, BackupReadRequest,
                 BackupReadReply, RemovalNotice, RemovalAnswer, SwapRequest, DataProbe>;

}  // namespace coblob::protocol
