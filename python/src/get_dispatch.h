// A method get whose form get(key) bypasses nanobind's argument dispatch (journal/python-bindings.md).
#pragma once

#include "errors.h"

namespace coblob::python {

// kReadView returns a new reference, or null with the error indicator set.
template <typename Self, PyObject* (*kReadView)(const Self&, nb::handle)>
class GetDispatch {
 public:
  // general_method takes all other forms of the call.
  static void bind_get(nb::class_<Self>& self_class, nb::object general_method, const char* docstring) {
    general_method_ = general_method.release().ptr();
    static PyMethodDef definition = {"get", reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(dispatch_get)),
                                     METH_FASTCALL | METH_KEYWORDS, docstring};
    self_class.attr("get") =
        steal_or_throw(PyDescr_NewMethod(reinterpret_cast<PyTypeObject*>(self_class.ptr()), &definition));
  }

 private:
  static PyObject* dispatch_get(PyObject* self, PyObject* const* arguments, Py_ssize_t argument_count,
                                PyObject* keyword_names) {
    if (argument_count != 1 || keyword_names != nullptr || !nb::inst_ready(self)) {
      const nb::object method = nb::steal(PyMethod_New(general_method_, self));
      return method ? PyObject_Vectorcall(method.ptr(), arguments, argument_count, keyword_names) : nullptr;
    }
    try {
      return kReadView(*nb::inst_ptr<Self>(self), arguments[0]);
    } catch (nb::python_error& error) {
      error.restore();
      return nullptr;
    } catch (const std::bad_alloc&) {
      return PyErr_NoMemory();
    } catch (const std::exception& error) {
      return PyErr_Format(PyExc_RuntimeError, "%s", error.what());
    }
  }

  static inline PyObject* general_method_ = nullptr;
};

}  // namespace coblob::python
