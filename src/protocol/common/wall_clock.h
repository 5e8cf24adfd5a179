#pragma once

#include <map>
#include <optional>

#include "protocol/common/environment.h"

namespace coblob::protocol {

// Measures what only wall clocks can tell: how long saved replicas were on disk, and the time until an absolute expiry.
// Each reading is compared with those of peers, so that one wrong clock ends no time to live early.
class WallClock {
 public:
  WallClock(Environment& environment, const Time& now) : environment_(environment), now_(now) {}

  // Records that the replicas which are loaded now were saved at save_time.
  void record_load(WallTime save_time) { load_offset_ = save_time - now_.time_since_epoch(); }
  void record_peer_time(NodeId peer, WallTime time);
  // False while loaded replicas wait for the reading of a peer.
  bool is_downtime_known() const { return !load_offset_ || !peer_readings_.empty(); }
  // Returns the time from the save to the load, or zero if that is not known.
  Duration get_downtime() const { return get_downtime(load_offset_.value_or(Duration::max())); }
  // The same for a replica with a save time of its own. load_offset is that time minus the local Time of the load.
  Duration get_downtime(Duration load_offset) const;
  // Returns the time for a state that is saved now, with times to live from which get_downtime has been subtracted.
  WallTime get_save_time() const { return get_save_time(load_offset_.value_or(get_own_offset())); }
  WallTime get_save_time(Duration load_offset) const;
  // Returns time_to_live, shortened to end by expiry_time but still positive. Zero in either means unlimited.
  Duration limit_time_to_live(Duration time_to_live, WallTime expiry_time) const;

 private:
  struct PeerReading {
    Duration offset{};
    WallTime time{};
  };

  // An offset is a wall time minus the local Time.
  Duration get_own_offset() const { return environment_.read_wall_clock() - now_.time_since_epoch(); }
  Duration get_median_peer_offset() const;
  Duration get_min_offset() const;

  Environment& environment_;
  const Time& now_;
  std::optional<Duration> load_offset_;
  std::map<NodeId, PeerReading> peer_readings_;
};

}  // namespace coblob::protocol
