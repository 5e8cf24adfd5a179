// Messages that pass the directory of a shard to its next owner (coherence/directory_transfer.h).
#pragma once

#include "protocol/format/records.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

struct DirectoryRow {
  std::string key;
  NodeSet sharers;
  Version absence_version = 0;
  bool is_settled = false;  // No sharer has, or can still receive, an older state than the committed one.
  bool is_pushed = false;   // No worker is known to have read the copies.
};

// The newest cache lease of these nodes was granted at least this long before the message was sent.
struct GrantAge {
  Duration age{};
  NodeSet sharers;
};

// The readers of a directory, apart from their keys.
struct DirectoryHeader {
  std::vector<GrantAge> grants;
  NodeSet backup_readers;  // They may answer reads of the ended term until they learn of the next.
};

struct DirectoryPage {
  static constexpr uint8_t kTypeId = 100;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardUpdate update;                     // The record that has ended the term of the sender.
  std::optional<DirectoryHeader> header;  // Unset if the sender cannot pass its directory on.
  uint32_t index = 0;
  bool is_last = false;
  std::vector<DirectoryRow> rows;
};

// Only for flow control: no page is repeated, and the last one gets no reply.
struct DirectoryPageReply {
  static constexpr uint8_t kTypeId = 101;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch term = kNoEpoch;
  uint32_t index = 0;
};

}  // namespace coblob::protocol
