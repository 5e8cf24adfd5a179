// Arbitrary operations on a serving Node, which include all that the worker server passes on. This looks for failed
// checks, crashes, hangs, memory errors and callbacks that do not run exactly once.
#include "memory_cluster.h"

namespace coblob::fuzz {
namespace {

struct Request {
  uint8_t node_index = 0;
  bool waits = false;  // Time passes before the next request.
  std::variant<WriteOperation, ReadOperation, ListOperation> operation;
};

void start_operation(protocol::Node& node, const WriteOperation& operation, Time now, const auto& callback) {
  node.start_write(operation, now, callback);
}

void start_operation(protocol::Node& node, const ReadOperation& operation, Time now, const auto& callback) {
  node.start_read(operation, now, callback, {});
}

void start_operation(protocol::Node& node, const ListOperation& operation, Time now, const auto& callback) {
  node.start_list(operation, now, callback, {});
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, size_t size) {
  constexpr size_t kMaxRequestCount = 12;
  const std::vector<Request> requests = decode_padded_objects<Request>({data, size}, kMaxRequestCount);
  std::deque<int> callback_counts;
  MemoryCluster cluster;
  cluster.run_until_serving();
  for (const Request& request : requests) {
    protocol::Node& node = cluster.get_node(NodeId{1 + request.node_index % MemoryCluster::kNodeCount});
    const auto count_callback = [&count = callback_counts.emplace_back()](const auto& /*outcome*/) { ++count; };
    std::visit([&](const auto& operation) { start_operation(node, operation, cluster.get_time(), count_callback); },
               request.operation);
    if (request.waits) cluster.run_for(std::chrono::milliseconds(30));
  }
  cluster.run_failover(NodeId{1}, NodeId{2});
  for (NodeId id{1}; id <= MemoryCluster::kNodeCount; ++id) cluster.get_node(id).stop(cluster.get_time());
  require(std::ranges::all_of(callback_counts, [](int count) { return count == 1; }), "each callback runs once");
  return 0;
}

}  // namespace coblob::fuzz
