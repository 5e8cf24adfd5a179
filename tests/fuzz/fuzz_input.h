#pragma once

#include <cstdio>
#include <cstdlib>

#include "base/codec.h"
#include "protocol/common/cluster_version.h"

namespace coblob::fuzz {

inline void require(bool condition, const char* description) {
  if (condition) return;
  std::fprintf(stderr, "violated: %s\n", description);
  std::abort();
}

// Encodes all fields of object, including those that the default version omits.
template <typename T>
std::string encode_all_fields(const T& object) {
  return encode_object(object, protocol::kMaxClusterVersion);
}

// Decodes up to max_count consecutive objects as if zero bytes followed input, so that most inputs give well-formed
// objects and no seed corpus is needed.
template <typename T>
std::vector<T> decode_padded_objects(ByteSpan input, size_t max_count) {
  constexpr size_t kPaddingSize = 512;
  std::vector<std::byte> bytes(input.size() + kPaddingSize);
  std::ranges::copy(input, bytes.begin());
  HeapAllocator allocator;
  Decoder decoder(bytes, allocator, protocol::kMaxClusterVersion);
  std::vector<T> objects;
  for (size_t offset = 0; offset < input.size() && objects.size() < max_count;) {
    T object = decoder.read<T>();
    if (decoder.has_failed()) break;
    const std::string encoding = encode_all_fields(object);
    const std::optional<T> copy = decode_object<T>(as_byte_span(encoding), protocol::kMaxClusterVersion);
    require(copy && encode_all_fields(*copy) == encoding, "an object is unchanged by encoding and decoding");
    offset += encoding.size();
    objects.push_back(std::move(object));
  }
  return objects;
}

}  // namespace coblob::fuzz
