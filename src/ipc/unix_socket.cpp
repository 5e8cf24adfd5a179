#include "ipc/unix_socket.h"

#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>

#include "platform/standard_streams.h"

namespace coblob::ipc {
namespace {

constexpr int kSocketType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;

FileDescriptor open_socket(const std::string& path, int (*apply_address)(int, const sockaddr*, socklen_t),
                           const std::string& operation) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(address.sun_path) || path.find('\0') != std::string::npos) {
    throw std::system_error(EINVAL, std::generic_category(),
                            "a socket path must have 1 to " + std::to_string(sizeof(address.sun_path) - 1) +
                                " bytes and no NUL: '" + path + "'");
  }
  path.copy(address.sun_path, path.size());
  FileDescriptor descriptor = create_descriptor([] { return socket(AF_UNIX, kSocketType, 0); }, operation);
  check_system_call(apply_address(descriptor.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), operation);
  return descriptor;
}

}  // namespace

FileDescriptor connect_unix_socket(const std::string& path) {
  return open_socket(path, connect, "cannot connect to a daemon at " + path);
}

FileDescriptor bind_unix_socket(const std::string& path) {
  return open_socket(path, bind, "cannot bind the worker socket " + path);
}

std::pair<FileDescriptor, FileDescriptor> create_socket_pair() {
  std::array<int, 2> descriptors{};
  check_system_call(socketpair(AF_UNIX, kSocketType, 0, descriptors.data()), "socketpair");
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

uint64_t get_descriptor_limit() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  return limit.rlim_cur;
}

}  // namespace coblob::ipc
