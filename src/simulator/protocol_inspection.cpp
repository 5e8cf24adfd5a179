#include "simulator/protocol_inspection.h"

#include "protocol/cluster_map.h"
#include "simulator/object_format.h"

namespace coblob::simulator {
namespace {

constexpr std::string_view kShardKeyPrefix = "shards/";

template <typename T>
T decode_or_throw(std::string_view bytes) {
  std::optional<T> object = decode_object<T>(as_byte_span(bytes));
  if (!object) throw std::logic_error(fmt::format("the protocol wrote malformed bytes: {:?}", bytes));
  return std::move(*object);
}

// The first byte is the format version.
template <typename Record>
Record decode_record(const MetadataItem& item) {
  return decode_or_throw<Record>(std::string_view(item.value).substr(1));
}

}  // namespace

std::vector<protocol::ShardUpdate> decode_shard_updates(const MetadataItem& item) {
  if (item.key.starts_with(kShardKeyPrefix)) {
    const auto shard = static_cast<ShardId>(std::stoul(item.key.substr(kShardKeyPrefix.size())));
    return {{shard, item.revision, decode_record<protocol::ShardRecord>(item)}};
  }
  if (item.key != "cluster") return {};
  protocol::ClusterMap map;
  map.set_shard_listener([](ShardId /*shard*/, const protocol::ShardRecord& /*previous*/) {});
  map.apply_cluster(decode_record<protocol::ClusterRecord>(item));
  return map.get_shards();
}

MetadataItem encode_shard_swap(const protocol::ShardUpdate& update) {
  return {fmt::format("{}{}", kShardKeyPrefix, update.shard),
          encode_object(protocol::kRecordFormatVersion) + encode_object(update.record), update.revision};
}

std::optional<protocol::NodeRecord> decode_node_record(const MetadataItem& item) {
  if (!item.key.starts_with("nodes/")) return std::nullopt;
  return decode_record<protocol::NodeRecord>(item);
}

std::string format_metadata(const MetadataItem& item) {
  const std::optional<protocol::NodeRecord> node = decode_node_record(item);
  return node ? fmt::format("revision={} {}", item.revision, format_object(node))
              : format_object(decode_shard_updates(item));
}

RoutedMessage decode_frame(NodeId sender, NodeId receiver, const std::string& frame) {
  auto message = decode_or_throw<protocol::Message>(frame);
  if (const auto* forwarded = std::get_if<protocol::Forwarded>(&message)) {
    return decode_frame(forwarded->origin, forwarded->destination, forwarded->frame);
  }
  return {sender, receiver, std::move(message)};
}

std::string format_frame(const std::string& frame) {
  const RoutedMessage routed = decode_frame(kNoNode, kNoNode, frame);
  if (routed.origin == kNoNode) return format_object(routed.message);
  return fmt::format("(from n{} to n{}) {}", routed.origin, routed.destination, format_object(routed.message));
}

}  // namespace coblob::simulator
