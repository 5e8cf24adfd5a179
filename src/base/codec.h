// Binary encoding of aggregates: fields in declaration order, little-endian integers, 32-bit lengths.
//
// Supports integers, IDs, durations, strings, vectors, optionals, variants, Values and aggregates of those. An enum
// needs a get_last_enumerator overload. Another class provides encode(Encoder&) const and decode(Decoder&).
//
// An encoding has a version, and a Since field exists only in encodings of its version or a later one. The default
// version has no such field, so adding one never changes a stored format by accident.
//
// A variant starts with the index of its alternative. If the alternatives have a kTypeId, it starts with that ID and
// the version instead, so alternatives can be added and removed, and the decoder needs no other source of the version.
// Such an alternative can have a kFirstVersion, below which it is malformed.
//
// If an enum has a get_compatible_enumerator overload, an encoding has its result for the enumerator and the version.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/encoding_version.h"
#include "base/value.h"

namespace coblob {

static_assert(std::endian::native == std::endian::little);

inline ByteSpan as_byte_span(std::string_view text) { return std::as_bytes(std::span(text)); }

template <typename T>
concept HasTypeId = std::is_same_v<decltype(T::kTypeId), const uint8_t>;

// Returns the byte that selects each alternative in the encoding of a variant.
template <typename... Alternatives>
consteval std::array<uint8_t, sizeof...(Alternatives)> get_variant_tags() {
  if constexpr ((HasTypeId<Alternatives> && ...)) {
    constexpr std::array kTypeIds{Alternatives::kTypeId...};
    static_assert(((std::ranges::count(kTypeIds, Alternatives::kTypeId) == 1) && ...), "a kTypeId is used twice");
    return kTypeIds;
  } else {
    static_assert(!(HasTypeId<Alternatives> || ...), "only some alternatives have a kTypeId");
    uint8_t index = 0;
    return {(static_cast<void>(sizeof(Alternatives)), index++)...};
  }
}

template <typename T>
constexpr EncodingVersion get_first_version() {
  if constexpr (requires { T::kFirstVersion; }) return T::kFirstVersion;
  return kDefaultEncodingVersion;
}

// Returns the lowest version that has the alternative which variant holds.
template <typename... Alternatives>
EncodingVersion get_first_version(const std::variant<Alternatives...>& variant) {
  static constexpr std::array kVersions{get_first_version<Alternatives>()...};
  return kVersions[variant.index()];
}

class Encoder;

// Only Encoder supports classes with an encode method.
template <typename String>
class BasicEncoder {
 public:
  // Appends to output, which has unused bytes at its end until the encoder is destroyed.
  explicit BasicEncoder(String& output, EncodingVersion version = kDefaultEncodingVersion)
      : output_(output), size_(output.size()), version_(version) {}
  BasicEncoder(const BasicEncoder&) = delete;
  BasicEncoder& operator=(const BasicEncoder&) = delete;
  ~BasicEncoder() { output_.erase(size_); }

  EncodingVersion get_version() const { return version_; }

  template <typename T>
  void write(const T& object) {
    if constexpr (requires { get_compatible_enumerator(object, version_); }) {
      write(static_cast<std::underlying_type_t<T>>(get_compatible_enumerator(object, version_)));
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      write_bytes(&object, sizeof(T));
    } else if constexpr (requires { object.encode(static_cast<Encoder&>(*this)); }) {
      object.encode(static_cast<Encoder&>(*this));
    } else {
      boost::pfr::for_each_field(object, [this](const auto& field) { this->write(field); });
    }
  }
  void write(Duration duration) { write(duration.count()); }
  void write(const std::string& text) { write_sized_bytes(as_byte_span(text)); }
  void write(const Value& value) {
    write(value != nullptr);
    if (value) write_sized_bytes(value->get_bytes());
  }
  template <typename T>
  void write(const std::vector<T>& elements) {
    write(static_cast<uint32_t>(elements.size()));
    for (const T& element : elements) write(element);
  }
  template <typename T>
  void write(const std::optional<T>& optional) {
    write(optional.has_value());
    if (optional) write(*optional);
  }
  template <EncodingVersion kFirstVersion, typename T>
  void write(const Since<kFirstVersion, T>& field) {
    if (version_ >= kFirstVersion) write(field.value);
  }
  template <typename... Alternatives>
  void write(const std::variant<Alternatives...>& variant) {
    static constexpr auto kTags = get_variant_tags<Alternatives...>();
    write(kTags[variant.index()]);
    if constexpr ((HasTypeId<Alternatives> && ...)) write(version_);
    std::visit([this](const auto& alternative) { this->write(alternative); }, variant);
  }

 private:
  void write_sized_bytes(ByteSpan bytes) {
    write(static_cast<uint32_t>(bytes.size()));
    if (!bytes.empty()) write_bytes(bytes.data(), bytes.size());
  }
  // String::append is a library call, which would cost more than the store of an integer.
  void write_bytes(const void* data, size_t size) {
    if (size > output_.size() - size_) return append_bytes(data, size);
    std::memcpy(output_.data() + std::exchange(size_, size_ + size), data, size);
  }
  [[gnu::noinline]] void append_bytes(const void* data, size_t size) {
    constexpr size_t kUnusedSize = 128;
    output_.erase(size_);
    size_ = output_.append(static_cast<const char*>(data), size).size();
    output_.append(std::min(output_.capacity() - size_, kUnusedSize), '\0');
  }

  String& output_;
  size_t size_;  // Of the used part of output_.
  EncodingVersion version_;
};

class Encoder : public BasicEncoder<std::string> {
 public:
  using BasicEncoder::BasicEncoder;
};

// Accepts untrusted input: memory use is proportional to the input size, and a failure is sticky.
class Decoder {
 public:
  // max_version limits the versions that variants name, because later fields could decode as those of a valid object.
  Decoder(ByteSpan input, ValueAllocator& allocator, EncodingVersion version = kDefaultEncodingVersion,
          EncodingVersion max_version = kMaxEncodingVersion)
      : input_(input), allocator_(allocator), version_(version), max_version_(max_version) {}

  bool has_failed() const { return has_failed_; }
  bool is_complete() const { return !has_failed_ && input_.empty(); }
  void require(bool condition) { has_failed_ = has_failed_ || !condition; }

  template <typename T>
  T read() {
    T object{};
    read(object);
    return object;
  }

  template <typename T>
  void read(T& object) {
    if constexpr (std::is_integral_v<T> || Identifier<T>) {
      if (const ByteSpan bytes = take_bytes(sizeof(T)); !has_failed_) std::memcpy(&object, bytes.data(), sizeof(T));
    } else if constexpr (std::is_enum_v<T>) {
      object = static_cast<T>(read<std::underlying_type_t<T>>());
      require(object <= get_last_enumerator(T{}));
    } else if constexpr (requires { object.decode(*this); }) {
      object.decode(*this);
    } else {
      boost::pfr::for_each_field(object, [this](auto& field) { this->read(field); });
    }
  }
  void read(bool& flag) { flag = read<uint8_t>() != 0; }
  void read(Duration& duration) { duration = Duration(read<Duration::rep>()); }
  void read(std::string& text) {
    const ByteSpan bytes = take_bytes(read<uint32_t>());
    text.assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  void read(Value& value) {
    if (!read<bool>()) return;
    const ByteSpan bytes = take_bytes(read<uint32_t>());
    require(bytes.size() <= kMaxValueSize);
    if (has_failed_) return;
    MutableValue buffer = allocator_.allocate_value(bytes.size());
    std::copy_n(bytes.data(), bytes.size(), buffer->data());
    value = std::move(buffer);
  }
  template <typename T>
  void read(std::vector<T>& elements) {
    auto count = read<uint32_t>();
    elements.reserve(std::min<size_t>(count, 4 * input_.size() / sizeof(T)));
    for (; count > 0 && !has_failed_; --count) read(elements.emplace_back());
  }
  template <typename T>
  void read(std::optional<T>& optional) {
    if (read<bool>()) optional = read<T>();
  }
  template <EncodingVersion kFirstVersion, typename T>
  void read(Since<kFirstVersion, T>& field) {
    if (version_ >= kFirstVersion) field.value = read<T>();
  }
  template <typename... Alternatives>
  void read(std::variant<Alternatives...>& variant) {
    static constexpr auto kTags = get_variant_tags<Alternatives...>();
    const auto tag = read<uint8_t>();
    const EncodingVersion outer_version = version_;
    if constexpr ((HasTypeId<Alternatives> && ...)) read(version_);
    size_t index = 0;
    require(((kTags[index++] == tag && (read(variant.template emplace<Alternatives>()), true)) || ...));
    require(version_ >= get_first_version(variant) && version_ <= max_version_);
    version_ = outer_version;
  }

 private:
  ByteSpan take_bytes(size_t size) {
    require(size <= input_.size());
    const ByteSpan bytes = input_.first(has_failed_ ? 0 : size);
    input_ = input_.subspan(bytes.size());
    return bytes;
  }

  ByteSpan input_;
  ValueAllocator& allocator_;
  EncodingVersion version_;
  EncodingVersion max_version_;
  bool has_failed_ = false;
};

template <typename T>
std::string encode_object(const T& object, EncodingVersion version = kDefaultEncodingVersion) {
  std::string output;
  Encoder(output, version).write(object);
  return output;
}

// Returns nullopt if input is malformed, truncated or longer than one T.
template <typename T>
std::optional<T> decode_object(ByteSpan input, ValueAllocator& allocator,
                               EncodingVersion version = kDefaultEncodingVersion,
                               EncodingVersion max_version = kMaxEncodingVersion) {
  Decoder decoder(input, allocator, version, max_version);
  std::optional<T> object(std::in_place);
  decoder.read(*object);
  if (!decoder.is_complete()) object.reset();
  return object;
}

template <typename T>
std::optional<T> decode_object(ByteSpan input, EncodingVersion version = kDefaultEncodingVersion) {
  HeapAllocator allocator;
  return decode_object<T>(input, allocator, version);
}

// For a handshake, whose sender does not know the release of the receiver: ignores the fields that follow those of T.
template <typename T>
std::optional<T> decode_extensible_object(ByteSpan input) {
  HeapAllocator allocator;
  Decoder decoder(input, allocator);
  auto object = decoder.read<T>();
  if (decoder.has_failed()) return std::nullopt;
  return object;
}

}  // namespace coblob
