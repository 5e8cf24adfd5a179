#pragma once

#include <toml++/toml.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/timing.h"

namespace coblob::bench {

// One value of a TOML document. A conversion that fails throws std::runtime_error naming the file, line and path.
class Field {
 public:
  Field(const toml::node& node, std::string file_name, std::string path)
      : node_(&node), file_name_(std::move(file_name)), path_(std::move(path)) {}

  const toml::node& get_node() const { return *node_; }
  [[noreturn]] void throw_error(std::string_view problem) const;
  [[noreturn]] void throw_mismatch(std::string_view expected) const;

  int64_t get_integer(int64_t minimum, int64_t maximum) const;
  double get_number(double minimum, double maximum) const;
  // The value, minimum and maximum are multiples of unit.
  Nanoseconds get_duration(Nanoseconds unit, double minimum, double maximum) const;
  bool get_boolean() const;
  std::string get_name() const;
  size_t get_choice_index(std::span<const std::string_view> choices) const;
  std::vector<Field> get_elements() const;

  // Members of a table.
  std::optional<Field> find_member(std::string_view key) const;
  Field get_member(std::string_view key) const;
  // Returns the one member that is present, and whether it is the second.
  std::pair<Field, bool> get_either_member(std::string_view first_key, std::string_view second_key) const;
  void check_member_keys(std::initializer_list<std::string_view> known_keys) const;

 private:
  const toml::table& get_table() const;

  const toml::node* node_;
  std::string file_name_;
  std::string path_;
};

}  // namespace coblob::bench
