#include "failure_injection.h"

#include <dlfcn.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <cstdarg>

#include "client_fixture.h"

namespace coblob::test {
namespace {

std::atomic<bool> is_injecting = false;
std::atomic<bool> is_failure_persistent = false;
std::atomic<int> remaining_operation_count = 0;
std::atomic<std::chrono::milliseconds> file_mapping_delay;
std::atomic<bool> are_polls_suspended = false;
std::atomic<int> suspended_poll_count = 0;
std::shared_ptr<std::atomic<uint64_t>> injected_failure_count;

bool should_fail(int error_number) {
  if (!is_injecting) return false;
  const int remaining_count = remaining_operation_count--;
  if (remaining_count > 0 || (remaining_count < 0 && !is_failure_persistent)) return false;
  ++*injected_failure_count;
  errno = error_number;
  return true;
}

void wait_while_polls_are_suspended() {
  if (!are_polls_suspended) return;
  ++suspended_poll_count;
  are_polls_suspended.wait(true);
  --suspended_poll_count;
}

}  // namespace

void start_injection(FailurePoint point) {
  remaining_operation_count = point.index;
  is_failure_persistent = point.is_persistent;
  is_injecting = true;
}

void stop_injection() { is_injecting = false; }

void set_file_mapping_delay(std::chrono::milliseconds delay) { file_mapping_delay = delay; }

void set_polls_suspended(bool is_suspended) {
  are_polls_suspended = is_suspended;
  are_polls_suspended.notify_all();
}

int get_suspended_poll_count() { return suspended_poll_count; }

void run_at_each_failure_point(const std::function<void(FailurePoint)>& scenario) {
  if (!injected_failure_count) injected_failure_count = create_shared_counter();
  for (const bool is_persistent : {false, true}) {
    int index = 0;
    do {
      SCOPED_TRACE(::testing::Message() << "failure index " << index << ", is_persistent " << is_persistent);
      *injected_failure_count = 0;
      scenario({index++, is_persistent});
    } while (*injected_failure_count > 0 && !::testing::Test::HasFailure());
    if (::testing::Test::HasFailure()) return;
    EXPECT_GT(index, 1) << "no failure was injected";
  }
}

}  // namespace coblob::test

using coblob::test::should_fail;

[[gnu::noinline]] void* operator new(size_t size) {
  void* address = should_fail(ENOMEM) ? nullptr : std::malloc(size);
  if (address == nullptr) throw std::bad_alloc();
  return address;
}

[[gnu::noinline]] void operator delete(void* address) noexcept { std::free(address); }
[[gnu::noinline]] void operator delete(void* address, size_t /*size*/) noexcept { std::free(address); }

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" {

void* mmap(void* address, size_t size, int protection, int flags, int descriptor, off_t offset) noexcept {
  if (should_fail(ENOMEM)) return MAP_FAILED;
  void* result = reinterpret_cast<void*>(syscall(SYS_mmap, address, size, protection, flags, descriptor, offset));
  if (descriptor >= 0) std::this_thread::sleep_for(coblob::test::file_mapping_delay.load());
  return result;
}

void* mremap(void* address, size_t size, size_t new_size, int flags, ...) noexcept {
  va_list arguments;
  va_start(arguments, flags);
  void* destination = (flags & MREMAP_FIXED) != 0 ? va_arg(arguments, void*) : nullptr;
  va_end(arguments);
  if (should_fail(ENOMEM)) return MAP_FAILED;
  return reinterpret_cast<void*>(syscall(SYS_mremap, address, size, new_size, flags, destination));
}

int memfd_create(const char* name, unsigned flags) noexcept {
  return should_fail(EMFILE) ? -1 : static_cast<int>(syscall(SYS_memfd_create, name, flags));
}

int socket(int domain, int type, int protocol) noexcept {
  return should_fail(EMFILE) ? -1 : static_cast<int>(syscall(SYS_socket, domain, type, protocol));
}

int eventfd(unsigned count, int flags) noexcept {
  return should_fail(EMFILE) ? -1 : static_cast<int>(syscall(SYS_eventfd2, count, flags));
}

int ppoll(pollfd* descriptors, nfds_t count, const timespec* timeout, const sigset_t* signal_mask) {
  static const auto run_poll = reinterpret_cast<decltype(&ppoll)>(dlsym(RTLD_NEXT, "ppoll"));
  coblob::test::wait_while_polls_are_suspended();
  return run_poll(descriptors, count, timeout, signal_mask);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                   void* argument) noexcept {
  static const auto create_thread = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  return should_fail(EAGAIN) ? EAGAIN : create_thread(thread, attributes, function, argument);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
