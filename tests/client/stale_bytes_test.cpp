// No memory that the library hands out holds bytes of an earlier value.
#include "client_fixture.h"
#include "coblob/coblob.h"
#include "platform/shared_memory.h"

namespace coblob::test {
namespace {

// Checks the bytes from begin_offset up to the first multiple of 64 at or above end_offset.
bool has_only_zeros(const void* data, size_t begin_offset, size_t end_offset) {
  const auto* bytes = static_cast<const char*>(data);
  return std::all_of(bytes + begin_offset, bytes + round_up(end_offset, 64), [](char byte) { return byte == 0; });
}

class StaleBytesTest : public ClientFixture {};

TEST_F(StaleBytesTest, BufferOfTheCInterfaceIsZero) {
  coblob_client* client = nullptr;
  ASSERT_EQ(coblob_connect(socket_path_.c_str(), &client), COBLOB_OK);
  const std::string secret(5 * kMebibyte, 's');
  for (const size_t size : {size_t{1}, size_t{100'001}, 5 * kMebibyte, 9 * kMebibyte}) {
    ASSERT_EQ(coblob_put(client, "key", 3, secret.data(), secret.size(), nullptr, nullptr), COBLOB_OK);
    coblob_buffer buffer{};
    ASSERT_EQ(coblob_create_buffer(client, size, &buffer), COBLOB_OK);
    EXPECT_TRUE(has_only_zeros(buffer.data, 0, size)) << size;
    coblob_release_buffer(&buffer);
  }
  coblob_close(client);
}

TEST_F(StaleBytesTest, BufferIsZeroAfterFreePagesWereReturned) {
  const auto fill_buffer = [this](size_t size) {
    Buffer buffer = *client_.create_buffer(size);
    EXPECT_TRUE(has_only_zeros(buffer.data(), 0, size)) << size;
    std::memset(buffer.data(), 's', size);
    return buffer;
  };
  fill_buffer(3 * kMebibyte);
  Buffer first_buffer = fill_buffer(2 * kMebibyte);
  Buffer second_buffer = fill_buffer(2 * kMebibyte);
  std::byte* const last_page = fill_buffer(2 * kMebibyte).data() + 2 * kMebibyte - getpagesize();
  first_buffer = {};
  ASSERT_TRUE(wait_until([&] {
    unsigned char residency = 0;
    return mincore(last_page, 1, &residency) == 0 && (residency & 1) == 0;
  }));
  second_buffer = {};
  fill_buffer(8 * kMebibyte);
}

TEST_F(StaleBytesTest, PaddingOfAPrivateCopyIsZero) {
  std::vector<View> views;
  ASSERT_OK(client_.put("secret", std::string(127, 's')));
  ASSERT_OK(client_.put("key", std::string(65, 'v')));
  // Views beyond the number of pins are private copies.
  while (views.size() < 70'000 && client_.get_miss_count() < 100) views.push_back(*client_.get("secret"));
  for (int count = 0; count < 100; ++count) {
    ASSERT_OK(client_.get("secret"));
    const View view = *client_.get("key");
    ASSERT_TRUE(has_only_zeros(view.data(), view.size(), view.size()));
  }
}

}  // namespace
}  // namespace coblob::test
