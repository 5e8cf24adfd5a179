// Hands the failure of an asynchronous write to the application. These functions require the GIL.
//
// The exit ends a daemon thread wherever it is. So a failure that was raised in a thread counts as reported only once
// that thread has ended or the application has dropped the exception.
#pragma once

#include "async_writes.h"
#include "errors.h"

namespace coblob::python {

// Raises failure with the key of write.
[[noreturn]] void raise_write_failure(const std::shared_ptr<AsyncWrite>& write, const Outcome& failure);
// Call it before raising error, the exception for write, in any other way.
void record_raised_failure(const std::shared_ptr<AsyncWrite>& write, nb::handle error);
// Prints each failure once. Imports nothing, so it also works while the interpreter is finalized.
void print_write_failure(AsyncWrite& write);
// Prints the last failure that was raised in each other thread, unless it counts as reported.
void print_unhandled_failures();

}  // namespace coblob::python
