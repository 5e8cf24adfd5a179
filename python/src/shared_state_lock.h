#pragma once

#include <nanobind/nanobind.h>

namespace coblob::python {

// Guards the mutable state that the threads of this module share. It is a critical section of free-threaded CPython,
// and so is suspended wherever the GIL would be released: in a blocking call and for a fork. With a GIL, it does
// nothing.
class SharedStateLock {
 public:
  static void initialize_lock(nanobind::handle module) { locked_object_ = module.inc_ref(); }

 private:
  static inline nanobind::handle locked_object_;

  nanobind::ft_object_guard guard_{locked_object_};
};

}  // namespace coblob::python
