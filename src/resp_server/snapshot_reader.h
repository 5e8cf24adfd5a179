// Client::get_snapshot with a limit on the values that it keeps, which the public API cannot express.
#pragma once

#include <vector>

#include "coblob/client.h"

namespace coblob::resp {

struct SnapshotReading {
  std::vector<Result<View>> views;
  std::vector<size_t> sizes;  // Of the values. The view of a value that was not kept is empty.
};

// Keeps values of at most max_value_bytes in total, and holds only a few others at a time.
Result<SnapshotReading> read_snapshot(const Client& client, std::span<const std::string_view> keys,
                                      size_t max_value_bytes, std::chrono::nanoseconds timeout);

}  // namespace coblob::resp
