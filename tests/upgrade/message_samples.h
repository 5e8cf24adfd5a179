// Describes the layout of any type that base/codec.h can encode, and builds a sample of it.
#pragma once

#include <absl/strings/str_replace.h>

#include <map>

#include "base/codec.h"
#include "protocol/common/node_set.h"
#include "protocol/format/log_entry.h"
#include "simulator/object_format.h"

namespace coblob::upgrade {

// By a name such as "type Heartbeat", "enum Status" or "bytes Message.Heartbeat 0".
using SampleLines = std::map<std::string, std::string>;

template <typename T>
std::string get_type_name() {
  return simulator::internal::get_last_identifier(boost::core::demangle(typeid(T).name()));
}

template <typename T>
inline constexpr EncodingVersion kFieldVersion = kDefaultEncodingVersion;
template <EncodingVersion kFirstVersion, typename T>
inline constexpr EncodingVersion kFieldVersion<Since<kFirstVersion, T>> = kFirstVersion;

// Adds a line for each struct and enum that a type contains at one version.
class LayoutWriter {
 public:
  LayoutWriter(EncodingVersion version, SampleLines& lines) : version_(version), lines_(lines) {}

  // Returns the name under which T appears in the lines.
  template <typename T>
  std::string add_type() {
    if constexpr (std::is_same_v<T, bool>) {
      return "bool";
    } else if constexpr (std::is_integral_v<T> || Identifier<T>) {
      return fmt::format("{}{}", std::is_signed_v<T> ? "i" : "u", 8 * sizeof(T));
    } else if constexpr (std::is_enum_v<T>) {
      return add_enum<T>();
    } else {
      return add_class(static_cast<T*>(nullptr));
    }
  }

 private:
  template <typename T>
  std::string add_enum() {
    std::vector<std::string> names;
    for (int index = 0; index <= static_cast<int>(get_last_enumerator(T{})); ++index)
      names.push_back(simulator::format_object(static_cast<T>(index)));
    lines_["enum " + get_type_name<T>()] = fmt::format("{}", fmt::join(names, " "));
    return get_type_name<T>();
  }

  static std::string add_class(std::string* /*tag*/) { return "string"; }
  static std::string add_class(Value* /*tag*/) { return "value"; }
  static std::string add_class(Duration* /*tag*/) { return "nanoseconds"; }
  template <typename T>
  std::string add_class(std::vector<T>* /*tag*/) {
    return "[" + add_type<T>() + "]";
  }
  template <typename T>
  std::string add_class(std::optional<T>* /*tag*/) {
    return add_type<T>() + "?";
  }
  template <EncodingVersion kFirstVersion, typename T>
  std::string add_class(Since<kFirstVersion, T>* /*tag*/) {
    return add_type<T>();
  }
  // Its alternatives have samples of their own.
  template <typename... Alternatives>
  static std::string add_class(std::variant<Alternatives...>* /*tag*/) {
    return "variant";
  }
  template <typename T>
  std::string add_class(T* /*tag*/) {
    if constexpr (std::is_aggregate_v<T>) {
      return add_fields<T>(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
    } else {
      return get_type_name<T>();
    }
  }

  template <typename T, size_t... kIndexes>
  std::string add_fields(std::index_sequence<kIndexes...> /*indexes*/) {
    std::string text;
    (append_field<boost::pfr::tuple_element_t<kIndexes, T>>(simulator::internal::get_field_name<T, kIndexes>(), text),
     ...);
    // Two namespaces can have the same name.
    std::string name = boost::core::demangle(typeid(T).name());
    for (const char* prefix : {"coblob::", "protocol::"}) name = absl::StrReplaceAll(name, {{prefix, ""}});
    lines_["type " + name] = "{" + text + "}";
    return name;
  }

  template <typename Field>
  void append_field(const std::string& name, std::string& text) {
    if (kFieldVersion<Field> <= version_) text += (text.empty() ? "" : " ") + name + ":" + add_type<Field>();
  }

  EncodingVersion version_;
  SampleLines& lines_;
};

// Gives each field another value. A full sample has each optional part, and the other one lacks those that it can.
class SampleBuilder {
 public:
  explicit SampleBuilder(bool is_full) : is_full_(is_full) {}

  template <typename T>
  void fill_object(T& object) {
    if constexpr (std::is_same_v<T, bool>) {
      object = is_full_;
    } else if constexpr (std::is_integral_v<T> || Identifier<T>) {
      object = static_cast<T>(++number_);
    } else if constexpr (std::is_enum_v<T>) {
      object = is_full_ ? get_last_enumerator(T{}) : T{};
    } else {
      static_assert(std::is_aggregate_v<T>, "a class with an encode method needs an overload of fill_object");
      boost::pfr::for_each_field(object, [this](auto& field) { this->fill_object(field); });
    }
  }
  void fill_object(std::string& text) { text = std::to_string(++number_); }
  void fill_object(Duration& duration) { duration = Duration(++number_); }
  void fill_object(protocol::NodeSet& nodes) {
    if (is_full_) nodes = protocol::NodeSet({NodeId{++number_}, NodeId{1000}});
  }
  void fill_object(Value& value) {
    if (!is_full_) return;
    MutableValue buffer = HeapAllocator().allocate_value(1);
    *buffer->data() = static_cast<std::byte>(++number_);
    value = std::move(buffer);
  }
  // It is either large or inline.
  void fill_object(protocol::Payload& payload) {
    SampleBuilder(/*is_full=*/!is_full_).fill_object(payload.value);
    if (is_full_) payload = {nullptr, {NodeId{++number_}, 1}, 1 << 20};
  }
  template <typename T>
  void fill_object(std::vector<T>& elements) {
    if (is_full_) fill_object(elements.emplace_back());
  }
  template <typename T>
  void fill_object(std::optional<T>& optional) {
    if (is_full_) fill_object(optional.emplace());
  }
  template <typename... Alternatives>
  void fill_object(std::variant<Alternatives...>& variant) {
    std::visit([this](auto& alternative) { this->fill_object(alternative); }, variant);
  }

 private:
  bool is_full_;
  uint32_t number_ = 0;
};

}  // namespace coblob::upgrade
