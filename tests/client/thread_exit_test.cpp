// Calls after the thread_local objects of a thread are destroyed, as in exit handlers and static destructors.
#include "client_fixture.h"
#include "coblob/arrays.h"
#include "coblob/coblob.h"

namespace coblob::test {
namespace {

// Calls function in a new thread, and again at its exit, while the application uses the memory that was freed.
void call_before_and_during_exit(std::function<void()> function) {
  const auto call_during_exit = [](void* argument) {
    std::vector<std::string> buffers;
    buffers.reserve(4096);
    for (size_t index = 0; index < buffers.capacity(); ++index) buffers.emplace_back(16 + index % 256, 'R');
    (*static_cast<std::function<void()>*>(argument))();
    for (const std::string& buffer : buffers) ASSERT_EQ(buffer, std::string(buffer.size(), 'R'));
  };
  pthread_key_t key{};
  ASSERT_EQ(pthread_key_create(&key, call_during_exit), 0);
  std::thread([&] {
    function();
    pthread_setspecific(key, &function);
  }).join();
  pthread_key_delete(key);
}

using ThreadExitTest = ClientFixture;

TEST_F(ThreadExitTest, FailedCCallChangesNoApplicationMemory) {
  call_before_and_during_exit([] {
    EXPECT_EQ(coblob_flush(nullptr, 0), COBLOB_INVALID_ARGUMENT);
    EXPECT_STREQ(coblob_get_last_error_message(), "client is NULL");
  });
}

TEST_F(ThreadExitTest, GetArraysWorks) {
  const std::string header = R"({"a":{"dtype":"U8","shape":[2],"data_offsets":[0,2]}})";
  const uint64_t header_size = header.size();
  ASSERT_OK(client_.put("key", std::string(reinterpret_cast<const char*>(&header_size), 8) + header + "xy"));
  call_before_and_during_exit([this] { EXPECT_STATUS(get_arrays(client_, "key"), Status::kOk); });
}

}  // namespace
}  // namespace coblob::test
