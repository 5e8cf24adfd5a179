#include "daemon/config_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "platform/size_text.h"
#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

constexpr size_t kMaxFileSize = 64 << 10;
constexpr absl::Duration kMaxDuration = absl::Hours(24);

std::string read_text_file(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  std::string text(kMaxFileSize + 1, '\0');
  stream.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (stream)
    throw std::runtime_error(fmt::format("{}: a config file has at most {} bytes", path.string(), kMaxFileSize));
  if (!stream.eof()) throw_errno("cannot read the config file " + path.string());
  text.resize(stream.gcount());
  return text;
}

std::optional<uint64_t> parse_size(const toml::node& node) {
  if (node.is_integer()) return node.value<uint64_t>();
  return parse_size_text(node.value_or(""));
}

}  // namespace

ConfigFile::ConfigFile(const std::filesystem::path& path) : ConfigFile(path, read_text_file(path)) {}

ConfigFile::ConfigFile(std::filesystem::path path, const std::string& text) : path_(std::move(path)) {
  if (text.find('\0') != std::string::npos) {
    throw std::runtime_error(path_.string() + ": the file has NUL bytes; save it as UTF-8, not as UTF-16");
  }
  try {
    document_ = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("{}:{}: invalid TOML: {}", path_.string(), error.source().begin.line, error.description()));
  }
}

size_t ConfigFile::count_tables(const std::string& section) {
  array_sections_.insert(section);
  if (!has_key(section)) return 0;
  if (!document_[section].is_array_of_tables())
    reject_value(section, fmt::format("expected [[{}]], with two brackets", section));
  return document_[section].as_array()->size();
}

void ConfigFile::read_boolean(const std::string& key, bool& value) {
  const toml::node* node = find_node(key);
  if (!node) return;
  if (!node->is_boolean()) reject_value(key, "expected true or false");
  value = node->as_boolean()->get();
}

void ConfigFile::read_string(const std::string& key, std::string& value) {
  const toml::node* node = find_node(key);
  if (!node) return;
  if (!node->is_string()) reject_value(key, "expected a quoted string");
  value = node->as_string()->get();
  if (std::ranges::any_of(value, absl::ascii_iscntrl)) reject_value(key, "expected no control characters");
}

void ConfigFile::read_strings(const std::string& key, std::vector<std::string>& values, bool may_be_empty) {
  const toml::node* node = find_node(key);
  if (!node) return;
  if (!node->is_array() ||
      !(node->as_array()->empty() ? may_be_empty : node->is_homogeneous(toml::node_type::string))) {
    reject_value(key, may_be_empty ? "expected an array of strings" : "expected a non-empty array of strings");
  }
  values.clear();
  for (const toml::node& element : *node->as_array()) values.push_back(element.as_string()->get());
}

void ConfigFile::read_path(const std::string& key, std::string& value) {
  if (!find_node(key)) return;
  read_string(key, value);
  if (value.empty()) reject_value(key, "expected a path");
  value = std::filesystem::absolute(path_).parent_path() / value;
}

void ConfigFile::read_duration(const std::string& key, Duration& value, Duration min_value) {
  const toml::node* node = find_node(key);
  if (!node) return;
  absl::Duration duration;
  if (!absl::ParseDuration(node->value_or(""), &duration)) {
    reject_value(key, R"(expected a duration with a unit, such as "350ms" or "10s")");
  }
  if (duration < absl::FromChrono(min_value) || duration > kMaxDuration) {
    reject_value(key,
                 fmt::format("expected a duration from {} to {}", absl::FormatDuration(absl::FromChrono(min_value)),
                             absl::FormatDuration(kMaxDuration)));
  }
  value = absl::ToChronoNanoseconds(duration);
}

void ConfigFile::reject_unknown_keys() const {
  std::vector<std::string> section_names;
  for (const auto& section : known_names_by_section_) {
    if (!array_sections_.contains(section.first)) section_names.push_back(section.first);
  }
  for (const auto& [section_name, section] : document_) {
    if (array_sections_.contains(std::string(section_name))) {
      for (const toml::node& table : *section.as_array()) reject_unknown_names(section_name, *table.as_table());
    } else if (section.is_table() && known_names_by_section_.contains(std::string(section_name))) {
      reject_unknown_names(section_name, *section.as_table());
    } else {
      reject_node(section_name, section,
                  fmt::format("expected one of the sections [{}] or [[{}]]", fmt::join(section_names, "], ["),
                              fmt::join(array_sections_, "]], [[")));
    }
  }
}

void ConfigFile::reject_unknown_names(std::string_view section, const toml::table& table) const {
  const std::set<std::string>& known_names = known_names_by_section_.at(std::string(section));
  for (const auto& [name, node] : table) {
    if (known_names.contains(std::string(name))) continue;
    reject_node(fmt::format("{}.{}", section, name.str()), node,
                fmt::format("unknown key; [{}] has {}", section, fmt::join(known_names, ", ")));
  }
}

void ConfigFile::reject_value(const std::string& key, std::string_view reason) const {
  if (const toml::node* node = document_.at_path(key).node()) reject_node(key, *node, reason);
  throw std::runtime_error(fmt::format("{}: {} is not set: {}", path_.string(), key, reason));
}

void ConfigFile::reject_conflict(const std::string& key, const std::string& cause_key, std::string_view reason) const {
  if (has_key(key)) reject_value(key, reason);
  reject_value(cause_key, fmt::format("{} is not set: {}", key, reason));
}

const toml::node* ConfigFile::find_node(const std::string& key) {
  const size_t dot_index = key.find('.');
  known_names_by_section_[key.substr(0, key.find_first_of(".["))].insert(key.substr(dot_index + 1));
  return document_.at_path(key).node();
}

std::optional<int64_t> ConfigFile::find_integer(const std::string& key, int64_t min_value, int64_t max_value) {
  const toml::node* node = find_node(key);
  if (!node) return std::nullopt;
  const std::optional<int64_t> value = node->value_exact<int64_t>();
  if (!value || *value < min_value || *value > max_value) {
    reject_value(key, fmt::format("expected an integer from {} to {}", min_value, max_value));
  }
  return value;
}

std::optional<uint64_t> ConfigFile::find_size(const std::string& key, uint64_t min_value, uint64_t max_value) {
  const toml::node* node = find_node(key);
  if (!node) return std::nullopt;
  const std::optional<uint64_t> size = parse_size(*node);
  if (!size) reject_value(key, R"(expected a byte count, or an integer with a unit such as "256MiB")");
  if (*size < min_value || *size > max_value) {
    reject_value(key, fmt::format("expected a size from {} to {} bytes", min_value, max_value));
  }
  return size;
}

std::optional<std::string> ConfigFile::find_choice(const std::string& key, const std::set<std::string>& names) {
  const toml::node* node = find_node(key);
  if (!node) return std::nullopt;
  std::string name = node->value_or("");
  if (!names.contains(name)) reject_value(key, fmt::format(R"(expected one of "{}")", fmt::join(names, R"(", ")")));
  return name;
}

void ConfigFile::reject_node(std::string_view key, const toml::node& node, std::string_view reason) const {
  std::ostringstream value;
  value << toml::toml_formatter(node, toml::format_flags::none);
  throw std::runtime_error(fmt::format("{}:{}: {} = {}: {}", path_.string(), node.source().begin.line,
                                       absl::CHexEscape(std::string(key)), node.is_table() ? "{...}" : value.str(),
                                       reason));
}

}  // namespace coblob::daemon
