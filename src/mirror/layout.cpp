#include "mirror/layout.h"

#include <unistd.h>

#include "platform/shared_memory.h"
#include "platform/system_error.h"

namespace coblob::mirror {

void check_layout_version(int descriptor, FileCreator creator) {
  uint32_t version = 0;
  check_system_call(pread(descriptor, &version, sizeof(version), 0), "reading the shared-memory layout version");
  if (version == kLayoutVersion) return;
  if (version == 0) throw std::runtime_error("the shared-memory file has no layout version");
  const bool is_worker_file = creator == FileCreator::kWorker;
  throw LayoutMismatchError(
      "the client library uses shared-memory layout version " +
      std::to_string(is_worker_file ? version : kLayoutVersion) + ", but the daemon uses version " +
      std::to_string(is_worker_file ? kLayoutVersion : version) + "; use libcoblob and coblobd of the same release");
}

uint64_t read_cluster_id(int mirror_descriptor) {
  check_layout_version(mirror_descriptor, FileCreator::kDaemon);
  const Mapping mapping = Mapping::map_file(mirror_descriptor, sizeof(MirrorHeader), Mapping::Access::kReadOnly);
  return reinterpret_cast<const MirrorHeader*>(mapping.data())->cluster_id;
}

}  // namespace coblob::mirror
