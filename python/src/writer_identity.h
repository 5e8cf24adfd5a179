// Identifies the calling thread or asyncio task by its contextvars.Context. These functions require the GIL.
#pragma once

#include "async_writes.h"

namespace coblob::python {

// Call it once, before the other functions.
void initialize_writer_identity();
Caller get_caller();
// Counts a write, and returns the caller with its own ID, which its first write creates.
Caller register_writer();

}  // namespace coblob::python
