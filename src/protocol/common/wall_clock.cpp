#include "protocol/common/wall_clock.h"

#include <algorithm>
#include <vector>

namespace coblob::protocol {
namespace {

constexpr size_t kMaxPeerCount = 15;
constexpr Duration kMaxReadingAge = std::chrono::minutes(1);

}  // namespace

void WallClock::record_peer_time(NodeId peer, WallTime time) {
  time = std::clamp(time, WallTime::zero(), WallTime::max() / 2);
  const PeerReading reading{time - now_.time_since_epoch(), time};
  PeerReading& known = peer_readings_.try_emplace(peer, reading).first->second;
  // A message that has waited, as in a pause of this node, gives too low an offset.
  if (reading.offset > known.offset || std::chrono::abs(time - known.time) > kMaxReadingAge) known = reading;
  if (peer_readings_.size() > kMaxPeerCount) peer_readings_.erase(peer_readings_.begin());
}

Duration WallClock::get_downtime(Duration load_offset) const {
  if (peer_readings_.empty()) return Duration::zero();
  return std::max(get_min_offset(), load_offset) - load_offset;
}

WallTime WallClock::get_save_time(Duration load_offset) const {
  const Duration offset = peer_readings_.empty() ? load_offset : std::max(get_own_offset(), get_median_peer_offset());
  return now_.time_since_epoch() + offset;
}

Duration WallClock::limit_time_to_live(Duration time_to_live, WallTime expiry_time) const {
  if (time_to_live == Duration::zero() || expiry_time <= WallTime::zero() || peer_readings_.empty())
    return time_to_live;
  const WallTime time = now_.time_since_epoch() + get_min_offset();
  return std::clamp(expiry_time - std::max(time, WallTime::zero()), Duration(1), time_to_live);
}

Duration WallClock::get_min_offset() const { return std::min(get_own_offset(), get_median_peer_offset()); }

Duration WallClock::get_median_peer_offset() const {
  std::vector<Duration> offsets;
  offsets.reserve(peer_readings_.size());
  for (const auto& [peer, reading] : peer_readings_) offsets.push_back(reading.offset);
  const auto median = offsets.begin() + std::ssize(offsets) / 2;
  std::ranges::nth_element(offsets, median);
  return *median;
}

}  // namespace coblob::protocol
