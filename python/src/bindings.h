#pragma once

#include <memory>

#include "arguments.h"
#include "async_writes.h"
#include "shared_state_lock.h"

namespace coblob::python {

// The state of a coblob.Client object.
struct BoundClient {
  ~BoundClient();

  // Returns the log of this process.
  const std::shared_ptr<WriteFailureLog>& get_failure_log() const;
  // Makes the exit of this process wait for the asynchronous writes. Afterwards, failure_log is that of this process.
  void register_for_exit() const;
  // Call it after starting an asynchronous write. If the exit handler has run, nothing else would wait for that write.
  void finish_writes_if_exiting() const;

  Client client;
  Seconds timeout;
  // A SharedStateLock guards these. failure_log changes only in the first get_failure_log of a process.
  mutable std::shared_ptr<WriteFailureLog> failure_log = std::make_shared<WriteFailureLog>();
  mutable bool is_registered_for_exit = false;
  mutable size_t waiting_close_count = 0;  // Of asyncio. Asynchronous writes are refused while it is above 0.
};

// Returns a new reference to a coblob.View, or null with the error indicator set.
PyObject* wrap_view(View&& view);
// Throws TypeError unless object is a coblob.View.
const View& require_view(nb::handle object);

void bind_array_index(nb::module_& module);
void bind_arrow_ranges(nb::module_& module);
void bind_view(nb::module_& module);
void bind_reads(nb::class_<BoundClient>& client_class);

}  // namespace coblob::python
