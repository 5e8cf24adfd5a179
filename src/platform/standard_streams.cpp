#include "platform/standard_streams.h"

#include <fcntl.h>
#include <poll.h>

#include <array>

namespace coblob {
namespace {

bool are_streams_initialized = false;

}  // namespace

void reserve_standard_descriptors() {
  if (are_streams_initialized) return;
  std::array<pollfd, 3> streams{{{.fd = STDIN_FILENO}, {.fd = STDOUT_FILENO}, {.fd = STDERR_FILENO}}};
  // One system call covers the usual case. poll reports closed descriptors, but also placeholders and hangups.
  if (poll(streams.data(), streams.size(), 0) == 0) return;
  for (const pollfd& stream : streams) {
    if (fcntl(stream.fd, F_GETFD) >= 0) continue;
    const int placeholder = open("/", O_PATH | O_CLOEXEC);
    if (placeholder > STDERR_FILENO) close(placeholder);
  }
}

void initialize_standard_streams() {
  const bool has_standard_error = fcntl(STDERR_FILENO, F_GETFD) >= 0;
  reserve_standard_descriptors();
  are_streams_initialized = true;
  if (has_standard_error) return;
  const FileDescriptor null_device(open("/dev/null", O_WRONLY | O_CLOEXEC));
  if (null_device) dup2(null_device.get(), STDERR_FILENO);
}

FileDescriptor adopt_descriptor(int descriptor) {
  FileDescriptor original(descriptor);
  if (!original || descriptor > STDERR_FILENO) return original;
  return FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
}

}  // namespace coblob
