#include "resp_server/glob_pattern.h"

#include <algorithm>
#include <cstdint>
#include <optional>

namespace coblob::resp {
namespace {

bool consume_byte(std::string_view& pattern, char byte) {
  if (!pattern.starts_with(byte)) return false;
  pattern.remove_prefix(1);
  return true;
}

uint8_t take_literal(std::string_view& pattern) {
  if (pattern.size() > 1) consume_byte(pattern, '\\');
  const auto byte = static_cast<uint8_t>(pattern.front());
  pattern.remove_prefix(1);
  return byte;
}

// pattern starts after the opening bracket.
std::bitset<256> take_byte_set(std::string_view& pattern) {
  const bool is_negated = consume_byte(pattern, '^');
  std::bitset<256> bytes;
  while (!pattern.empty() && !consume_byte(pattern, ']')) {
    const uint8_t first = take_literal(pattern);
    const bool is_range = pattern.size() > 1 && pattern[1] != ']' && consume_byte(pattern, '-');
    const uint8_t last = is_range ? take_literal(pattern) : first;
    for (int byte = std::min(first, last); byte <= std::max(first, last); ++byte) bytes.set(byte);
  }
  return is_negated ? ~bytes : bytes;
}

}  // namespace

GlobPattern::GlobPattern(std::string_view pattern) {
  while (!pattern.empty()) {
    Element& element = elements_.emplace_back();
    if (consume_byte(pattern, '*')) {
      element.is_star = true;
    } else if (consume_byte(pattern, '?')) {
      element.bytes.set();
    } else if (consume_byte(pattern, '[')) {
      element.bytes = take_byte_set(pattern);
    } else {
      const uint8_t byte = take_literal(pattern);
      element.bytes.set(byte);
      if (literal_prefix_.size() + 1 == elements_.size()) literal_prefix_.push_back(static_cast<char>(byte));
    }
  }
}

bool GlobPattern::matches_text(std::string_view text) const {
  // After a mismatch, only the last star needs to take one more byte.
  std::optional<size_t> index_after_star;
  size_t star_end = 0;
  size_t index = 0;
  for (size_t position = 0; position < text.size();) {
    if (index < elements_.size() && elements_[index].is_star) {
      index_after_star = ++index;
      star_end = position;
    } else if (index < elements_.size() && elements_[index].bytes[static_cast<uint8_t>(text[position])]) {
      ++index;
      ++position;
    } else if (index_after_star) {
      index = *index_after_star;
      position = ++star_end;
    } else {
      return false;
    }
  }
  while (index < elements_.size() && elements_[index].is_star) ++index;
  return index == elements_.size();
}

}  // namespace coblob::resp
