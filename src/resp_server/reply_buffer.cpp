#include "resp_server/reply_buffer.h"

#include <charconv>
#include <cstring>

#include "resp_server/errors.h"

namespace coblob::resp {
namespace {

constexpr size_t kMaxCopiedValueSize = 4096;
constexpr size_t kMaxNumberLineSize = 24;

}  // namespace

SharedBytes share_view(View view) {
  const std::string_view text = view.get_text();
  return {text, std::make_shared<View>(std::move(view))};
}

void ReplyBuffer::add_error(std::string text) {
  std::ranges::replace(text, '\r', ' ');
  std::ranges::replace(text, '\n', ' ');
  add_line('-', text);
}

void ReplyBuffer::start_map(size_t size) {
  if (protocol_version_ == 2) return start_array(2 * size);
  add_number('%', static_cast<int64_t>(size));
}

void ReplyBuffer::add_string(std::string_view text) {
  add_number('$', static_cast<int64_t>(text.size()));
  append_text(text);
  append_text("\r\n");
}

void ReplyBuffer::add_view(View&& view) {
  if (view.size() <= kMaxCopiedValueSize) return add_string(view.get_text());
  add_value(share_view(std::move(view)));
}

void ReplyBuffer::add_value(const SharedBytes& value) {
  if (get_unsent_size() + value.text.size() > kMaxSize) {
    throw StoreError(Status::kResourceExhausted,
                     fmt::format("the reply exceeds the limit of {} bytes; read fewer keys at once", kMaxSize));
  }
  if (!value.owner || value.text.size() <= kMaxCopiedValueSize) return add_string(value.text);
  add_number('$', static_cast<int64_t>(value.text.size()));
  references_.push_back({text_.size(), value});
  unsent_reference_size_ += value.text.size();
  append_text("\r\n");
}

void ReplyBuffer::truncate_replies(Position position) {
  text_.resize(position.text_size);
  for (; references_.size() > position.reference_count; references_.pop_back()) {
    unsent_reference_size_ -= references_.back().value.text.size();
  }
}

size_t ReplyBuffer::fill_vectors(std::span<iovec> vectors) const {
  size_t count = 0;
  const auto add_vector = [&](const char* data, size_t size) {
    if (size > 0) vectors[count++] = {const_cast<char*>(data), size};
    return count < vectors.size();
  };
  size_t offset = sent_text_size_;
  for (const Reference& reference : references_) {
    if (!add_vector(text_.data() + offset, reference.text_offset - offset)) return count;
    if (!add_vector(reference.value.text.data(), reference.value.text.size())) return count;
    offset = reference.text_offset;
  }
  add_vector(text_.data() + offset, text_.size() - offset);
  return count;
}

void ReplyBuffer::consume_bytes(size_t size) {
  while (!references_.empty() && sent_text_size_ + size > references_.front().text_offset) {
    Reference& reference = references_.front();
    size -= reference.text_offset - std::exchange(sent_text_size_, reference.text_offset);
    const size_t value_size = std::min(size, reference.value.text.size());
    reference.value.text.remove_prefix(value_size);
    unsent_reference_size_ -= value_size;
    size -= value_size;
    if (reference.value.text.empty()) references_.pop_front();
  }
  sent_text_size_ += size;
  // A client that never lets the buffer become empty must not make it grow.
  if (sent_text_size_ < text_.size() - sent_text_size_) return;
  std::memmove(text_.data(), text_.data() + sent_text_size_, text_.size() - sent_text_size_);
  text_.resize(text_.size() - sent_text_size_);
  for (Reference& reference : references_) reference.text_offset -= sent_text_size_;
  sent_text_size_ = 0;
}

void ReplyBuffer::release_memory() {
  if (get_unsent_size() == 0) text_ = decltype(text_)();
}

void ReplyBuffer::append_text(std::string_view text) {
  const size_t offset = text_.size();
  text_.resize(offset + text.size());
  std::ranges::copy(text, text_.data() + offset);
}

void ReplyBuffer::add_line(char type, std::string_view text) {
  text_.push_back(type);
  append_text(text);
  append_text("\r\n");
}

void ReplyBuffer::add_number(char type, int64_t value) {
  text_.reserve(text_.size() + kMaxNumberLineSize);
  char* const start = text_.data() + text_.size();
  *start = type;
  char* const end = std::to_chars(start + 1, start + kMaxNumberLineSize - 2, value).ptr;
  end[0] = '\r';
  end[1] = '\n';
  text_.resize(end + 2 - text_.data());
}

}  // namespace coblob::resp
