// The feature of the next release: the admin command set_label gives a node a label, which it announces to all nodes
// and attaches to its writes. The receivers log it.
#pragma once

#include <set>

#include "protocol/common/cluster_version.h"
#include "protocol/common/environment.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

inline constexpr ClusterVersion kLabelVersion = kMaxClusterVersion;

using LabelField = Since<kLabelVersion, uint32_t>;

// As the default of each LabelField, it needs no edit of the code that builds the messages.
inline uint32_t own_label = 0;

struct LabelNotice {
  static constexpr uint8_t kTypeId = 255;
  static constexpr ClusterVersion kFirstVersion = kLabelVersion;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint32_t label = 0;
};

template <typename MessageType>
void log_labels(auto& context, NodeId sender, const MessageType& message) {
  if constexpr (std::is_same_v<MessageType, LabelNotice>) {
    context.write_log(LogLevel::kInfo, sender, " has announced label ", message.label);
  } else if constexpr (requires { message.entries.front().request.label; }) {
    static std::set<NodeId> logged_senders;
    for (const auto& entry : message.entries) {
      if (entry.request.label.value != 0 && logged_senders.insert(sender).second)
        context.write_log(LogLevel::kInfo, sender, " has replicated a write with label ", entry.request.label.value);
    }
  }
}

}  // namespace coblob::protocol
