#include "simulator/protocol_inspection.h"

#include "protocol/cluster/cluster_map.h"
#include "simulator/object_format.h"

namespace coblob::simulator {
namespace {

template <typename T>
T decode_or_throw(std::string_view bytes) {
  std::optional<T> object = decode_object<T>(as_byte_span(bytes));
  if (!object) throw std::logic_error(fmt::format("the protocol wrote malformed bytes: {:?}", bytes));
  return std::move(*object);
}

template <typename... MessageTypes>
consteval std::array<uint8_t, 256> index_type_ids(const std::variant<MessageTypes...>* /*tag*/) {
  std::array<uint8_t, 256> indexes{};
  uint8_t index = 0;
  ((indexes[MessageTypes::kTypeId] = index++), ...);
  return indexes;
}

}  // namespace

std::vector<protocol::ShardUpdate> decode_shard_updates(const MetadataItem& item) {
  const protocol::Record record = protocol::decode_record(item);
  if (const auto* update = std::get_if<protocol::ShardUpdate>(&record)) return {*update};
  const auto* cluster = std::get_if<protocol::ClusterRecord>(&record);
  if (cluster == nullptr) return {};
  protocol::ClusterMap map;
  map.set_shard_listener([](ShardId /*shard*/, const protocol::ShardRecord& /*previous*/) {});
  map.apply_cluster(*cluster);
  return map.get_shards();
}

std::string format_metadata(const MetadataItem& item) {
  return fmt::format("revision={} {}", item.revision, format_object(protocol::decode_record(item)));
}

RoutedMessage decode_frame(NodeId sender, NodeId receiver, const std::string& frame) {
  auto message = decode_or_throw<protocol::Message>(frame);
  if (const auto* forwarded = std::get_if<protocol::Forwarded>(&message)) {
    return decode_frame(forwarded->origin, forwarded->destination, forwarded->frame);
  }
  return {sender, receiver, std::move(message)};
}

uint8_t get_message_index(const std::string& frame) {
  static constexpr auto kIndexes = index_type_ids(static_cast<protocol::Message*>(nullptr));
  return kIndexes[protocol::decode_frame_header(as_byte_span(frame)).value().type_id];
}

TypeMask get_record_type_mask() {
  return get_type_mask<protocol::ShardUpdate, protocol::TermNotice, protocol::DirectoryPage, protocol::RecordReply,
                       protocol::ConfirmationRequest>();
}

bool is_aggregated_frame(const std::string& frame) {
  if (frame.front() != protocol::Forwarded::kTypeId) return false;
  return std::get<protocol::Forwarded>(decode_object<protocol::Message>(as_byte_span(frame)).value())
      .is_aggregated.value;
}

std::string format_frame(const std::string& frame) {
  const RoutedMessage routed = decode_frame(kNoNode, kNoNode, frame);
  if (routed.origin == kNoNode) return format_object(routed.message);
  return fmt::format("(from n{} to n{}) {}", routed.origin, routed.destination, format_object(routed.message));
}

}  // namespace coblob::simulator
