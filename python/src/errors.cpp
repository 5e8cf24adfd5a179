#include "errors.h"

#include <array>
#include <atomic>

namespace coblob::python {

namespace {

// These objects are never released.
std::array<std::atomic<PyObject*>, UINT8_MAX + 1> error_types;
nb::handle key_name;
nb::handle version_name;

nb::handle get_error_type(Status status) {
  std::atomic<PyObject*>& type = error_types[static_cast<uint8_t>(status)];
  if (type == nullptr) {
    type =
        nb::object(nb::module_::import_("coblob.errors").attr("ERROR_TYPES")[get_status_name(status)]).release().ptr();
  }
  return type.load();
}

}  // namespace

void initialize_errors() {
  key_name = steal_or_throw(PyUnicode_InternFromString("key")).release();
  version_name = steal_or_throw(PyUnicode_InternFromString("version")).release();
}

void set_error(const Outcome& failure, nb::handle key) {
  const nb::handle type = get_error_type(failure.get_status());
  const char* message = failure.get_status() == Status::kNotFound ? "the key is absent" : failure.get_message();
  const nb::object error = type(steal_or_throw(PyUnicode_DecodeFSDefault(message)));
  error.attr(key_name) = key;
  error.attr(version_name) = failure.get_version();
  PyErr_SetObject(type.ptr(), error.ptr());
}

void throw_error(const Outcome& failure, nb::handle key) {
  set_error(failure, key);
  throw nb::python_error();
}

void throw_invalid_argument(const nb::str& message) { throw_error(Outcome(Status::kInvalidArgument, message.c_str())); }

}  // namespace coblob::python
