#pragma once

#include <ctime>

#include "base/types.h"

namespace coblob {

// Reads CLOCK_BOOTTIME, which keeps running while the process is stopped or the machine is suspended.
inline Time read_clock() noexcept {
  timespec reading;
  clock_gettime(CLOCK_BOOTTIME, &reading);
  return Time(std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec));
}

}  // namespace coblob
