#include "bench/workload_override.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace coblob::bench {
namespace {

size_t find_element_index(toml::array& array, const std::string& selector) {
  for (size_t index = 0; index < array.size(); ++index) {
    if (toml::node_view(array[index])["name"] == selector || std::to_string(index) == selector) return index;
  }
  throw std::runtime_error(fmt::format("no element has the name or index {:?}", selector));
}

toml::table& require_table(toml::node& parent, const std::string& key) {
  if (!parent.is_table()) throw std::runtime_error(fmt::format("the parent of {:?} is not a table", key));
  return *parent.as_table();
}

toml::node& get_or_create_child(toml::node& parent, const std::string& selector) {
  if (toml::array* array = parent.as_array()) return (*array)[find_element_index(*array, selector)];
  return require_table(parent, selector).emplace<toml::table>(selector).first->second;
}

// Returns a table with the single key "value".
toml::table parse_value(const std::string& text) {
  try {
    return toml::parse("value = " + text);
  } catch (const toml::parse_error&) {
    return toml::table{{"value", text}};
  }
}

// A total and its per-node form exclude each other, so setting one removes the other.
void erase_alternative_key(toml::table& table, const std::string& key) {
  for (const std::string total_key : {"blob_count", "writes_per_second"}) {
    const std::string per_node_key = total_key + "_per_node";
    if (key == total_key) table.erase(per_node_key);
    if (key == per_node_key) table.erase(total_key);
  }
}

void assign_child(toml::node& parent, const std::string& selector, const std::string& value_text) {
  const toml::table holder = parse_value(value_text);
  if (toml::array* array = parent.as_array()) {
    const auto position = array->erase(array->cbegin() + find_element_index(*array, selector));
    if (!value_text.empty()) array->insert(position, holder["value"]);
    return;
  }
  toml::table& table = require_table(parent, selector);
  if (value_text.empty()) {
    if (table.erase(selector) == 0) throw std::runtime_error(fmt::format("there is no field {:?} to remove", selector));
    return;
  }
  erase_alternative_key(table, selector);
  table.insert_or_assign(selector, holder["value"]);
}

}  // namespace

void apply_override(toml::table& document, const std::string& assignment) try {
  const size_t separator = assignment.find('=');
  const std::vector<std::string> selectors =
      absl::StrSplit(assignment.substr(0, separator), absl::ByAnyChar(".[]"), absl::SkipEmpty());
  if (separator == std::string::npos || selectors.empty()) throw std::runtime_error("expected PATH=VALUE");
  toml::node* parent = &document;
  for (size_t depth = 0; depth + 1 < selectors.size(); ++depth) {
    // The report lists the [[group]] tables under "groups", so a path may use either name.
    parent = &get_or_create_child(*parent, depth == 0 && selectors[0] == "groups" ? "group" : selectors[depth]);
  }
  assign_child(*parent, selectors.back(), assignment.substr(separator + 1));
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format("--set {:?}: {}", assignment, error.what()));
}

}  // namespace coblob::bench
