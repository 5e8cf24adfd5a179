// The encoded replies that a connection has not sent yet.
#pragma once

#include <sys/uio.h>

#include <fmt/format.h>

#include <deque>
#include <memory>

#include "coblob/client.h"

namespace coblob::resp {

// Bytes, and the object that keeps them valid. Without an owner, they are valid until their command ends.
struct SharedBytes {
  std::string_view text;
  std::shared_ptr<const void> owner;
};

SharedBytes share_view(View view);

// A large value is not copied: the socket reads it from the node's shared memory.
class ReplyBuffer {
 public:
  static constexpr size_t kMaxSize = size_t{512} << 20;

  // Valid until the next consume_bytes.
  struct Position {
    size_t text_size;
    size_t reference_count;
  };

  void set_protocol_version(int version) { protocol_version_ = version; }
  int get_protocol_version() const { return protocol_version_; }

  void add_status(std::string_view text) { add_line('+', text); }
  void add_error(std::string text);
  void add_integer(int64_t value) { add_number(':', value); }
  void add_null() { append_text(protocol_version_ == 2 ? "$-1\r\n" : "_\r\n"); }
  void add_null_array() { append_text(protocol_version_ == 2 ? "*-1\r\n" : "_\r\n"); }
  void start_array(size_t size) { add_number('*', static_cast<int64_t>(size)); }
  void start_map(size_t size);
  void add_string(std::string_view text);
  void add_view(View&& view);
  // Throws StoreError if the unsent bytes would exceed kMaxSize.
  void add_value(const SharedBytes& value);

  Position get_position() const { return {text_.size(), references_.size()}; }
  void truncate_replies(Position position);

  size_t get_unsent_size() const { return text_.size() - sent_text_size_ + unsent_reference_size_; }
  // Describes the first unsent bytes, and returns the number of vectors that it has set.
  size_t fill_vectors(std::span<iovec> vectors) const;
  void consume_bytes(size_t size);
  // Frees the memory of an empty buffer.
  void release_memory();

 private:
  // A value that is sent after the first text_offset bytes of text_.
  struct Reference {
    size_t text_offset;
    SharedBytes value;
  };

  void append_text(std::string_view text);
  void add_line(char type, std::string_view text);
  void add_number(char type, int64_t value);

  int protocol_version_ = 2;
  fmt::basic_memory_buffer<char, 1024> text_;
  size_t sent_text_size_ = 0;
  std::deque<Reference> references_;
  size_t unsent_reference_size_ = 0;
};

}  // namespace coblob::resp
