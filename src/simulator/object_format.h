// Prints any aggregate that base/codec.h can encode as "Type{field=value ...}".
#pragma once

#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <boost/pfr/core.hpp>
#include <variant>

#include "base/encoding_version.h"
#include "base/value.h"
#include "coblob/status.h"
#include "simulator/context.h"

namespace coblob::simulator {

template <typename T>
std::string format_object(const T& object);

namespace internal {

// The compiler spells template arguments in this signature, which gives the names of fields and enumerators.
template <auto kArgument>
std::string_view get_signature() {
  return __PRETTY_FUNCTION__;
}

inline std::string get_last_identifier(std::string_view text) {
  text = text.substr(0, text.find(';'));
  text = text.substr(0, text.find_last_not_of("])} ") + 1);
  return std::string(text.substr(text.find_last_of(":.) ") + 1));
}

template <typename Field>
struct FieldAddress {
  const Field* address;
};

template <typename T>
inline const T kSampleObject{};

template <typename T, size_t kIndex>
const std::string& get_field_name() {
  using Address = FieldAddress<boost::pfr::tuple_element_t<kIndex, T>>;
  static const std::string name =
      get_last_identifier(get_signature<Address{&boost::pfr::get<kIndex>(kSampleObject<T>)}>());
  return name;
}

template <typename T, size_t... kIndexes>
std::string format_aggregate(const T& object, std::index_sequence<kIndexes...> /*indexes*/) {
  static const std::string type_name = get_last_identifier(boost::core::demangle(typeid(T).name()));
  const std::vector<std::string> fields{get_field_name<T, kIndexes>() + "=" +
                                        format_object(boost::pfr::get<kIndexes>(object))...};
  return fmt::format("{}{{{}}}", type_name, fmt::join(fields, " "));
}

inline constexpr size_t kMaxEnumeratorCount = 32;

template <typename T, size_t... kIndexes>
std::string format_enumerator(T enumerator, std::index_sequence<kIndexes...> /*indexes*/) {
  const std::array signatures{get_signature<static_cast<T>(kIndexes)>()...};
  return get_last_identifier(signatures.at(static_cast<size_t>(enumerator)));
}

// A large number in this range is taken to be a Version.
inline bool is_plausible_version(uint64_t number) {
  return number >= make_version(kFirstEpoch, 0) && (number & (make_version(kFirstEpoch, 0) - 1)) < (1 << 20);
}

inline std::string format_special(uint64_t number) {
  return is_plausible_version(number) ? format_version(number) : fmt::to_string(number);
}
inline std::string format_special(Status status) { return get_status_name(status); }
inline std::string format_special(const std::string& text) { return fmt::format("{:?}", text); }
inline std::string format_special(Duration duration) { return fmt::format("{:.3f}ms", to_seconds(duration) * 1000); }
inline std::string format_special(const Value& value) {
  return value ? fmt::format("<{} bytes>", value->size()) : "null";
}

template <EncodingVersion kFirstVersion, typename T>
const T& get_added_value(const Since<kFirstVersion, T>& field) {
  return field.value;
}

template <typename T, typename... Types>
concept AnyOf = (std::is_same_v<T, Types> || ...);

}  // namespace internal

template <typename T>
std::string format_object(const T& object) {
  if constexpr (internal::AnyOf<T, uint64_t, Status, std::string, Duration, Value>) {
    return internal::format_special(object);
  } else if constexpr (std::is_arithmetic_v<T> || Identifier<T>) {
    return fmt::format("{}", object);
  } else if constexpr (std::is_same_v<T, std::shared_ptr<const void>>) {
    return object ? "set" : "null";
  } else if constexpr (std::is_enum_v<T>) {
    return internal::format_enumerator(object, std::make_index_sequence<internal::kMaxEnumeratorCount>());
  } else if constexpr (requires { internal::get_added_value(object); }) {
    return format_object(object.value);
  } else if constexpr (requires { object.has_value(); }) {
    return object ? format_object(*object) : "none";
  } else if constexpr (requires { object.valueless_by_exception(); }) {
    return std::visit([](const auto& alternative) { return format_object(alternative); }, object);
  } else if constexpr (requires { object.get_policies(); }) {
    return format_object(object.get_policies());
  } else if constexpr (requires { object.to_vector(); }) {
    return format_object(object.to_vector());
  } else if constexpr (requires { object.begin(); }) {
    std::vector<std::string> elements;
    std::transform(object.begin(), object.end(), std::back_inserter(elements),
                   [](const auto& element) { return format_object(element); });
    return fmt::format("[{}]", fmt::join(elements, " "));
  } else if constexpr (requires { object.to_ullong(); }) {
    return object.to_string();
  } else {
    return internal::format_aggregate(object, std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

}  // namespace coblob::simulator
