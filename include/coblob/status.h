#pragma once

#include <cstdint>

namespace coblob {

// Outcome of a call. For a write, every status but kOk and kOutcomeUnknown means that it never takes effect.
enum class Status : uint8_t {
  kOk = 0,
  kNotFound,
  kVersionMismatch,
  kUnavailable,
  kTimeout,
  kOutcomeUnknown,
  kOutOfMemory,
  kResourceExhausted,
  kInvalidArgument,
  kPermissionDenied,
  kDataLost,
  kSnapshotExpired,  // Only from the calls of a dataset.
  kQuotaExceeded,
};

// Returns a static string such as "not_found".
constexpr const char* get_status_name(Status status) {
  switch (status) {
    case Status::kOk:
      return "ok";
    case Status::kNotFound:
      return "not_found";
    case Status::kVersionMismatch:
      return "version_mismatch";
    case Status::kUnavailable:
      return "unavailable";
    case Status::kTimeout:
      return "timeout";
    case Status::kOutcomeUnknown:
      return "outcome_unknown";
    case Status::kOutOfMemory:
      return "out_of_memory";
    case Status::kResourceExhausted:
      return "resource_exhausted";
    case Status::kInvalidArgument:
      return "invalid_argument";
    case Status::kPermissionDenied:
      return "permission_denied";
    case Status::kDataLost:
      return "data_lost";
    case Status::kSnapshotExpired:
      return "snapshot_expired";
    case Status::kQuotaExceeded:
      return "quota_exceeded";
  }
  return "unknown_status";
}

}  // namespace coblob
