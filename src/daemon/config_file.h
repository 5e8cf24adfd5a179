#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/types.h"

namespace coblob::daemon {

// Typed access to a TOML file whose keys have the form "SECTION.NAME" or "SECTION[INDEX].NAME".
//
// Each read method leaves value unchanged if the key is absent. Every failure throws std::runtime_error with the
// file, the line, the key and its value.
class ConfigFile {
 public:
  static constexpr uint64_t kMaxSize = uint64_t{1} << 48;

  explicit ConfigFile(const std::filesystem::path& path);
  ConfigFile(std::filesystem::path path, const std::string& text);

  bool has_key(const std::string& key) const { return document_.at_path(key).node() != nullptr; }
  // Returns the number of [[section]] tables.
  size_t count_tables(const std::string& section);

  void read_boolean(const std::string& key, bool& value);
  void read_string(const std::string& key, std::string& value);
  void read_strings(const std::string& key, std::vector<std::string>& values, bool may_be_empty = false);
  // Makes a relative path absolute, starting at the directory of the file.
  void read_path(const std::string& key, std::string& value);
  void read_duration(const std::string& key, Duration& value, Duration min_value);

  template <typename Integer>
  void read_integer(const std::string& key, Integer& value, int64_t min_value, int64_t max_value) {
    value = static_cast<Integer>(find_integer(key, min_value, max_value).value_or(value));
  }

  template <typename Integer>
  void read_size(const std::string& key, Integer& value, uint64_t min_value, uint64_t max_value = kMaxSize) {
    value = static_cast<Integer>(find_size(key, min_value, max_value).value_or(value));
  }

  template <typename Enum>
  void read_choice(const std::string& key, Enum& value, const std::map<std::string, Enum>& choices) {
    std::set<std::string> names;
    for (const auto& choice : choices) names.insert(choice.first);
    if (const std::optional<std::string> name = find_choice(key, names)) value = choices.at(*name);
  }

  // Fails if the file has a key that no read method has asked for.
  void reject_unknown_keys() const;
  [[noreturn]] void reject_value(const std::string& key, std::string_view reason) const;
  // The same, but if key is absent, the error has the line and value of cause_key, which conflicts with its default.
  [[noreturn]] void reject_conflict(const std::string& key, const std::string& cause_key,
                                    std::string_view reason) const;
  void reject_removed_key(const std::string& key, const std::string& reason) const {
    if (has_key(key)) reject_value(key, "this setting was removed: " + reason);
  }

 private:
  const toml::node* find_node(const std::string& key);
  std::optional<int64_t> find_integer(const std::string& key, int64_t min_value, int64_t max_value);
  std::optional<uint64_t> find_size(const std::string& key, uint64_t min_value, uint64_t max_value);
  std::optional<std::string> find_choice(const std::string& key, const std::set<std::string>& names);
  void reject_unknown_names(std::string_view section, const toml::table& table) const;
  [[noreturn]] void reject_node(std::string_view key, const toml::node& node, std::string_view reason) const;

  std::filesystem::path path_;
  toml::table document_;
  std::map<std::string, std::set<std::string>> known_names_by_section_;
  std::set<std::string> array_sections_;
};

}  // namespace coblob::daemon
