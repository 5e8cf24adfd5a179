#include "etcd/address_cache.h"

#include <gtest/gtest.h>
#include <pthread.h>

namespace coblob::etcd {
namespace {

// In its scope, no thread can start, because its stack would exceed the address space.
class ThreadStartFailure {
 public:
  ThreadStartFailure() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &previous_stack_size_);
    set_stack_size(size_t{1} << 60);
  }
  ~ThreadStartFailure() {
    set_stack_size(previous_stack_size_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void set_stack_size(size_t size) {
    pthread_attr_setstacksize(&attributes_, size);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  size_t previous_stack_size_ = 0;
};

TEST(AddressCacheTest, KnownAddressesNeedNoThread) {
  constexpr Duration kTimeout = std::chrono::seconds(30);
  AddressCache cache("127.0.0.1");
  {
    const ThreadStartFailure failure;
    EXPECT_THROW(cache.find_addresses(kTimeout), std::runtime_error);
  }
  EXPECT_EQ(cache.find_addresses(kTimeout), "127.0.0.1");
  const ThreadStartFailure failure;
  EXPECT_EQ(cache.find_addresses(kTimeout), "127.0.0.1");
}

}  // namespace
}  // namespace coblob::etcd
