#include "dataset_format/keys.h"

#include <array>
#include <charconv>

namespace coblob::dataset {
namespace {

constexpr int kHexadecimalBase = 16;

std::string format_part_key(std::string_view prefix, const PartId& part) {
  std::array<char, 3 * (2 * sizeof(uint64_t) + 1)> suffix{};
  char* end = suffix.data();
  for (const uint64_t number : {part.attempt.epoch, part.attempt.random_id, uint64_t{part.index}}) {
    end = std::to_chars(end, suffix.end(), number, kHexadecimalBase).ptr;
    *end++ = '-';
  }
  std::string key;
  key.reserve(prefix.size() + (end - suffix.data()));
  return std::move(key.append(prefix).append(suffix.data(), end - 1));
}

std::optional<PartId> parse_part_suffix(std::string_view prefix, std::string_view key) {
  std::array<uint64_t, 3> numbers{};
  const char* position = key.begin() + std::min(prefix.size(), key.size());
  for (uint64_t& number : numbers) {
    position = std::from_chars(position, key.end(), number, kHexadecimalBase).ptr;
    if (position != key.end()) ++position;
  }
  const PartId part{{numbers[0], numbers[1]}, static_cast<uint32_t>(numbers[2])};
  return format_part_key(prefix, part) == key ? std::optional(part) : std::nullopt;
}

}  // namespace

std::optional<std::string_view> find_dataset_name(std::string_view key) {
  const size_t size = key.find(kKeyInfix);
  if (size == 0 || size > kMaxDatasetNameSize) return std::nullopt;
  return key.substr(0, size);
}

bool is_valid_dataset_name(std::string_view name) { return find_dataset_name(DatasetKeys(name).get_prefix()) == name; }

bool is_part_key(std::string_view key) {
  const std::optional<std::string_view> name = find_dataset_name(key);
  return name && DatasetKeys(*name).parse_part_key(key);
}

bool is_head_key(std::string_view key) {
  const std::optional<std::string_view> name = find_dataset_name(key);
  return name && key == DatasetKeys(*name).get_head_key();
}

std::string DatasetKeys::get_lease_key(const AttemptId& attempt) const {
  return format_part_key(get_lease_prefix(), {attempt});
}

std::optional<AttemptId> DatasetKeys::parse_lease_key(std::string_view key) const {
  const std::optional<PartId> part = parse_part_suffix(get_lease_prefix(), key);
  return part && part->index == 0 ? std::optional(part->attempt) : std::nullopt;
}

std::string DatasetKeys::get_part_key(const PartId& part) const { return format_part_key(prefix_, part); }

std::optional<PartId> DatasetKeys::parse_part_key(std::string_view key) const {
  return parse_part_suffix(prefix_, key);
}

bool DatasetKeys::contains_key(std::string_view key) const {
  return parse_part_key(key) || parse_lease_key(key) || key == get_head_key() || key == get_timer_key() ||
         key.starts_with(get_pin_prefix());
}

}  // namespace coblob::dataset
