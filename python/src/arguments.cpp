#include "arguments.h"

#include <nanobind/stl/pair.h>
#include <nanobind/stl/vector.h>

#include <cstring>

#include "base/types.h"

namespace coblob::python {
namespace {

std::string_view get_contents(PyObject* bytes) {
  return {PyBytes_AS_STRING(bytes), static_cast<size_t>(PyBytes_GET_SIZE(bytes))};
}

// In a PEP 3118 format string, "O" is a pointer to a Python object and field names are enclosed in colons.
bool has_object_pointers(std::string_view format) {
  bool is_in_field_name = false;
  for (const char character : format) {
    if (character == ':') is_in_field_name = !is_in_field_name;
    if (character == 'O' && !is_in_field_name) return true;
  }
  return false;
}

// In a PEP 3118 format string, "T" starts a structure and "x" is a padding byte. Null is an unknown format.
bool may_have_padding(const char* format) { return format == nullptr || std::strpbrk(format, "Tx") != nullptr; }

using ByteRanges = std::vector<std::pair<size_t, size_t>>;

// Returns the start and end offsets of the padding in an element of a structured NumPy array or of its memoryview.
ByteRanges find_padding(const Py_buffer& buffer) {
  if (!may_have_padding(buffer.format) || buffer.obj == nullptr) return {};
  nb::object exporter = nb::borrow(buffer.obj);
  while (PyMemoryView_Check(exporter.ptr())) exporter = exporter.attr("obj");
  const nb::object dtype = nb::getattr(exporter, "dtype", nb::none());
  if (nb::getattr(dtype, "fields", nb::none()).is_none()) return {};
  if (nb::cast<Py_ssize_t>(dtype.attr("itemsize")) != buffer.itemsize) return {};
  return nb::cast<ByteRanges>(nb::module_::import_("coblob._padding").attr("find_padding")(dtype));
}

// Its buffer is that of the unmasked elements.
bool is_masked_array(nb::handle object) {
  if (!PyType_HasFeature(Py_TYPE(object.ptr()), Py_TPFLAGS_HEAPTYPE)) return false;
  const nb::object module = nb::borrow<nb::dict>(PyImport_GetModuleDict()).get("numpy.ma", nb::none());
  if (module.is_none()) return false;
  const nb::object type = nb::getattr(module, "MaskedArray", nb::none());  // Absent while a thread imports the module.
  return !type.is_none() && nb::isinstance(object, type);
}

// NumPy has no buffer format for dtypes such as bfloat16 and datetime64. Call it after the failure of an export.
void export_without_format(nb::handle object, Py_buffer& buffer) {
  nb::python_error error;
  const nb::object dtype = nb::getattr(object, "dtype", nb::none());
  const nb::object has_pointers = nb::getattr(dtype, "hasobject", nb::none());
  if (has_pointers.is(nb::bool_(true))) nb::raise_type_error("dtype %s holds pointers", nb::str(dtype).c_str());
  if (!has_pointers.is_none() && PyObject_GetBuffer(object.ptr(), &buffer, PyBUF_STRIDED_RO) == 0) return;
  PyErr_Clear();
  error.restore();
  throw nb::python_error();
}

}  // namespace

std::optional<SecondCount> parse_seconds(nb::handle object) noexcept try {
  nb::object number = nb::borrow(object);
  if (!PyFloat_Check(object.ptr()) && !PyLong_Check(object.ptr())) {
    // float() of a numpy.timedelta64 or datetime64 discards its unit.
    const nb::object kind = nb::getattr(nb::getattr(object, "dtype", nb::none()), "kind", nb::none());
    if (kind.equal(nb::str("m")) || kind.equal(nb::str("M"))) return std::nullopt;
    if (nb::hasattr(object, "total_seconds")) number = object.attr("total_seconds")();
  }
  double count = 0;
  return nb::try_cast(number, count) ? std::optional(SecondCount{count}) : std::nullopt;
} catch (const std::exception&) {
  return std::nullopt;
}

Timeout convert_duration(const Seconds& seconds, const char* parameter_name) {
  using std::chrono::nanoseconds;
  if (!seconds) return std::nullopt;
  const std::chrono::duration<double> duration(seconds->count);
  if (!(duration.count() >= 0)) {
    throw_invalid_argument(nb::str("{} must be at least 0 seconds, not {}").format(parameter_name, duration.count()));
  }
  return duration >= nanoseconds::max() ? nanoseconds::max() : std::chrono::ceil<nanoseconds>(duration);
}

Key::Key(nb::handle object) {
  if (PyBytes_Check(object.ptr())) {
    bytes_ = get_contents(object.ptr());
    return;
  }
  if (!PyUnicode_Check(object.ptr())) {
    PyErr_Format(PyExc_TypeError, "key must be str or bytes, not %s", Py_TYPE(object.ptr())->tp_name);
    throw nb::python_error();
  }
  Py_ssize_t size = 0;
  if (const char* data = PyUnicode_AsUTF8AndSize(object.ptr(), &size)) {
    bytes_ = {data, static_cast<size_t>(size)};
    return;
  }
  PyErr_Clear();
  encoded_ = steal_or_throw(PyUnicode_AsEncodedString(object.ptr(), "utf-8", "surrogateescape"));
  bytes_ = get_contents(encoded_.ptr());
}

nb::object decode_key(std::string_view bytes, bool is_text) {
  if (!is_text) return nb::bytes(bytes.data(), bytes.size());
  return steal_or_throw(PyUnicode_DecodeUTF8(bytes.data(), std::ssize(bytes), "surrogateescape"));
}

KeyList::KeyList(nb::handle iterable) {
  if (PyUnicode_Check(iterable.ptr()) || PyBytes_Check(iterable.ptr())) {
    nb::raise_type_error("keys must be an iterable of keys, not a single %s", Py_TYPE(iterable.ptr())->tp_name);
  }
  objects_ = nb::tuple(iterable);
  keys_.reserve(objects_.size());
  bytes_.reserve(objects_.size());
  for (const nb::handle object : objects_) bytes_.push_back(keys_.emplace_back(object).get_bytes());
}

BufferExport::BufferExport(nb::handle object, Role role) {
  if (role == Role::kSource && is_masked_array(object)) {
    nb::raise_type_error("value is a MaskedArray, whose mask cannot be stored; pass its filled()");
  }
  if (PyObject_GetBuffer(object.ptr(), &buffer_, PyBUF_FULL_RO) < 0) export_without_format(object, buffer_);
  if (buffer_.format != nullptr && has_object_pointers(buffer_.format)) {
    nb::raise_type_error("a buffer with format '%s' holds pointers to Python objects", buffer_.format);
  }
  bytes_ = {static_cast<std::byte*>(buffer_.buf), static_cast<size_t>(buffer_.len)};
  const bool is_contiguous = PyBuffer_IsContiguous(&buffer_, 'C') != 0;
  if (role == Role::kDestination && (buffer_.readonly != 0 || !is_contiguous)) {
    nb::raise_type_error("destination must be a writable C-contiguous buffer");
  }
  const ByteRanges padding = role == Role::kSource ? find_padding(buffer_) : ByteRanges();
  if (is_contiguous && padding.empty()) return;
  if (bytes_.size() > kMaxValueSize) {
    throw_invalid_argument(nb::str("value size {} exceeds the limit of {} bytes").format(bytes_.size(), kMaxValueSize));
  }
  // NumPy's strided copy is much faster than CPython's generic one, but leaves the padding of elements uninitialized.
  if (!may_have_padding(buffer_.format) && nb::hasattr(object, "tobytes")) {
    contiguous_copy_ = steal_or_throw(PyBytes_FromObject(object.attr("tobytes")().ptr()));
  } else {
    contiguous_copy_ = steal_or_throw(PyBytes_FromStringAndSize(nullptr, buffer_.len));
    if (PyBuffer_ToContiguous(PyBytes_AS_STRING(contiguous_copy_.ptr()), &buffer_, buffer_.len, 'C') < 0) {
      throw nb::python_error();
    }
  }
  bytes_ = std::as_writable_bytes(std::span(PyBytes_AS_STRING(contiguous_copy_.ptr()), nb::len(contiguous_copy_)));
  for (size_t offset = 0; !padding.empty() && offset < bytes_.size(); offset += buffer_.itemsize) {
    for (const auto& [start, end] : padding) std::memset(&bytes_[offset + start], 0, end - start);
  }
}

}  // namespace coblob::python
