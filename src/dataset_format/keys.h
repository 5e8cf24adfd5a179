// The keys of a dataset. All start with its name, so the rules and commands for a prefix also apply to datasets.
#pragma once

#include <string_view>

#include "dataset_format/format.h"

namespace coblob::dataset {

inline constexpr size_t kMaxDatasetNameSize = 512;
inline constexpr size_t kMaxPinNameSize = 256;
// Follows the name of the dataset in each of its keys.
inline constexpr std::string_view kKeyInfix = "/.dataset/";

// Returns the name of the dataset to which key belongs, if it has the form of such a key.
std::optional<std::string_view> find_dataset_name(std::string_view key);
bool is_valid_dataset_name(std::string_view name);
bool is_part_key(std::string_view key);
bool is_head_key(std::string_view key);

class DatasetKeys {
 public:
  explicit DatasetKeys(std::string_view name) : prefix_(std::string(name).append(kKeyInfix)) {}

  const std::string& get_prefix() const { return prefix_; }
  std::string get_head_key() const { return prefix_ + "head"; }
  // While this key exists, no automatic garbage collection starts.
  std::string get_timer_key() const { return prefix_ + "timer"; }
  std::string get_pin_prefix() const { return prefix_ + "pin/"; }
  std::string get_pin_key(std::string_view pin) const { return get_pin_prefix().append(pin); }
  // While the lease of an attempt exists, no automatic garbage collection ends that attempt or a later one.
  std::string get_lease_prefix() const { return prefix_ + "lease/"; }
  std::string get_lease_key(const AttemptId& attempt) const;
  // The inverse of get_lease_key. Returns nullopt for any other key.
  std::optional<AttemptId> parse_lease_key(std::string_view key) const;
  std::string get_part_key(const PartId& part) const;
  // The inverse of get_part_key. Returns nullopt for any other key.
  std::optional<PartId> parse_part_key(std::string_view key) const;
  // False for any key that the methods above cannot return, also if it has the prefix.
  bool contains_key(std::string_view key) const;

 private:
  std::string prefix_;
};

}  // namespace coblob::dataset
