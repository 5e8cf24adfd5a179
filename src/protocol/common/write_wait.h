#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "base/timeouts.h"
#include "protocol/common/node_set.h"

namespace coblob::protocol {

// A write that waits this long is logged.
inline constexpr Duration kSlowWriteThreshold = std::chrono::seconds(1);

// Where a write waits at its owner.
enum class WriteStage : uint8_t { kOwnerQueue, kStaging, kReplication, kInvalidation, kTermBarrier };

using WriteWaitVisitor =
    absl::FunctionRef<void(WriteStage stage, const std::string& key, Time start_time, const NodeSet& awaited_nodes)>;

// Admits one line per kReportInterval, and one more for each wait that is 2 s longer, so that the longest ones are
// logged.
class SlowWriteLogLimit {
 public:
  bool admit_line(Duration wait, Time now) {
    if (wait < (now < interval_end_ ? logged_wait_ + 2 * kSlowWriteThreshold : kSlowWriteThreshold)) return false;
    interval_end_ = now + kReportInterval;
    logged_wait_ = wait;
    return true;
  }

 private:
  Time interval_end_ = kDistantPast;
  Duration logged_wait_{};
};

}  // namespace coblob::protocol
