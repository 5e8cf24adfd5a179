// Messages that copy records between nodes (metadata/). ShardUpdate is also a message.
#pragma once

#include "protocol/format/record_format.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

struct RevisionNotice {
  static constexpr uint8_t kTypeId = 5;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  Revision sender_revision = 0;
};

struct MetadataRequest {
  static constexpr uint8_t kTypeId = 6;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  Revision since_revision = 0;
};

struct MetadataReply {
  static constexpr uint8_t kTypeId = 7;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  Revision since_revision = 0;
  MetadataChanges changes;
  std::optional<RecordMark> regressed_mark;  // A record that etcd has lost.
  std::string greeting;                      // Of a sender that cannot use etcd, or in answer to another greeting.
};

}  // namespace coblob::protocol
