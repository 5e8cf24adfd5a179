#include "client/failures.h"

#include <system_error>

#include "ipc/unix_socket.h"
#include "platform/shared_memory.h"

namespace coblob::client {

Outcome make_allocation_failure() noexcept {
  return make_described_outcome(Status::kOutOfMemory,
                                [] { return "this process cannot allocate memory" + describe_address_space_limit(); });
}

Outcome translate_exception() {
  try {
    throw;
  } catch (const std::system_error& error) {
    switch (error.code().value()) {
      case EACCES:
      case EPERM:
        return make_failure(Status::kPermissionDenied, error.what());
      case EINVAL:
        return make_failure(Status::kInvalidArgument, error.what());
      case ENOMEM:
        return make_failure(Status::kOutOfMemory, error.what());
      case EFBIG:
        return make_failure(Status::kResourceExhausted, error.what());
      case EMFILE:
      case ENFILE:
        return make_described_outcome(Status::kResourceExhausted, [&error] {
          return std::string(error.what()) + " (RLIMIT_NOFILE of this process is " +
                 std::to_string(ipc::get_descriptor_limit()) + ")";
        });
      default:
        return make_failure(Status::kUnavailable, error.what());
    }
  } catch (const std::bad_alloc&) {
    return make_allocation_failure();
  } catch (const std::exception& error) {
    return make_failure(Status::kInvalidArgument, error.what());
  }
}

}  // namespace coblob::client
