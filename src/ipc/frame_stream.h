#pragma once

#include <cstring>
#include <memory_resource>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "ipc/messages.h"
#include "platform/file_descriptor.h"

namespace coblob::ipc {

// Frames with a 32-bit size prefix, and descriptors, on a Unix stream socket. No method blocks.
class FrameStream {
 public:
  FrameStream() = default;
  FrameStream(FileDescriptor socket, size_t max_input_frame_size,
              std::pmr::memory_resource* buffer_resource = std::pmr::new_delete_resource())
      : socket_(std::move(socket)),
        max_input_frame_size_(max_input_frame_size),
        output_(buffer_resource),
        input_(buffer_resource) {
    input_descriptors_.reserve(2 * (kMaxDescriptorCount + 1));
  }

  int get_socket() const { return socket_.get(); }
  FileDescriptor take_socket() { return std::move(socket_); }

  // The protocol version of the worker.
  EncodingVersion get_encoding_version() const { return encoding_version_; }
  void set_encoding_version(EncodingVersion version) { encoding_version_ = version; }

  // Queues nothing if it throws.
  template <typename... Parts>
  void queue_frame(const Parts&... parts) {
    const size_t start = output_.size();
    try {
      BasicEncoder encoder(output_, encoding_version_);
      encoder.write(uint32_t{0});
      (encoder.write(parts), ...);
    } catch (const std::bad_alloc&) {
      output_.resize(start);
      throw;
    }
    const auto frame_size = static_cast<uint32_t>(output_.size() - start - sizeof(uint32_t));
    std::memcpy(&output_[start], &frame_size, sizeof(frame_size));
  }

  // The descriptor arrives no later than the next queued frame. At most kMaxDescriptorCount may be unsent.
  static constexpr size_t kMaxDescriptorCount = 4;
  void queue_descriptor(FileDescriptor descriptor) { output_descriptors_.push_back(std::move(descriptor)); }

  // Sends as much as the socket accepts. Returns false if the connection has failed.
  bool send_output();
  size_t get_unsent_size() const { return detached_size_ + output_.size() - output_offset_; }
  uint64_t get_total_sent_size() const { return total_sent_size_; }

  // Queued bytes that another thread can send. They count as unsent, and send_output sends nothing, until
  // reattach_output.
  struct DetachedOutput {
    // Sends as much as the socket accepts. The next send_output detects a failure.
    void send_bytes();

    int socket = -1;
    std::pmr::string bytes;
    size_t sent_size = 0;
  };
  bool has_detached_output() const { return detached_size_ != 0; }
  bool can_detach_output() const {
    return !output_.empty() && output_offset_ == 0 && output_descriptors_.empty() && !has_detached_output();
  }
  DetachedOutput detach_output();
  void reattach_output(DetachedOutput output);

  // Reads once. Returns false at the end of the stream or if the connection has failed. It can throw only until it has
  // succeeded once.
  bool receive_input();
  bool has_input() const { return input_begin_ < input_end_; }
  // Returns the next complete frame, which is valid until the next receive_input.
  std::optional<ByteSpan> take_frame();
  // Returns the received bytes that take_frame has not returned.
  ByteSpan get_input() const { return ByteSpan(input_).first(input_end_).subspan(input_begin_); }
  // True if the last take_frame returned only the start of a frame, because there was no memory for all of it.
  bool is_frame_truncated() const { return skipped_size_ > 0; }
  // Returns the oldest received descriptor. It is invalid if there is none or this process had no free descriptor.
  FileDescriptor take_descriptor();
  // True if the next frame is oversized or the peer has sent descriptors that no frame uses.
  bool is_input_malformed() const;
  void discard_input();
  // Frees each empty buffer that exceeds max_capacity.
  void release_buffers(size_t max_capacity);

 private:
  std::optional<size_t> peek_frame_size() const;
  void reserve_input();

  FileDescriptor socket_;
  EncodingVersion encoding_version_ = kProtocolVersion;
  size_t max_input_frame_size_ = 0;

  std::pmr::string output_;
  size_t output_offset_ = 0;
  size_t detached_size_ = 0;
  uint64_t total_sent_size_ = 0;
  std::vector<FileDescriptor> output_descriptors_;

  std::pmr::vector<std::byte> input_;
  size_t input_begin_ = 0;
  size_t input_end_ = 0;
  bool has_resize_failed_ = false;
  size_t skipped_size_ = 0;  // The bytes of a truncated frame that are yet to be received.
  std::vector<FileDescriptor> input_descriptors_;
};

}  // namespace coblob::ipc
