#pragma once

#include "base/timeouts.h"
#include "congestion/token_bucket.h"

namespace coblob::protocol {

// Decides which wide rounds an owner sends to all targets itself. That takes two hops instead of up to seven, and
// hardly more packets in total, but all of them pass through the owner. See journal/hot-write-hops.md.
class DirectRoundBudget {
 public:
  explicit DirectRoundBudget(uint64_t bytes_per_second)
      : max_round_cost_(std::min(kMaxRoundCost, bytes_per_second)), tokens_(bytes_per_second, kResponseTimeout / 4) {}

  // Returns true and charges the round if it fits the budget, and sending it takes less than round_trip. queue_delay is
  // the part of round_trip that a queue causes, which would otherwise admit the rounds that sustain it.
  bool admit_round(size_t target_count, uint64_t value_bytes, Duration round_trip, Duration queue_delay, Time now) {
    const uint64_t cost = target_count * (kMessageCost + value_bytes);
    return now >= resume_time_ && cost + queue_delay / 1ms * kQueueCostPerMillisecond <= max_round_cost_ &&
           Duration(cost * std::nano::den / kSendBytesPerSecond) <= round_trip && tokens_.try_take_tokens(cost, now);
  }

  // Reports that this node has taken over from a failed owner. Its heartbeats, notices and revalidations then peak, so
  // no round is admitted for kMaxRetryTimeout.
  void record_takeover(Time now) { resume_time_ = now + kMaxRetryTimeout; }

 private:
  // A message and its answer count as this many bytes.
  static constexpr uint64_t kMessageCost = 4 << 10;
  // Bounds the queue behind one round. Rounds with more than 256 targets therefore always use relays.
  static constexpr uint64_t kMaxRoundCost = 1 << 20;
  static constexpr uint64_t kQueueCostPerMillisecond = 16 << 10;
  // The assumed speed of one control thread.
  static constexpr uint64_t kSendBytesPerSecond = 256 << 20;

  const uint64_t max_round_cost_;
  congestion::TokenBucket tokens_;
  Time resume_time_ = kDistantPast;
};

}  // namespace coblob::protocol
