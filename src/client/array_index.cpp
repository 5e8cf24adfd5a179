#include "client/array_index.h"

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/key_hash.h"
#include "client/thread_object.h"

namespace coblob::client {
namespace {

constexpr size_t kPreambleSize = sizeof(uint64_t);
// Per thread. One header is kept whatever its size.
constexpr size_t kMaxCachedHeaderBytes = size_t{4} << 20;

constexpr std::pair<std::string_view, uint64_t> kElementBitCounts[] = {
    {"F64", 64},        {"F32", 32},    {"F16", 16},    {"BF16", 16},   {"I64", 64},    {"I32", 32},
    {"I16", 16},        {"I8", 8},      {"U64", 64},    {"U32", 32},    {"U16", 16},    {"U8", 8},
    {"BOOL", 8},        {"C64", 64},    {"F8_E4M3", 8}, {"F8_E5M2", 8}, {"F8_E8M0", 8}, {"F8_E4M3FNUZ", 8},
    {"F8_E5M2FNUZ", 8}, {"F6_E2M3", 6}, {"F6_E3M2", 6}, {"F4", 4}};

struct FormatError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

[[noreturn]] void throw_array_error(const ArrayDescription& array, const std::string& cause) {
  throw FormatError("array \"" + array.name + "\" " + cause);
}

// Fills the arrays and the metadata of an index. nlohmann::ordered_json would take quadratic time to keep their order.
class HeaderParser final : public nlohmann::json_sax<nlohmann::json> {
 public:
  explicit HeaderParser(ArrayIndex& index) : index_(index) {}

  bool start_object(size_t /*size*/) override {
    if (depth_ == 1 && !is_in_metadata_) {
      index_.arrays.push_back({.name = name_});
      offsets_.clear();
      has_dtype_ = has_shape_ = has_offsets_ = false;
    }
    require_type(depth_ < 2);
    ++depth_;
    return true;
  }
  bool end_object() override {
    if (--depth_ == 1 && !is_in_metadata_) finish_array(index_.arrays.back());
    return true;
  }
  bool start_array(size_t /*size*/) override {
    require_type(depth_ == 2 && !is_in_metadata_ && (field_ == "shape" || field_ == "data_offsets"));
    ++depth_;
    return true;
  }
  bool end_array() override {
    --depth_;
    return true;
  }
  bool key(std::string& text) override {
    if (depth_ == 1) is_in_metadata_ = text == "__metadata__";
    if (depth_ == 1 && is_in_metadata_ && std::exchange(has_metadata_, true)) {
      throw FormatError("its header has the entry \"__metadata__\" twice");
    }
    if (depth_ <= 2) (depth_ == 1 ? name_ : field_) = text;
    if (depth_ != 2 || is_in_metadata_ || !is_defined_field()) return true;
    if (std::exchange(text == "dtype" ? has_dtype_ : text == "shape" ? has_shape_ : has_offsets_, true)) {
      throw_array_error(index_.arrays.back(), "has the field \"" + text + "\" twice");
    }
    return true;
  }
  bool string(std::string& text) override {
    if (require_type(depth_ == 2 && (is_in_metadata_ || field_ == "dtype"))) {
      (is_in_metadata_ ? index_.metadata[field_] : index_.arrays.back().dtype) = text;
    }
    return true;
  }
  bool number_unsigned(uint64_t number) override {
    if (require_type(depth_ == 3)) (field_ == "shape" ? index_.arrays.back().shape : offsets_).push_back(number);
    return true;
  }
  bool null() override { return (depth_ == 1 && is_in_metadata_) || skip_value(); }
  bool boolean(bool /*value*/) override { return skip_value(); }
  bool number_integer(int64_t /*value*/) override { return skip_value(); }
  bool number_float(double /*value*/, const std::string& /*text*/) override { return skip_value(); }
  bool binary(binary_t& /*value*/) override { return skip_value(); }
  bool parse_error(size_t position, const std::string& /*token*/, const nlohmann::json::exception& /*error*/) override {
    throw FormatError("its header is not valid JSON at byte " + std::to_string(position));
  }

 private:
  bool is_defined_field() const { return field_ == "dtype" || field_ == "shape" || field_ == "data_offsets"; }

  // Returns false within a field that the format does not define, which may hold anything.
  bool require_type(bool is_expected) const {
    const bool is_in_array = depth_ >= 2 && !is_in_metadata_;
    if (is_in_array && !is_defined_field()) return false;
    if (is_expected) return true;
    if (depth_ == 0) throw FormatError("its header is not a JSON object");
    if (depth_ == 1) throw FormatError("the entry \"" + name_ + "\" of its header is not a JSON object");
    const bool is_text = is_in_metadata_ || field_ == "dtype";
    throw FormatError("the field \"" + field_ + "\" of \"" + name_ + "\" is not " +
                      (is_text ? "a string" : "a list of unsigned integers"));
  }
  bool skip_value() const { return !require_type(false); }

  void finish_array(ArrayDescription& array) const {
    const auto* type = std::ranges::find(kElementBitCounts, array.dtype, [](const auto& entry) { return entry.first; });
    if (type == std::end(kElementBitCounts)) throw_array_error(array, "has the unknown dtype \"" + array.dtype + '"');
    if (!has_shape_) throw_array_error(array, "has no shape");
    if (offsets_.size() != 2 || offsets_[0] > offsets_[1] || offsets_[1] > kMaxValueSize) {
      throw_array_error(array, "needs data_offsets with a begin and an end within the value");
    }
    array.element_bit_count = type->second;
    array.offset = index_.file_size + offsets_[0];
    array.size = offsets_[1] - offsets_[0];
    uint64_t bit_count = type->second;
    for (const uint64_t length : array.shape) {
      if (__builtin_mul_overflow(bit_count, length, &bit_count)) throw_array_error(array, "has a shape that overflows");
    }
    if (bit_count != array.size * 8) {
      throw_array_error(array, "has " + std::to_string(array.size) + " bytes, but its shape and dtype need " +
                                   std::to_string(bit_count / 8) + (bit_count % 8 != 0 ? " and a fraction" : ""));
    }
  }

  ArrayIndex& index_;  // Its file_size is the end of the header.
  size_t depth_ = 0;   // The number of open objects and lists.
  std::string name_;   // The last key at depth 1.
  std::string field_;  // The last key at depth 2.
  bool is_in_metadata_ = false;
  bool has_metadata_ = false;
  bool has_dtype_ = false;
  bool has_shape_ = false;
  bool has_offsets_ = false;
  std::vector<uint64_t> offsets_;
};

std::shared_ptr<const ArrayIndex> parse_header(std::string_view header) {
  // nlohmann::json would end the input at a NUL byte, and skip a byte order mark.
  if (const size_t offset = header.find('\0'); offset != std::string_view::npos) {
    throw FormatError("its header has a NUL at byte " + std::to_string(offset + 1));
  }
  if (header.starts_with("\xef\xbb\xbf")) throw FormatError("its header starts with a byte order mark");
  const auto index = std::make_shared<ArrayIndex>();
  index->file_size = kPreambleSize + header.size();
  HeaderParser parser(*index);
  nlohmann::json::sax_parse(header, &parser);

  std::vector<const ArrayDescription*> arrays;
  index->arrays_by_name.reserve(index->arrays.size());
  for (const ArrayDescription& array : index->arrays) {
    if (!index->arrays_by_name.emplace(array.name, &array).second) throw_array_error(array, "occurs twice");
    arrays.push_back(&array);
  }
  std::ranges::sort(arrays, {}, [](const ArrayDescription* array) { return std::pair(array->offset, array->size); });
  for (const ArrayDescription* array : arrays) {
    if (array->offset != index->file_size) throw_array_error(*array, "does not start where the previous array ends");
    index->file_size += array->size;
  }
  return index;
}

// A rewritten set usually keeps its header, and comparing one costs a hundredth of parsing it.
class HeaderCache {
 public:
  std::shared_ptr<const ArrayIndex> get_index(std::string_view header) {
    if (const auto entry = indexes_.find(header); entry != indexes_.end()) return entry->second;
    std::shared_ptr<const ArrayIndex> index = parse_header(header);
    if ((header_bytes_ += header.size()) > kMaxCachedHeaderBytes) {
      indexes_.clear();
      header_bytes_ = header.size();
    }
    indexes_.emplace(header, index);
    return index;
  }

 private:
  struct HeaderHash {
    using is_transparent = void;
    // Only the ends of a long header: the comparison reads all of it anyway, and is faster.
    size_t operator()(std::string_view header) const {
      constexpr size_t kEndSize = 2048;
      if (header.size() <= 2 * kEndSize) return hash_key(header);
      return hash_key(header.substr(0, kEndSize)) + 3 * hash_key(header.substr(header.size() - kEndSize));
    }
  };

  std::unordered_map<std::string, std::shared_ptr<const ArrayIndex>, HeaderHash, std::equal_to<>> indexes_;
  size_t header_bytes_ = 0;
};

}  // namespace

Result<std::shared_ptr<const ArrayIndex>> load_array_index(ByteSpan file) try {
  uint64_t header_size = 0;
  if (file.size() >= kPreambleSize) std::memcpy(&header_size, file.data(), kPreambleSize);
  if (header_size == 0 || header_size > file.size() - kPreambleSize) {
    throw FormatError("it does not start with the size of a header");
  }
  auto index = get_thread_object<HeaderCache>().get_index(
      {reinterpret_cast<const char*>(file.data()) + kPreambleSize, header_size});
  if (index->file_size != file.size())
    throw FormatError("its header describes " + std::to_string(index->file_size) + " bytes");
  return index;
} catch (const FormatError& error) {
  return Outcome(Status::kInvalidArgument,
                 "the value of " + std::to_string(file.size()) + " bytes is not a safetensors file: " + error.what());
}

}  // namespace coblob::client
