#pragma once

#include <absl/types/compare.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <new>
#include <string_view>
#include <utility>

#include "base/prefetch.h"

namespace coblob::protocol {

// An immutable key whose copies share one allocation, so that a second index of a replica does not double the memory
// of its keys. All copies must be used by one thread.
class SharedKey {
 public:
  // A three-way comparator for B-trees, which also accepts strings.
  struct Compare {
    using is_transparent = void;
    absl::weak_ordering operator()(std::string_view left, std::string_view right) const {
      const int order = left.compare(right);
      if (order == 0) return absl::weak_ordering::equivalent;
      return order < 0 ? absl::weak_ordering::less : absl::weak_ordering::greater;
    }
  };

  explicit SharedKey(std::string_view key) : inline_size_(std::min(key.size(), kMaxInlineSize + 1)) {
    if (is_inline()) {
      key.copy(bytes_.data(), key.size());
      return;
    }
    auto* header = new (::operator new(sizeof(Header) + key.size())) Header{1, static_cast<uint32_t>(key.size())};
    key.copy(header->get_data(), key.size());
    std::ranges::copy(std::bit_cast<PointerBytes>(header), bytes_.begin());
  }
  SharedKey(const SharedKey& other) noexcept : bytes_(other.bytes_), inline_size_(other.inline_size_) {
    if (!is_inline()) ++get_header()->reference_count;
  }
  SharedKey(SharedKey&& other) noexcept : bytes_(other.bytes_), inline_size_(std::exchange(other.inline_size_, 0)) {}
  SharedKey& operator=(SharedKey other) noexcept {
    std::swap(bytes_, other.bytes_);
    std::swap(inline_size_, other.inline_size_);
    return *this;
  }
  ~SharedKey() {
    if (!is_inline() && --get_header()->reference_count == 0) ::operator delete(get_header());
  }

  std::string_view get_text() const {
    if (is_inline()) return {bytes_.data(), inline_size_};
    return {get_header()->get_data(), get_header()->size};
  }
  void prefetch_text() const {
    if (!is_inline()) prefetch_address(get_header());
  }
  operator std::string_view() const { return get_text(); }  // NOLINT(google-explicit-constructor)

  friend auto operator<=>(const SharedKey& left, const SharedKey& right) {
    return left.get_text() <=> right.get_text();
  }

 private:
  // The bytes of the key follow it.
  struct Header {
    uint32_t reference_count;
    uint32_t size;

    char* get_data() { return reinterpret_cast<char*>(this + 1); }
  };
  using PointerBytes = std::array<char, sizeof(void*)>;

  static constexpr size_t kMaxInlineSize = 15;

  bool is_inline() const { return inline_size_ <= kMaxInlineSize; }
  Header* get_header() const {
    PointerBytes pointer;
    std::copy_n(bytes_.begin(), pointer.size(), pointer.begin());
    return std::bit_cast<Header*>(pointer);
  }

  std::array<char, kMaxInlineSize> bytes_{};  // The key if is_inline, and otherwise a pointer to its Header.
  uint8_t inline_size_;
};

}  // namespace coblob::protocol
