#pragma once

#include <atomic>
#include <functional>

#include "bench/records.h"
#include "bench/value_pattern.h"

namespace coblob::bench {

// The checks that a worker makes on each answer. The rest need the writers' records and are made by the Checker,
// which receives one observation for each version that the worker has read, not one for each read.
class ReadVerifier {
 public:
  using ObservationSink = std::function<void(const Observation&)>;

  ReadVerifier(ObservationSink sink, bool verifies_all_bytes, uint64_t seed)
      : verifies_all_bytes_(verifies_all_bytes), random_(seed), sink_(std::move(sink)) {}

  // previous is this worker's last observation in the blob's slot, and is updated.
  void verify_answer(const Observation& observation, ByteSpan bytes, Observation& previous) {
    if (!is_intact(observation, bytes, verifies_all_bytes_)) return report_violation(ViolationKind::kTorn, observation);
    const bool is_same_blob = previous.start != 0 && previous.blob == observation.blob;
    if (is_same_blob && previous.version == observation.version && previous.tag == observation.tag &&
        previous.is_absent == observation.is_absent) {
      previous.start = observation.start;
      return;
    }
    if (is_same_blob && observation.version < previous.version && !(observation.is_absent && previous.is_absent)) {
      report_violation(ViolationKind::kRegressed, observation);
    }
    flush_observation(previous);
    // start is stored last, so that SIGKILL cannot leave a mixture of two observations.
    previous = {observation.blob, observation.version, observation.tag, 0, observation.is_absent};
    std::atomic_signal_fence(std::memory_order_seq_cst);
    previous.start = observation.start;
  }

  void verify_held_view(const Observation& observation, ByteSpan bytes) {
    if (load_word(bytes, 0) != observation.tag || !is_intact(observation, bytes, verifies_all_bytes_)) {
      report_violation(ViolationKind::kViewChanged, observation);
    }
  }

  void verify_read_back(Observation observation, ByteSpan bytes) {
    observation.is_read_back = true;
    if (!is_intact(observation, bytes, true)) observation.violation = ViolationKind::kTorn;
    sink_(observation);
  }

  void flush_observation(Observation& observation) {
    if (observation.start == 0) return;
    sink_(observation);
    observation.start = 0;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  void report_violation(ViolationKind kind, Observation observation) {
    observation.violation = kind;
    sink_(observation);
  }

 private:
  bool is_intact(const Observation& observation, ByteSpan bytes, bool verifies_all_bytes) {
    const auto pattern = ValuePattern::from_tag(observation.blob, bytes.size(), observation.tag);
    return verifies_all_bytes ? pattern.matches_all(bytes) : pattern.matches_sample(bytes, random_());
  }

  const bool verifies_all_bytes_;
  Random random_;
  ObservationSink sink_;
};

}  // namespace coblob::bench
