#include "mirror/layout.h"

#include <unistd.h>

#include "platform/system_error.h"

namespace coblob::mirror {

void check_layout_version(int descriptor) {
  uint32_t version = 0;
  check_system_call(pread(descriptor, &version, sizeof(version), 0), "reading the shared-memory layout version");
  if (version != kLayoutVersion) {
    throw std::runtime_error("the other process uses shared-memory layout version " + std::to_string(version) +
                             " and this process uses version " + std::to_string(kLayoutVersion) +
                             "; use libcoblob and coblobd of the same release");
  }
}

}  // namespace coblob::mirror
