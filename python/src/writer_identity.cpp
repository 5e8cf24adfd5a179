#include "writer_identity.h"

#include "errors.h"

namespace coblob::python {
namespace {

// The address of the writer's context. A task copies the variables of its creator to a context with another address.
using ContextAddress = std::shared_ptr<const PyObject*>;

// Its value is a capsule of a ContextAddress.
PyObject* get_writer_variable() {
  static PyObject* const variable = steal_or_throw(PyContextVar_New("coblob_writer", nullptr)).release().ptr();
  return variable;
}

}  // namespace

Caller get_caller() {
  PyObject* value = nullptr;
  if (PyContextVar_Get(get_writer_variable(), nullptr, &value) < 0) throw nb::python_error();
  if (value == nullptr) return {};
  const auto capsule = nb::steal<nb::capsule>(value);
  const ContextAddress& address = *static_cast<ContextAddress*>(capsule.data());
  return {address, *address != PyThreadState_Get()->context};
}

WriterId register_writer() {
  if (const Caller caller = get_caller(); !caller.writer.expired() && !caller.is_inherited) return caller.writer;
  const auto address = std::make_shared<const PyObject*>();
  const nb::capsule capsule(new ContextAddress(address),
                            [](void* data) noexcept { delete static_cast<ContextAddress*>(data); });
  steal_or_throw(PyContextVar_Set(get_writer_variable(), capsule.ptr()));
  *address = PyThreadState_Get()->context;  // A thread has no context until it sets a variable.
  return address;
}

}  // namespace coblob::python
