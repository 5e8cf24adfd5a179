// Node::receive_child_frame on a parent with two children: malformed frames, and well-formed items with arbitrary
// fields. It looks for failed checks, crashes, hangs and memory errors.
#include "memory_cluster.h"
#include "protocol/format/child_messages.h"

namespace coblob::fuzz {
namespace {

constexpr uint8_t kChildCount = 2;

struct Delivery {
  uint8_t child_index = 0;
  bool advances_time = false;
  protocol::ChildItem item;
};

void deliver_frame(MemoryCluster& cluster, uint8_t child_index, ByteSpan frame) {
  protocol::Node& node = cluster.get_node(NodeId{1});
  const StreamId stream = 1 + child_index % kChildCount;
  if (!node.receive_child_frame(stream, frame, cluster.get_time()))
    node.report_child_stream_closed(stream, cluster.get_time());
}

void deliver_items(MemoryCluster& cluster, uint8_t child_index, std::vector<protocol::ChildItem> items) {
  deliver_frame(cluster, child_index, as_byte_span(encode_all_fields(protocol::ChildFrame{.items = std::move(items)})));
}

void start_children(MemoryCluster& cluster) {
  cluster.run_for(std::chrono::milliseconds(450));
  for (uint8_t index = 0; index < kChildCount; ++index) {
    deliver_items(cluster, index, {protocol::AdmissionRequest{.child_count_limit = kChildCount}});
    deliver_items(cluster, index, {protocol::StreamStart()});
  }
  cluster.run_for(std::chrono::milliseconds(450));
  for (uint8_t index = 0; index < kChildCount; ++index)
    deliver_items(cluster, index, {protocol::ChildRead{.operation = {.key = "a", .timeout = std::chrono::seconds(1)}}});
  require(cluster.get_node(NodeId{1}).get_context().counters.child_reads == kChildCount,
          "the parent serves its children before the input arrives");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, size_t size) {
  constexpr size_t kMaxDeliveryCount = 8;
  MemoryCluster cluster;
  cluster.run_until_serving();
  start_children(cluster);
  for (const Delivery& delivery : decode_padded_objects<Delivery>({data, size}, kMaxDeliveryCount)) {
    deliver_items(cluster, delivery.child_index, {delivery.item});
    if (delivery.advances_time) cluster.run_for(std::chrono::milliseconds(30));
  }
  deliver_frame(cluster, 0, {data, size});
  cluster.run_failover(NodeId{1}, NodeId{2});
  return 0;
}

}  // namespace coblob::fuzz
