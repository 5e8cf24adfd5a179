// coblob.View. It has no release method: numpy.ndarray(buffer=view) keeps a reference but no buffer export, so only
// the reference count shows whether the bytes are in use.
#include "bindings.h"

namespace coblob::python {
namespace {

// A plain CPython type, because nanobind enters each instance in a hash table (journal/python-bindings.md).
struct ViewObject {
  PyObject header;
  View view;
};

// A static type, because the threads of a free-threaded build would contend for the reference count of a heap type.
PyTypeObject view_type = {PyVarObject_HEAD_INIT(nullptr, 0)};

View& unwrap_view(PyObject* self) { return reinterpret_cast<ViewObject*>(self)->view; }

void deallocate_view(PyObject* self) {
  std::destroy_at(&unwrap_view(self));
  PyObject_Free(self);
}

int export_buffer(PyObject* self, Py_buffer* buffer, int flags) {
  const View& view = unwrap_view(self);
  return PyBuffer_FillInfo(buffer, self, const_cast<std::byte*>(view.data()), std::ssize(view), /*readonly=*/1, flags);
}

Py_ssize_t get_length(PyObject* self) { return std::ssize(unwrap_view(self)); }

PyObject* get_version(PyObject* self, void* /*closure*/) {
  return PyLong_FromUnsignedLongLong(unwrap_view(self).version());
}

PyObject* copy_to_bytes(PyObject* self, PyObject* /*arguments*/) { return PyBytes_FromObject(self); }

PyObject* get_item(PyObject* self, PyObject* index) {
  const nb::object memory = nb::steal(PyMemoryView_FromObject(self));
  return memory ? PyObject_GetItem(memory.ptr(), index) : nullptr;
}

PyObject* compare_bytes(PyObject* self, PyObject* other, int operation) {
  Py_buffer buffer;
  if ((operation != Py_EQ && operation != Py_NE) || PyObject_GetBuffer(other, &buffer, PyBUF_SIMPLE) < 0) {
    PyErr_Clear();
    Py_RETURN_NOTIMPLEMENTED;
  }
  const bool is_equal = unwrap_view(self).get_text() == std::string_view(static_cast<char*>(buffer.buf), buffer.len);
  PyBuffer_Release(&buffer);
  return PyBool_FromLong(is_equal == (operation == Py_EQ));
}

PyObject* format_view(PyObject* self) {
  const View& view = unwrap_view(self);
  return PyUnicode_FromFormat("<coblob.View size=%zu version=%lu>", view.size(), view.version());
}

}  // namespace

PyObject* wrap_view(View&& view) {
  ViewObject* object = PyObject_New(ViewObject, &view_type);
  if (object != nullptr) std::construct_at(&object->view, std::move(view));
  return reinterpret_cast<PyObject*>(object);
}

const View& require_view(nb::handle object) {
  if (Py_IS_TYPE(object.ptr(), &view_type)) return unwrap_view(object.ptr());
  nb::raise_type_error("view must be a coblob.View, not %s", Py_TYPE(object.ptr())->tp_name);
}

void bind_view(nb::module_& module) {
  static PyGetSetDef properties[] = {{"version", get_version, nullptr, "The version of these bytes."}, {}};
  static PyMethodDef methods[] = {{"tobytes", copy_to_bytes, METH_NOARGS, "Return a copy of the bytes."}, {}};
  static PyBufferProcs buffer_methods = {.bf_getbuffer = export_buffer};
  static PyMappingMethods mapping_methods = {.mp_length = get_length, .mp_subscript = get_item};
  view_type.tp_name = "coblob.View";
  view_type.tp_basicsize = sizeof(ViewObject);
  view_type.tp_dealloc = deallocate_view;
  view_type.tp_repr = format_view;
  view_type.tp_as_mapping = &mapping_methods;
  view_type.tp_as_buffer = &buffer_methods;
  view_type.tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION;
  view_type.tp_doc = "The immutable bytes of one version of a blob, as a read-only buffer.";
  view_type.tp_richcompare = compare_bytes;
  view_type.tp_methods = methods;
  view_type.tp_getset = properties;
  if (PyModule_AddType(module.ptr(), &view_type) < 0) throw nb::python_error();
}

}  // namespace coblob::python
