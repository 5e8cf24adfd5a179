// The loader of the disk log, and a node that starts from its result.
#include "memory_cluster.h"
#include "simulator/simulated_disk_log.h"

namespace coblob::fuzz {
namespace {

struct Step {
  uint8_t segment_increment = 0;
  protocol::DiskRecord record;
  uint16_t value_size = 0;
};

std::optional<protocol::SavedState> load_log(simulator::SimulatedDiskLog& log) {
  protocol::SavedState state;
  try {
    protocol::load_disk_log(log, "", state);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
  return state;
}

// The records get valid checksums, which random bytes never have.
simulator::SimulatedDiskLog write_log(const std::vector<Step>& steps) {
  constexpr size_t kMaxStepValueSize = 2048;
  simulator::SimulatedDiskLog log;
  protocol::DiskBatch batch(1, 0);
  batch.add_record(protocol::SegmentHeader());
  for (const Step& step : steps) {
    if (std::holds_alternative<protocol::SegmentHeader>(step.record)) {
      log.start_write(batch);
      batch = protocol::DiskBatch(batch.get_segment() + 1 + step.segment_increment % 2, 0);
    }
    batch.add_record(step.record, log.copy_value(as_byte_span(std::string(step.value_size % kMaxStepValueSize, 'v'))));
  }
  log.start_write(batch);
  return log;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  constexpr size_t kMaxStepCount = 32;
  const std::string input(data, size);
  simulator::SimulatedDiskLog log = write_log(decode_padded_objects<Step>(as_byte_span(input), kMaxStepCount));
  for (const auto& [segment, bytes] : log.get_segments())
    require(protocol::verify_segment(segment, as_byte_span(bytes)).size() == bytes.size(), "all records are valid");
  if (const std::optional<protocol::SavedState> state = load_log(log))
    MemoryCluster(*state).run_for(std::chrono::milliseconds(60));

  log.get_segments().rbegin()->second += input;
  log.get_segments()[UINT32_MAX] = input;
  load_log(log);
  return 0;
}

}  // namespace coblob::fuzz
