// Identifies the calling thread or asyncio task by its contextvars.Context. These functions require the GIL.
#pragma once

#include "async_writes.h"

namespace coblob::python {

Caller get_caller();
// Returns the caller's own ID, which its first write creates.
WriterId register_writer();

}  // namespace coblob::python
