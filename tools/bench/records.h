// What workers report about their operations, and what the checks find.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/operations.h"
#include "bench/blob_id.h"
#include "bench/timing.h"

namespace coblob::bench {

enum class ViolationKind : uint8_t {
  kStale,
  kStaleAfterNotification,
  kRegressed,
  kTorn,
  kViewChanged,
  kWrongValue,
  kFailedWriteVisible,
  kDuplicateWrite,
  kServedWhileCutOff,
  kLost,
  kUnreadable,
};

inline constexpr std::array<std::string_view, 11> kViolationKindNames = {"stale",
                                                                         "stale_after_notification",
                                                                         "regressed",
                                                                         "torn",
                                                                         "view_changed",
                                                                         "wrong_value",
                                                                         "failed_write_visible",
                                                                         "duplicate_write",
                                                                         "served_while_cut_off",
                                                                         "lost",
                                                                         "unreadable"};

// Stands for all reads by one worker that returned one version of one blob.
struct Observation {
  BlobId blob = 0;
  Version version = 0;
  uint64_t tag = 0;       // The first word of the value; 0 if is_absent.
  Nanoseconds start = 0;  // Of the latest of these reads; 0 if there is none.
  bool is_absent = false;
  bool is_read_back = false;
  std::optional<ViolationKind> violation;  // Found by the worker itself.
};

enum class WriteKind : uint8_t {
  kLoad,  // A put before warm-up.
  kPut,
  kDelete,
  kDeleteStart,  // Precedes each delete, so that a worker killed during the call leaves no unexplained absence.
  kSkippedPut,   // The generator was so far behind that the write's deadline had passed.
};
constexpr WriteKind get_last_enumerator(WriteKind /*tag*/) { return WriteKind::kSkippedPut; }

struct WriteRecord {
  WriteKind kind = WriteKind::kPut;
  Status status = Status::kOutcomeUnknown;
  BlobId blob = 0;
  Version version = 0;
  uint64_t tag = 0;
  Nanoseconds due = 0;  // No later than the start of the call.
  Nanoseconds end = 0;  // No earlier than the arrival of the outcome.
};

// Tells a worker to read a blob because another machine has received the acknowledgement of version.
struct ReadNotification {
  BlobId blob = 0;
  Version version = 0;
  uint32_t slot = 0;  // The blob's position in the node's ReadSet.
};

}  // namespace coblob::bench
