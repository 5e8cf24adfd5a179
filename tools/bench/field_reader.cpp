#include "bench/field_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

namespace coblob::bench {

void Field::throw_error(std::string_view problem) const {
  if (path_.empty()) throw std::runtime_error(fmt::format("{}: the workload {}", file_name_, problem));
  // A node that an override inserted has no source.
  const std::string location =
      node_->source().path ? fmt::format("{}:{}", *node_->source().path, node_->source().begin.line) : "--set";
  throw std::runtime_error(fmt::format("{}: {} {}", location, path_, problem));
}

void Field::throw_mismatch(std::string_view expected) const {
  std::ostringstream actual;
  if (node_->is_value()) {
    actual << toml::toml_formatter(*node_, toml::format_flags::relaxed_float_precision);
  } else {
    actual << (node_->is_table() ? "a table" : "an array");
  }
  throw_error(fmt::format("must be {}, but is {:.80}", expected, actual.str()));
}

int64_t Field::get_integer(int64_t minimum, int64_t maximum) const {
  const std::optional<int64_t> value = node_->is_number() ? node_->value<int64_t>() : std::nullopt;
  if (!value || *value < minimum || *value > maximum) {
    throw_mismatch(fmt::format("an integer from {} to {}", minimum, maximum));
  }
  return *value;
}

double Field::get_number(double minimum, double maximum) const {
  const std::optional<double> value = node_->value<double>();
  if (!value || std::isnan(*value) || *value < minimum || *value > maximum) {
    throw_mismatch(fmt::format("a number from {} to {}", minimum, maximum));
  }
  return *value;
}

Nanoseconds Field::get_duration(Nanoseconds unit, double minimum, double maximum) const {
  return std::llround(get_number(minimum, maximum) * static_cast<double>(unit));
}

bool Field::get_boolean() const {
  if (!node_->is_boolean()) throw_mismatch("true or false");
  return node_->as_boolean()->get();
}

std::string Field::get_name() const {
  std::string name = node_->value_or(std::string());
  if (name.empty() || std::ranges::any_of(name, [](unsigned char byte) { return std::iscntrl(byte) != 0; })) {
    throw_mismatch("a non-empty string without control characters");
  }
  return name;
}

size_t Field::get_choice_index(std::span<const std::string_view> choices) const {
  const auto choice = std::find(choices.begin(), choices.end(), node_->value_or(std::string_view()));
  if (choice == choices.end()) throw_mismatch(fmt::format("one of \"{}\"", fmt::join(choices, "\", \"")));
  return choice - choices.begin();
}

std::vector<Field> Field::get_elements() const {
  if (!node_->is_array()) throw_mismatch(node_->is_table() ? fmt::format("an array, [[{}]]", path_) : "an array");
  std::vector<Field> elements;
  for (const toml::node& element : *node_->as_array()) {
    elements.emplace_back(element, file_name_, fmt::format("{}[{}]", path_, elements.size()));
  }
  return elements;
}

const toml::table& Field::get_table() const {
  if (!node_->is_table()) throw_mismatch("a table");
  return *node_->as_table();
}

std::optional<Field> Field::find_member(std::string_view key) const {
  const toml::node* member = get_table().get(key);
  if (member == nullptr) return std::nullopt;
  return Field(*member, file_name_, path_.empty() ? std::string(key) : fmt::format("{}.{}", path_, key));
}

Field Field::get_member(std::string_view key) const {
  std::optional<Field> member = find_member(key);
  if (!member) throw_error(fmt::format("lacks the required field {}", key));
  return *std::move(member);
}

std::pair<Field, bool> Field::get_either_member(std::string_view first_key, std::string_view second_key) const {
  const bool has_second = get_table().contains(second_key);
  if (get_table().contains(first_key) == has_second) {
    throw_error(fmt::format("must have exactly one of {} and {}", first_key, second_key));
  }
  return {get_member(has_second ? second_key : first_key), has_second};
}

void Field::check_member_keys(std::initializer_list<std::string_view> known_keys) const {
  for (const auto& [key, member] : get_table()) {
    if (std::ranges::count(known_keys, key.str()) != 0) continue;
    Field(member, file_name_, fmt::format("{:?}", key.str()))
        .throw_error(fmt::format("is not a field of {}; the fields are {}", path_.empty() ? "the workload" : path_,
                                 fmt::join(known_keys, ", ")));
  }
}

}  // namespace coblob::bench
