// Node::receive_frame on a serving node that has operations in flight: malformed frames, and well-formed messages
// with arbitrary fields. The promises assume correct peers, so this looks only for failed checks, crashes, hangs and
// memory errors.
#include "memory_cluster.h"
#include "protocol/format/messages.h"

namespace coblob::fuzz {
namespace {

struct Delivery {
  uint8_t sender = 0;
  protocol::Message message;
};

struct Mutation {
  uint8_t frame_index = 0;
  uint16_t offset = 0;
  uint8_t mask = 0;
};

void inject_messages(MemoryCluster& cluster, ByteSpan input) {
  constexpr size_t kMaxDeliveryCount = 8;
  protocol::Node& node = cluster.get_node(NodeId{1});
  const bool is_accepted = node.receive_frame(NodeId{2}, input, cluster.get_time());
  require(!is_accepted || decode_object<protocol::Message>(input), "a malformed frame is rejected");
  for (const Delivery& delivery : decode_padded_objects<Delivery>(input, kMaxDeliveryCount)) {
    // The first is the receiver itself, and the last is not in the cluster.
    const NodeId sender{1 + delivery.sender % (MemoryCluster::kNodeCount + 1)};
    node.receive_frame(sender, as_byte_span(encode_all_fields(delivery.message)), cluster.get_time());
  }
}

// Changes single bytes of real frames, whose other fields then pass the checks of epochs and request IDs.
void mutate_traffic(MemoryCluster& cluster, ByteSpan input) {
  constexpr size_t kMaxMutationCount = 64;
  cluster.mutate_frame = [mutations = decode_padded_objects<Mutation>(input, kMaxMutationCount),
                          frame_index = 0](std::vector<std::byte>& frame) mutable {
    for (const Mutation& mutation : mutations) {
      if (mutation.frame_index == frame_index) frame[mutation.offset % frame.size()] ^= std::byte{mutation.mask};
    }
    ++frame_index;
  };
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, size_t size) {
  if (size == 0) return 0;
  MemoryCluster cluster;
  cluster.run_until_serving();
  cluster.start_operations(NodeId{1});

  const auto selector = std::to_integer<uint32_t>(data[0]);
  (selector % 2 == 0 ? inject_messages : mutate_traffic)(cluster, {data + 1, size - 1});
  cluster.run_failover(NodeId{1}, NodeId{2 + selector / 2 % (MemoryCluster::kNodeCount - 1)});
  return 0;
}

}  // namespace coblob::fuzz
