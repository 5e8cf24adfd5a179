#include "blocking.h"

#include <unistd.h>

#include <utility>

namespace coblob::python {
namespace {

thread_local PyThreadState* saved_thread_state = nullptr;  // Not null while this thread has released the GIL.

void release_gil() { saved_thread_state = PyEval_SaveThread(); }

void acquire_gil() {
  try {
    PyEval_RestoreThread(std::exchange(saved_thread_state, nullptr));
  } catch (...) {
    // During finalization, CPython before 3.14 ends a daemon thread with pthread_exit, whose stack unwinding calls
    // std::terminate at the first noexcept frame. Block until the process exits, as later versions do.
    while (true) pause();
  }
}

}  // namespace

GilRelease::GilRelease() { release_gil(); }

GilRelease::~GilRelease() { acquire_gil(); }

bool run_signal_handlers() {
  // Only the main thread runs signal handlers. If all blocked threads took the GIL, a thousand would starve the others.
  if (saved_thread_state == nullptr || gettid() != getpid()) return false;
  acquire_gil();
  const bool has_exception = PyErr_Occurred() != nullptr || PyErr_CheckSignals() < 0;
  release_gil();
  return has_exception;
}

}  // namespace coblob::python
