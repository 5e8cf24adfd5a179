#pragma once

#include <optional>

#include "transport/tcp_state.h"

namespace coblob::transport {

// Distinguishes the lost segments of one connection from those that a rise of the round trip made TCP repeat. The
// receiver reports each duplicate (D-SACK) before it acknowledges bytes that were sent after that duplicate.
class LossDetector {
 public:
  LossDetector() = default;
  // Ignores the retransmissions until initial_state, because a repeated SYN causes no report.
  explicit LossDetector(const TcpState& initial_state) : lost_count_(initial_state.retransmission_count) {}

  // Returns true if state shows that another segment was lost.
  bool detect_loss(const TcpState& state) {
    bool has_loss = false;
    if (marker_ && state.acknowledged_bytes > marker_->written_bytes) {
      has_loss = marker_->retransmission_count > state.duplicate_count + lost_count_;
      if (has_loss) lost_count_ = marker_->retransmission_count - state.duplicate_count;
      marker_.reset();
    }
    if (!marker_ && state.retransmission_count > state.duplicate_count + lost_count_)
      marker_ = {state.retransmission_count, state.acknowledged_bytes + state.unacknowledged_bytes};
    return has_loss;
  }

 private:
  // The totals at a time when a retransmission had no report yet.
  struct Marker {
    uint64_t retransmission_count = 0;
    uint64_t written_bytes = 0;
  };

  std::optional<Marker> marker_;
  uint64_t lost_count_ = 0;
};

}  // namespace coblob::transport
