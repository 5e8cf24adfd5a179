// A new descriptor gets the lowest free number. If that is 0, 1 or 2, the I/O of a standard stream reaches its file.
#pragma once

#include "platform/file_descriptor.h"
#include "platform/system_error.h"

namespace coblob {

// Gives each closed standard stream a close-on-exec placeholder, on which reads and writes still fail with EBADF.
// Moving a new descriptor afterwards would not suffice, because another thread can write to it first. The placeholders
// are never closed, because the application may replace them with dup2 at any time.
void reserve_standard_descriptors();

// For the start of a program that never closes a standard stream, after which reserve_standard_descriptors needs no
// system call. Also redirects a closed standard error to /dev/null, so that diagnostics cannot fail.
void initialize_standard_streams();

// Takes a descriptor, or -1, that was created after reserve_standard_descriptors. Moves it above 2 if a stream was
// closed in between. After a failure the result is invalid and errno is set.
FileDescriptor adopt_descriptor(int descriptor);

// Returns the result of system_call, with a number above 2. Throws std::system_error.
template <typename SystemCall>
FileDescriptor create_descriptor(SystemCall system_call, std::string_view operation) {
  reserve_standard_descriptors();
  FileDescriptor descriptor = adopt_descriptor(system_call());
  if (!descriptor) throw_errno(operation);
  return descriptor;
}

}  // namespace coblob
