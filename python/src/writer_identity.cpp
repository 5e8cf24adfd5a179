#include "writer_identity.h"

#include "errors.h"

namespace coblob::python {
namespace {

// The address of the writer's context. A task copies the variables of its creator to a context with another address.
using ContextAddress = std::shared_ptr<const PyObject*>;

// Each write replaces it, so a copy of the context keeps the write_count of its creation.
struct WriterState {
  ContextAddress address;
  uint64_t write_count = 0;
};

// Its value is a capsule of a WriterState.
PyObject* writer_variable = nullptr;
nb::handle record_writer_loop;

WriterState get_writer_state() {
  PyObject* value = nullptr;
  if (PyContextVar_Get(writer_variable, nullptr, &value) < 0) throw nb::python_error();
  if (value == nullptr) return {};
  return *static_cast<WriterState*>(nb::steal<nb::capsule>(value).data());
}

bool is_inherited(const WriterState& state) { return state.address && *state.address != PyThreadState_Get()->context; }

}  // namespace

void initialize_writer_identity() {
  writer_variable = steal_or_throw(PyContextVar_New("coblob_writer", nullptr)).release().ptr();
  record_writer_loop = nb::getattr(nb::module_::import_("coblob._flush_callers"), "record_writer_loop").release();
}

Caller get_caller() {
  const WriterState state = get_writer_state();
  return {.writer = state.address, .is_inherited = is_inherited(state), .write_count = state.write_count};
}

Caller register_writer() {
  WriterState state = get_writer_state();
  if (!state.address || is_inherited(state)) {
    state = {.address = std::make_shared<const PyObject*>()};
    record_writer_loop();
  }
  ++state.write_count;
  const nb::capsule capsule(new WriterState(state),
                            [](void* data) noexcept { delete static_cast<WriterState*>(data); });
  steal_or_throw(PyContextVar_Set(writer_variable, capsule.ptr()));
  *state.address = PyThreadState_Get()->context;  // A thread has no context until it sets a variable.
  return {.writer = state.address, .write_count = state.write_count};
}

}  // namespace coblob::python
