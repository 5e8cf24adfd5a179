// Arbitrary contents of etcd under running and starting nodes: well-formed records with arbitrary fields, and real
// records with changed bytes, as entries of the log or beside it. This looks for failed checks, crashes, hangs and
// memory errors.
#include "memory_cluster.h"
#include "protocol/format/record_format.h"

namespace coblob::fuzz {
namespace {

// The fields are single bytes, and are reduced to a few values, so that they often name real nodes, shards and epochs.
struct Members {
  uint8_t first = 0;
  uint8_t second = 0;
  uint8_t third = 0;
};

struct ShardChange {
  uint8_t shard = 0;
  Members members;
  Members join_epochs;
  uint8_t epoch = 0;
  uint8_t term = 0;
  uint8_t membership_epoch = 0;
  uint8_t reset_epoch = 0;
  bool is_lost = false;
  std::optional<Members> history;
  uint8_t history_epoch = 0;
};

struct NodeChange {
  uint8_t id = 0;
  uint8_t name_index = 0;
  uint8_t state = 0;
  std::optional<Members> predecessors;
  std::optional<bool> is_destroyed;  // If set, the record is a removal.
};

struct ByteChange {
  uint8_t item_index = 0;
  uint8_t offset = 0;
  uint8_t mask = 0;
};

struct Change {
  uint8_t tick_count = 0;  // Until the next change.
  bool bypasses_log = false;
  std::variant<ShardChange, NodeChange, ByteChange, MetadataItem> body;
};

NodeId to_node(uint8_t number) { return NodeId{number % (MemoryCluster::kNodeCount + 3)}; }

Epoch to_epoch(uint8_t number) { return number >= 0xfe ? Epoch{kMaxEpoch - (0xffU - number)} : Epoch{number % 8U}; }

// Omits kNoNode at the end.
std::vector<NodeId> to_nodes(const Members& members) {
  std::vector nodes{to_node(members.first), to_node(members.second), to_node(members.third)};
  if (nodes.back() == kNoNode) nodes.pop_back();
  return nodes;
}

MetadataItem make_item(MemoryCluster& /*cluster*/, const ShardChange& change) {
  protocol::ShardRecord record{to_epoch(change.epoch), to_epoch(change.term), to_epoch(change.membership_epoch),
                               to_epoch(change.reset_epoch)};
  const std::array join_epochs{change.join_epochs.first, change.join_epochs.second, change.join_epochs.third};
  for (const NodeId node : to_nodes(change.members)) {
    record.members.push_back({node, std::max(to_epoch(join_epochs[record.members.size()]), kFirstEpoch)});
  }
  if (change.history) record.history.push_back({to_epoch(change.history_epoch), to_nodes(*change.history)});
  record.is_lost = change.is_lost;
  return encode_record(protocol::ShardUpdate{ShardId{change.shard % (MemoryCluster::kShardCount + 1)}, 0, record});
}

MetadataItem make_item(MemoryCluster& /*cluster*/, const NodeChange& change) {
  const std::string name = std::to_string(change.name_index % (MemoryCluster::kNodeCount + 1));
  protocol::NodeRecord node{to_node(change.id), name, name, name, static_cast<protocol::NodeState>(change.state % 4)};
  if (change.predecessors) node.predecessors = to_nodes(*change.predecessors);
  return change.is_destroyed ? encode_record(protocol::RemovalRecord{node, *change.is_destroyed}) : encode_record(node);
}

MetadataItem make_item(MemoryCluster& cluster, const ByteChange& change) {
  std::vector<MetadataItem> items = cluster.get_log().get_newest_records();
  for (const auto& [key, state] : cluster.get_etcd().get_keys()) items.push_back({key, state.value});
  MetadataItem item = items[change.item_index % items.size()];
  if (item.value.empty()) return item;
  char& byte = item.value[change.offset % item.value.size()];
  byte = static_cast<char>(byte ^ change.mask);
  return item;
}

MetadataItem make_item(MemoryCluster& /*cluster*/, const MetadataItem& item) { return item; }

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, size_t size) {
  constexpr size_t kMaxChangeCount = 6;
  constexpr std::chrono::milliseconds kTick{30};
  if (size == 0) return 0;
  MemoryCluster cluster;
  const auto selector = std::to_integer<uint32_t>(data[0]);
  if (selector % 8 == 7) {
    cluster.run_for(kTick * (selector / 8 % 8));
  } else {
    cluster.run_until_serving();
  }
  for (const Change& change : decode_padded_objects<Change>({data + 1, size - 1}, kMaxChangeCount)) {
    const MetadataItem item = std::visit([&](const auto& body) { return make_item(cluster, body); }, change.body);
    if (!protocol::is_record_key(item.key)) {
      cluster.get_etcd().put_value(item.key, item.value);
    } else if (change.bypasses_log) {
      cluster.get_etcd().put_value(protocol::get_etcd_record_key({}, item.key), item.value);
    } else {
      cluster.append_item(item);
    }
    cluster.start_operations(NodeId{1});
    cluster.run_for(kTick * (change.tick_count % 16));  // The cluster polls etcd about every 8 ticks.
  }
  cluster.start_node(MemoryCluster::kNodeCount, {});
  cluster.run_failover(NodeId{1}, NodeId{2});
  std::ignore = cluster.get_node(NodeId{1}).declare_destroyed({"1"}, /*is_forced=*/true, cluster.get_time());
  std::ignore = cluster.get_node(NodeId{1}).accept_data_loss(cluster.get_time());
  cluster.run_for(2 * kTick);
  return 0;
}

}  // namespace coblob::fuzz
