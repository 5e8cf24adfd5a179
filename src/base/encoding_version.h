// The versions of the encodings of base/codec.h.
#pragma once

#include <cstdint>

namespace coblob {

using EncodingVersion = uint8_t;
inline constexpr EncodingVersion kDefaultEncodingVersion = 0;
inline constexpr EncodingVersion kMaxEncodingVersion = UINT8_MAX;

// A field that was added in kFirstVersion. Decoding an earlier version leaves it at its default member initializer.
template <EncodingVersion kFirstVersion, typename T>
struct Since {
  static_assert(kFirstVersion > kDefaultEncodingVersion);

  T value{};

  friend bool operator==(const Since&, const Since&) = default;
};

}  // namespace coblob
