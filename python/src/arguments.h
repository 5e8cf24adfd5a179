// Conversion of Python arguments to those of coblob::Client. Construction and destruction require the GIL.
#pragma once

#include <nanobind/stl/optional.h>

#include "coblob/client.h"
#include "errors.h"

namespace coblob::python {

struct SecondCount {
  double count = 0;
};

// A number of seconds, a datetime.timedelta or None.
using Seconds = std::optional<SecondCount>;

// Returns nullopt if object is neither a number nor a datetime.timedelta.
std::optional<SecondCount> parse_seconds(nb::handle object) noexcept;
Timeout convert_duration(const Seconds& seconds, const char* parameter_name = "timeout");

// The bytes of a key. A str is encoded as UTF-8 with the surrogateescape error handler.
class Key {
 public:
  explicit Key(nb::handle object);  // object must outlive this Key.

  std::string_view get_bytes() const { return bytes_; }

 private:
  std::string_view bytes_;
  nb::object encoded_;
};

// The inverse of Key. The result is a str if is_text is set, and bytes otherwise.
nb::object decode_key(std::string_view bytes, bool is_text);

class KeyList {
 public:
  explicit KeyList(nb::handle iterable);

  std::span<const std::string_view> get_keys() const { return bytes_; }
  nb::object get_object(size_t index) const { return objects_[index]; }

 private:
  nb::tuple objects_;
  std::vector<Key> keys_;
  std::vector<std::string_view> bytes_;
};

// The memory of an object that implements the buffer protocol.
class BufferExport {
 public:
  // A source that is not C-contiguous is copied in C order, and a structured array is copied to clear its padding.
  // A destination must be C-contiguous and writable.
  enum class Role : uint8_t { kSource, kDestination };

  BufferExport(nb::handle object, Role role);

  std::span<std::byte> get_bytes() const { return bytes_; }

 private:
  struct OwnedBuffer : Py_buffer {
    OwnedBuffer() : Py_buffer{} {}
    OwnedBuffer(const OwnedBuffer&) = delete;
    OwnedBuffer& operator=(const OwnedBuffer&) = delete;
    ~OwnedBuffer() { PyBuffer_Release(this); }
  };

  OwnedBuffer buffer_;
  nb::object contiguous_copy_;
  std::span<std::byte> bytes_;
};

}  // namespace coblob::python

template <>
struct nanobind::detail::type_caster<coblob::python::SecondCount> {
  NB_TYPE_CASTER(coblob::python::SecondCount, const_name("float | datetime.timedelta"))

  bool from_python(handle object, uint32_t /*flags*/, cleanup_list* /*cleanup*/) noexcept {
    const auto seconds = coblob::python::parse_seconds(object);
    if (seconds) value = *seconds;
    return seconds.has_value();
  }

  static handle from_cpp(coblob::python::SecondCount seconds, rv_policy /*policy*/,
                         cleanup_list* /*cleanup*/) noexcept {
    return PyFloat_FromDouble(seconds.count);
  }
};
