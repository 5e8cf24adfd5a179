#include "errors.h"

namespace coblob::python {

void set_error(const Outcome& failure, nb::handle key) {
  static nb::handle error_types;  // Guarded by the GIL and never released.
  if (!error_types) error_types = nb::getattr(nb::module_::import_("coblob.errors"), "ERROR_TYPES").release();
  const nb::object error = error_types[get_status_name(failure.get_status())](
      nb::steal(PyUnicode_DecodeFSDefault(failure.get_message())), key, failure.get_version());
  PyErr_SetObject(error.type().ptr(), error.ptr());
}

void throw_error(const Outcome& failure, nb::handle key) {
  set_error(failure, key);
  throw nb::python_error();
}

void throw_invalid_argument(const nb::str& message) { throw_error(Outcome(Status::kInvalidArgument, message.c_str())); }

}  // namespace coblob::python
