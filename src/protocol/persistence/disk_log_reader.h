#pragma once

#include <functional>
#include <map>
#include <string>

#include "protocol/format/load_steps.h"

namespace coblob::protocol {

// The segments of a disk log. The methods throw std::runtime_error if the disk fails.
class SegmentSource {
 public:
  using Visitor = std::function<void(uint64_t segment, ByteSpan bytes)>;

  virtual ~SegmentSource() = default;

  // Returns the size of each segment by its number.
  virtual std::map<uint64_t, uint64_t> list_segments() = 0;
  // Passes the unverified bytes of segment, of which visitor reads only the first record.
  virtual void visit_header(uint64_t segment, const Visitor& visitor) = 0;
  // Passes the result of verify_segment for each of segments, in their order.
  virtual void visit_segments(const std::vector<uint64_t>& segments, const Visitor& visitor) = 0;
  // Returns a value that has bytes, which are part of the visited segment, once visit_segments has returned.
  virtual Value copy_value(ByteSpan bytes) = 0;
};

enum class LoadScope : uint8_t {
  kIdentity,  // All but the replicas, from the last few segments. See SavedState::has_unloaded_replicas.
  kAll,
};

// Adds the checkpoints of the disk log to state, which is that of the saved file or empty, unless the same or a later
// incarnation wrote that file and had all that its shard records needed. The incarnations of the log count as rolled
// back, because it may lack their last commits. If such a file has the replicas of those checkpoints, state gets only
// their positions, so that the log keeps them.
//
// add_step, if it is set, receives the replicas instead of state, which then needs none of the saved file's either.
//
// It accepts untrusted input, and returns the warnings about damage. Throws std::runtime_error if the log belongs to
// another node or cluster, or has a format version above max_version.
std::vector<std::string> load_disk_log(SegmentSource& source, const std::string& node_name, SavedState& state,
                                       ClusterVersion max_version = kMaxClusterVersion,
                                       LoadScope scope = LoadScope::kAll, const LoadStepSink& add_step = {});

}  // namespace coblob::protocol
