// On a control connection, each frame follows its size as a little-endian 32-bit integer.
#pragma once

#include <algorithm>
#include <cstring>
#include <string>

#include "base/codec.h"
#include "transport/connection_error.h"

namespace coblob::transport {

inline constexpr size_t kFrameHeaderSize = sizeof(uint32_t);

inline void append_bytes(std::string& output, ByteSpan bytes) {
  output.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

inline void append_frame(std::string& output, ByteSpan frame) {
  const auto size = static_cast<uint32_t>(frame.size());
  append_bytes(output, std::as_bytes(std::span(&size, 1)));
  append_bytes(output, frame);
}

// Splits a byte stream into frames. It copies, and holds memory for, only a frame that spans several inputs.
class FrameParser {
 public:
  explicit FrameParser(size_t max_frame_size) : max_frame_size_(max_frame_size) {}

  // Calls receive_frame(ByteSpan) for each frame that input completes.
  // Throws ConnectionError if a frame exceeds max_frame_size.
  template <typename Handler>
  void parse_input(ByteSpan input, const Handler& receive_frame) {
    while (!input.empty()) {
      const size_t required_size = get_required_size(partial_frame_.empty() ? input : as_byte_span(partial_frame_));
      const ByteSpan part = input.first(std::min(input.size(), required_size - partial_frame_.size()));
      input = input.subspan(part.size());
      if (part.size() == required_size) {
        receive_frame(part.subspan(kFrameHeaderSize));
        continue;
      }
      partial_frame_.reserve(required_size);
      append_bytes(partial_frame_, part);
      if (partial_frame_.size() == get_required_size(as_byte_span(partial_frame_))) {
        std::string frame;
        frame.swap(partial_frame_);
        receive_frame(as_byte_span(frame).subspan(kFrameHeaderSize));
      }
    }
  }

 private:
  // Returns the size of the header, plus that of the frame if prefix contains the whole header.
  size_t get_required_size(ByteSpan prefix) const {
    uint32_t frame_size = 0;
    if (prefix.size() >= kFrameHeaderSize) std::memcpy(&frame_size, prefix.data(), kFrameHeaderSize);
    if (frame_size > max_frame_size_) {
      throw ConnectionError(FailureCause::kRejected, "frame size " + std::to_string(frame_size) +
                                                         " exceeds the limit of " + std::to_string(max_frame_size_) +
                                                         " bytes");
    }
    return kFrameHeaderSize + frame_size;
  }

  size_t max_frame_size_;
  std::string partial_frame_;  // Includes the header.
};

}  // namespace coblob::transport
