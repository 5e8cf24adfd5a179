#pragma once

#include <cstdint>

namespace coblob::protocol {

enum class DrainPurpose : uint8_t { kRemoval, kRestart };

}  // namespace coblob::protocol
