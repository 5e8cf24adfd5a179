// Conversion of failed outcomes to the exceptions of coblob.errors.
#pragma once

#include <nanobind/nanobind.h>

#include <string>

#include "coblob/result.h"

namespace coblob::python {

namespace nb = nanobind;

// Call it once, before any other function of this file.
void initialize_errors();

// Sets the Python error indicator without the cost of a C++ exception. key is the argument of the call, or None.
void set_error(const Outcome& failure, nb::handle key);

[[noreturn]] void throw_error(const Outcome& failure, nb::handle key = nb::none());
[[noreturn]] void throw_invalid_argument(const nb::str& message);

// Takes the new reference that a CPython function returned, or throws its error.
inline nb::object steal_or_throw(PyObject* object) {
  if (object == nullptr) throw nb::python_error();
  return nb::steal(object);
}

inline void check_outcome(const Outcome& outcome, nb::handle key = nb::none()) {
  if (!outcome) throw_error(outcome, key);
}

}  // namespace coblob::python
