// The saved file, and the replica headers in it that the protocol decodes.
#include <sys/mman.h>

#include "daemon/saved_file.h"
#include "memory_cluster.h"

namespace coblob::fuzz {
namespace {

struct Scenario {
  uint16_t damaged_offset = 0;
  uint8_t damaged_bit = 0;
  protocol::SavedState state;
};

struct ReplicaChange {
  uint8_t node_index = 0;
  uint8_t replica_index = 0;
  uint8_t offset = 0;
  uint8_t extra_byte_count = 0;
  uint8_t value = 0;
};

std::string write_file(const protocol::SavedState& state) {
  char* data = nullptr;
  size_t size = 0;
  std::FILE* stream = open_memstream(&data, &size);
  daemon::write_saved_file(stream, {.state = state});
  std::fclose(stream);
  std::string bytes(data, size);
  std::free(data);
  return bytes;
}

std::optional<daemon::SavedFile> read_file(const std::string& bytes) {
  const FileDescriptor file(memfd_create("saved-file", MFD_CLOEXEC));
  require(write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes), "a memory file takes the bytes");
  HeapAllocator allocator;
  try {
    return daemon::read_saved_file(daemon::MappedFile("/proc/self/fd/" + std::to_string(file.get())), allocator);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void run_scenario(Scenario scenario) {
  for (MetadataItem& item : scenario.state.records) item.revision = 0;
  scenario.state.disk_log = {};
  scenario.state.has_unloaded_replicas = false;
  scenario.state.cluster_version = protocol::kMaxClusterVersion;  // A daemon writes only the versions that it reads.
  std::string bytes = write_file(scenario.state);
  const std::optional<daemon::SavedFile> file = read_file(bytes);
  require(file && encode_object(file->state) == encode_object(scenario.state), "a file returns the saved state");

  const size_t offset = scenario.damaged_offset % bytes.size();
  require(!read_file(bytes.substr(0, offset)), "a truncated file is rejected");
  bytes[offset] = static_cast<char>(bytes[offset] ^ (1 << scenario.damaged_bit % 8));
  require(!read_file(bytes), "a file with a flipped bit is rejected");

  MemoryCluster(file->state).run_for(std::chrono::milliseconds(60));
}

// Restarts a whole cluster from its own replicas with changed bytes, so that they pass admission and are recovered.
void restart_with_changed_replicas(const std::vector<ReplicaChange>& changes) {
  MemoryCluster cluster;
  cluster.run_until_serving();
  std::vector<protocol::SavedState> states;
  for (NodeId id{1}; id <= MemoryCluster::kNodeCount; ++id) cluster.get_node(id).stop(cluster.get_time());
  cluster.run_for(std::chrono::milliseconds(30));
  for (NodeId id{1}; id <= MemoryCluster::kNodeCount; ++id) {
    states.push_back(cluster.get_node(id).export_state(cluster.get_time()));
    cluster.crash_node(id);
  }
  for (const ReplicaChange& change : changes) {
    std::vector<protocol::SavedReplica>& replicas = states[change.node_index % states.size()].replicas;
    protocol::SavedReplica& replica = replicas[change.replica_index % replicas.size()];
    std::string bytes = encode_object(replica);
    for (size_t index = 0; index <= change.extra_byte_count % sizeof(uint64_t); ++index) {
      bytes[(change.offset + index) % bytes.size()] = static_cast<char>(change.value);
    }
    replica = decode_object<protocol::SavedReplica>(as_byte_span(bytes)).value_or(replica);
  }
  const NodeId first_id = cluster.start_node(0, states[0]);
  for (uint32_t index = 1; index < states.size(); ++index) cluster.start_node(index, states[index]);
  cluster.run_for(std::chrono::milliseconds(900));
  cluster.run_failover(first_id, NodeId{first_id + 1});
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  constexpr size_t kSignatureAndVersionSize = 12;
  constexpr size_t kMaxChangeCount = 6;
  const std::string input(data, size);
  read_file(write_file({}).substr(0, kSignatureAndVersionSize) + input);
  for (const Scenario& scenario : decode_padded_objects<Scenario>(as_byte_span(input), 1)) run_scenario(scenario);
  restart_with_changed_replicas(decode_padded_objects<ReplicaChange>(as_byte_span(input), kMaxChangeCount));
  return 0;
}

}  // namespace coblob::fuzz
