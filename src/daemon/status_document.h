#pragma once

#include "daemon/snapshot.h"

namespace coblob::daemon {

// Returns the JSON document that docs/configuration.md describes.
std::string format_status_document(const Snapshot& snapshot);
// The same without the arrays.
std::string format_status_summary(const Snapshot& snapshot);

}  // namespace coblob::daemon
