// The stream between a cache-only node, the child, and a storage node, its parent (cache_node/, children/).
//
// Unlike the messages between storage nodes, its frames arrive once and in order until the connection ends.
#pragma once

#include <cstring>
#include <variant>

#include "protocol/common/cluster_version.h"
#include "protocol/format/log_entry.h"

namespace coblob::protocol {

inline constexpr size_t kMaxChildNameSize = 255;

// Which storage nodes a child accepts as its parent. It rises with the refusals.
enum class ParentTolerance : uint8_t {
  kPreferred,  // In its failure domain if that has any, and not slower than most.
  kNotWeak,
  kAny,
};
constexpr ParentTolerance get_last_enumerator(ParentTolerance /*tag*/) { return ParentTolerance::kAny; }

// The first item of a child. It is always encoded at kFirstClusterVersion.
struct AdmissionRequest {
  static constexpr uint8_t kTypeId = 120;

  std::string name;
  std::string failure_domain;
  uint32_t child_count_limit = 0;  // A parent with this many children refuses, unless most have nearly as many.
  ParentTolerance tolerance = ParentTolerance::kPreferred;
  ClusterVersion max_version = kFirstClusterVersion;
};

// The child has ended all leases from other parents, and takes no further value from them.
struct StreamStart {
  static constexpr uint8_t kTypeId = 121;
};

// The child has ended the leases from this stream. It only awaits the replies to its writes.
struct StreamEnd {
  static constexpr uint8_t kTypeId = 122;
};

struct ChildRead {
  static constexpr uint8_t kTypeId = 123;

  uint64_t id = 0;
  ReadOperation operation;
  Version known_version = 0;  // The reply omits the value of this version.
};

// A part of the value of the next ChildWrite with is_uploaded. Offset 0 starts another value.
struct UploadChunk {
  static constexpr uint8_t kTypeId = 124;

  uint32_t value_size = 0;
  uint32_t offset = 0;
  std::string bytes;
};

struct ChildWrite {
  static constexpr uint8_t kTypeId = 125;

  uint64_t id = 0;
  WriteOperation operation;
  bool is_uploaded = false;
};

struct ChildList {
  static constexpr uint8_t kTypeId = 126;

  uint64_t id = 0;
  ListOperation operation;
};

struct ChildSubscription {
  static constexpr uint8_t kTypeId = 127;

  uint64_t id = 0;
  SubscribeOperation operation;
};

struct ChildSubscriptionEnd {
  static constexpr uint8_t kTypeId = 128;

  uint64_t id = 0;
};

// Asks for a CopyDrop. The parent tracks the copy until then, because a reply that renews it may be on its way.
struct CopyDropRequest {
  static constexpr uint8_t kTypeId = 129;

  std::string key;
};

// The child has the value, or will not get it.
struct ChildPreloadReply {
  static constexpr uint8_t kTypeId = 130;

  ValueId id;
};

using ChildItem = std::variant<AdmissionRequest, StreamStart, StreamEnd, ChildRead, UploadChunk, ChildWrite, ChildList,
                               ChildSubscription, ChildSubscriptionEnd, CopyDropRequest, ChildPreloadReply>;

struct ChildFrame {
  uint64_t applied_number = 0;  // Of the last ParentFrame. The workers of the child see all of it.
  Duration clock_reading{};     // Of the child, from before it sent the frame.
  std::vector<ChildItem> items;
};

struct AdmissionReply {
  static constexpr uint8_t kTypeId = 135;

  NodeId parent = kNoNode;
  std::string name;
  uint64_t cluster_id = 0;  // 0 until the parent has joined.
  uint32_t shard_count = 0;
  uint32_t child_count = 0;
  std::string refusal;                           // The cause, or empty if the child is admitted.
  std::vector<std::string> candidate_addresses;  // Of other parents, best first.
  std::string suggested_address;  // Of a parent that has just had room, for a child that many have refused.
  bool raises_tolerance = false;  // The refusal suggests that no better parent has room.
  ClusterVersion stream_version =
      kFirstClusterVersion;  // Of the items in both directions: the highest that both support.
};

// Answers StreamStart. The child may send operations from now on.
struct ServiceStart {
  static constexpr uint8_t kTypeId = 136;
};

// The parent is about to stop. The child sends it no further write, and moves to another one.
struct Dismissal {
  static constexpr uint8_t kTypeId = 137;
};

// The parent has become weak, or is no longer. The child leaves a weak parent once another one admits it.
struct ParentCapacity {
  static constexpr uint8_t kTypeId = 90;

  bool is_weak = false;
};

// Follows the admission, and precedes each reply after a change.
struct HistoryNotice {
  static constexpr uint8_t kTypeId = 149;
  static constexpr ClusterVersion kFirstVersion = 7;

  HistoryId history_id = 0;
};

// The shards of the cluster that refuse writes, as in NodeStatus. A stream starts with none, and each change is sent.
struct ShardFaultNotice {
  static constexpr uint8_t kTypeId = 91;
  static constexpr ClusterVersion kFirstVersion = 7;

  uint32_t lost_count = 0;
  uint32_t read_only_count = 0;
  uint32_t unlogged_count = 0;

  friend bool operator==(const ShardFaultNotice&, const ShardFaultNotice&) = default;
};

// Replaces the child's copy.
struct CopyUpdate {
  static constexpr uint8_t kTypeId = 138;

  std::string key;
  Version version = 0;
  Payload payload;
  bool is_settled = false;
  bool is_push = false;                  // It also creates a copy.
  std::optional<Version> value_version;  // If set, payload is absent, and the value is that of this version.
};

struct CopyDrop {
  static constexpr uint8_t kTypeId = 139;

  std::string key;
};

struct ShardDeadline {
  ShardId shard{};
  Duration deadline{};
};

// The deadlines are readings of the child's clock.
struct LeaseDelegation {
  static constexpr uint8_t kTypeId = 140;

  Duration common_deadline{};
  std::vector<ShardDeadline> shard_deadlines;
};

struct LeaseCancellation {
  static constexpr uint8_t kTypeId = 141;
};

// Precedes a reply with this limiting node.
struct LimitingNodeName {
  static constexpr uint8_t kTypeId = 142;

  NodeId node = kNoNode;
  std::string name;
};

struct ChildReadReply {
  static constexpr uint8_t kTypeId = 143;

  uint64_t id = 0;
  Status status = Status::kOk;
  NodeId limiting_node = kNoNode;
  Version version = 0;
  Payload payload;
  bool is_cacheable = false;
  bool is_settled = false;
};

struct ChildWriteReply {
  static constexpr uint8_t kTypeId = 144;

  uint64_t id = 0;
  WriteOutcome outcome;
};

struct ChildListReply {
  static constexpr uint8_t kTypeId = 145;

  uint64_t id = 0;
  NodeId limiting_node = kNoNode;
  ListOutcome outcome;
};

struct ChildSubscriptionReply {
  static constexpr uint8_t kTypeId = 146;

  uint64_t id = 0;
  Status status = Status::kOk;
};

struct ChildEvent {
  static constexpr uint8_t kTypeId = 147;

  uint64_t subscription_id = 0;
  ChangeEvent event;
};

// Names a large value that a CopyUpdate is likely to name soon.
struct ChildPreload {
  static constexpr uint8_t kTypeId = 148;

  Payload payload;
};

using ParentItem =
    std::variant<AdmissionReply, ServiceStart, Dismissal, CopyUpdate, CopyDrop, LeaseDelegation, LeaseCancellation,
                 LimitingNodeName, ChildReadReply, ChildWriteReply, ChildListReply, ChildSubscriptionReply, ChildEvent,
                 ChildPreload, ParentCapacity, HistoryNotice, ShardFaultNotice>;

struct ParentFrame {
  uint64_t number = 0;          // Ascends, with gaps.
  uint64_t received_bytes = 0;  // The total size of the child's frames that the parent has handled.
  std::vector<ParentItem> items;
};

// Collects encoded items, so that one that goes to many streams is encoded once.
template <typename Frame>
class FrameBuilder {
 public:
  bool has_items() const { return item_count_ != 0; }
  size_t get_size() const { return bytes_.size(); }
  void append_item(std::string_view encoded_item) {
    bytes_ += encoded_item;
    ++item_count_;
  }
  // Passes the encoding of header with the collected items to send_frame, and starts the next frame.
  void finish_frame(const Frame& header, const auto& send_frame) {
    const std::string encoded_header = encode_object(header);
    std::ranges::copy(encoded_header, bytes_.begin());
    std::memcpy(&bytes_[header_size_ - sizeof(item_count_)], &item_count_, sizeof(item_count_));
    send_frame(as_byte_span(bytes_));
    bytes_.resize(header_size_);
    if (bytes_.capacity() > kMaxRetainedCapacity) bytes_.shrink_to_fit();
    item_count_ = 0;
  }

 private:
  static constexpr size_t kMaxRetainedCapacity = 256 << 10;

  std::string bytes_ = encode_object(Frame());
  size_t header_size_ = bytes_.size();  // The items are the last field, so the header ends with their count.
  uint32_t item_count_ = 0;
};

}  // namespace coblob::protocol
