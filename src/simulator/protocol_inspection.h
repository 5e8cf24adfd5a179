// Decodes the protocol's frames and etcd records.
#pragma once

#include "protocol/format/messages.h"
#include "simulator/network.h"

namespace coblob::simulator {

// Returns the shard records that item sets: one for a shard record, all for the cluster record, otherwise none.
std::vector<protocol::ShardUpdate> decode_shard_updates(const MetadataItem& item);
std::string format_metadata(const MetadataItem& item);

struct RoutedMessage {
  NodeId origin = kNoNode;
  NodeId destination = kNoNode;
  protocol::Message message;
};

// For a frame that a third node forwards, returns the inner message and its endpoints.
RoutedMessage decode_frame(NodeId sender, NodeId receiver, const std::string& frame);
// True if frame is on its way to or from an aggregator.
bool is_aggregated_frame(const std::string& frame);
std::string format_frame(const std::string& frame);

// Returns the index in protocol::Message of the outermost message of frame.
uint8_t get_message_index(const std::string& frame);

// The index after the last alternative stands for a connection refusal.
static_assert(std::variant_size_v<protocol::Message> < TypeMask().size(), "TypeMask needs more bits");

template <typename... MessageTypes>
TypeMask get_type_mask() {
  return ((TypeMask(1) << protocol::Message(MessageTypes()).index()) | ...);
}

// Selects the messages from which a node can learn a newer shard record, unless it is a member.
TypeMask get_record_type_mask();

inline protocol::ClusterVersion get_frame_version(const std::string& frame) {
  return static_cast<protocol::ClusterVersion>(frame.at(offsetof(protocol::FrameHeader, version)));
}

}  // namespace coblob::simulator
