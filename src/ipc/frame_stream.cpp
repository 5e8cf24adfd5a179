#include "ipc/frame_stream.h"

#include <sys/socket.h>

#include <array>

#include "platform/standard_streams.h"

namespace coblob::ipc {
namespace {

constexpr size_t kMinInputCapacity = 2048;
// Buffers grow to this size under load. Larger ones are freed when they become empty.
constexpr size_t kRetainedCapacity = size_t{128} << 10;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(FrameStream::kMaxDescriptorCount * sizeof(int))> bytes{};
};

void attach_descriptors(const std::vector<FileDescriptor>& descriptors, ControlBuffer& control, msghdr& message) {
  std::array<int, FrameStream::kMaxDescriptorCount> numbers{};
  for (size_t index = 0; index < descriptors.size(); ++index) numbers.at(index) = descriptors[index].get();
  const size_t size = descriptors.size() * sizeof(int);
  message.msg_control = &control;
  message.msg_controllen = CMSG_SPACE(size);
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(size);
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), numbers.data(), size);
}

void extract_descriptors(msghdr& message, std::vector<FileDescriptor>& descriptors) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS) {
    for (size_t offset = 0; CMSG_LEN(offset) < header->cmsg_len; offset += sizeof(int)) {
      int number = 0;
      std::memcpy(&number, CMSG_DATA(header) + offset, sizeof(number));
      descriptors.push_back(adopt_descriptor(number));
    }
  }
  if ((message.msg_flags & MSG_CTRUNC) != 0) descriptors.emplace_back();
}

}  // namespace

bool FrameStream::send_output() {
  if (get_unsent_size() == 0 || has_detached_output()) return true;
  iovec bytes{&output_[output_offset_], get_unsent_size()};
  msghdr message{.msg_iov = &bytes, .msg_iovlen = 1};
  ControlBuffer control;
  if (!output_descriptors_.empty()) attach_descriptors(output_descriptors_, control, message);
  const ssize_t size = sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN;

  output_descriptors_.clear();
  output_offset_ += size;
  total_sent_size_ += size;
  if (output_offset_ >= get_unsent_size()) {
    output_.erase(0, std::exchange(output_offset_, 0));
    if (output_.empty() && output_.capacity() > kRetainedCapacity) output_.shrink_to_fit();
  }
  return true;
}

void FrameStream::DetachedOutput::send_bytes() {
  sent_size = std::max<ssize_t>(send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL), 0);
}

FrameStream::DetachedOutput FrameStream::detach_output() {
  DetachedOutput output{socket_.get(), std::pmr::string(output_.get_allocator())};
  output.bytes.swap(output_);
  detached_size_ = output.bytes.size();
  return output;
}

void FrameStream::reattach_output(DetachedOutput output) {
  detached_size_ = 0;
  total_sent_size_ += output.sent_size;
  output.bytes.erase(0, output.sent_size);
  if (output.bytes.empty() && output.bytes.capacity() > kRetainedCapacity) return;
  output_.swap(output.bytes.append(output_));
}

bool FrameStream::receive_input() {
  reserve_input();
  if (input_end_ == input_.size()) return true;
  iovec bytes{&input_[input_end_], input_.size() - input_end_};
  ControlBuffer control;
  msghdr message{.msg_iov = &bytes, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof(control)};
  reserve_standard_descriptors();
  const ssize_t size = recvmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  input_end_ += size;
  input_begin_ = std::min(skipped_size_, input_end_);
  skipped_size_ -= input_begin_;
  extract_descriptors(message, input_descriptors_);
  return true;
}

void FrameStream::reserve_input() {
  const bool was_full = input_end_ == input_.size();
  const size_t frame_size = std::min(peek_frame_size().value_or(0), max_input_frame_size_);
  std::copy(input_.data() + input_begin_, input_.data() + input_end_, input_.data());
  input_end_ -= std::exchange(input_begin_, 0);

  const size_t preferred_size = std::clamp(input_.size() * (was_full ? 2 : 1), kMinInputCapacity, kRetainedCapacity);
  has_resize_failed_ = false;
  try {
    input_.resize(std::max({preferred_size, input_end_, sizeof(uint32_t) + frame_size}));
    if (input_.capacity() > 2 * input_.size()) input_.shrink_to_fit();
  } catch (const std::bad_alloc&) {
    if (input_.empty()) throw;
    has_resize_failed_ = true;
  }
}

std::optional<size_t> FrameStream::peek_frame_size() const {
  uint32_t frame_size = 0;
  if (input_end_ - input_begin_ < sizeof(frame_size)) return std::nullopt;
  std::memcpy(&frame_size, &input_[input_begin_], sizeof(frame_size));
  return frame_size;
}

std::optional<ByteSpan> FrameStream::take_frame() {
  const std::optional<size_t> frame_size = peek_frame_size();
  const size_t start = input_begin_ + sizeof(uint32_t);
  if (!frame_size || *frame_size > max_input_frame_size_) return std::nullopt;
  if (start + *frame_size > input_end_) {
    if (!has_resize_failed_ || input_end_ - input_begin_ < input_.size()) return std::nullopt;
    skipped_size_ = start + *frame_size - input_end_;
  }
  input_begin_ = start + *frame_size - skipped_size_;
  return ByteSpan(input_).subspan(start, input_begin_ - start);
}

FileDescriptor FrameStream::take_descriptor() {
  if (input_descriptors_.empty()) return {};
  FileDescriptor descriptor = std::move(input_descriptors_.front());
  input_descriptors_.erase(input_descriptors_.begin());
  return descriptor;
}

bool FrameStream::is_input_malformed() const {
  return peek_frame_size() > max_input_frame_size_ || input_descriptors_.size() > kMaxDescriptorCount;
}

void FrameStream::release_buffers(size_t max_capacity) {
  if (output_.empty() && output_.capacity() > max_capacity) output_.shrink_to_fit();
  if (has_input() || input_.capacity() <= std::max(max_capacity, kMinInputCapacity)) return;
  input_.resize(kMinInputCapacity);
  input_.shrink_to_fit();
  input_begin_ = input_end_ = 0;
}

void FrameStream::discard_input() {
  input_begin_ = input_end_;
  input_descriptors_.clear();
}

}  // namespace coblob::ipc
