#include <fcntl.h>

#include "client_fixture.h"
#include "coblob/coblob.h"

namespace coblob::test {
namespace {

constexpr size_t kValueSize = 8 * kMebibyte;

// Returns whether this process has a page table entry for the middle of value.
bool is_value_mapped(const void* value) {
  const FileDescriptor page_map(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  const uintptr_t page_index = (reinterpret_cast<uintptr_t>(value) + kValueSize / 2) / getpagesize();
  uint64_t entry = 0;
  EXPECT_EQ(pread(page_map.get(), &entry, sizeof(entry), static_cast<off_t>(page_index * sizeof(entry))), 8);
  return entry >> 63 != 0;
}

class PrefaultTest : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    ASSERT_OK(client_.put("key", value_));
    get_cached_view(client_, "key");
    ASSERT_TRUE(wait_until([this] {
      const Client client = connect_client();
      return is_value_mapped(client.get("key")->data());
    }));
  }

  const std::string value_ = make_value(kValueSize, 1);
};

TEST_F(PrefaultTest, DisabledOptionMapsAValueOnlyWhenItIsRead) {
  const Client client = connect_client({.prefault = false});
  const View view = *client.get("key");
  EXPECT_FALSE(is_value_mapped(view.data()));
  EXPECT_TRUE(view.get_text() == value_);
  EXPECT_TRUE(client.get("key")->get_text() == value_);
  EXPECT_EQ(client.get_miss_count(), 0U);
}

TEST_F(PrefaultTest, OptionOfTheCInterfaceSelectsWhetherAValueIsMapped) {
  for (const bool prefault : {true, false}) {
    const coblob_client_options options{.prefault = &prefault};
    coblob_client* client = nullptr;
    ASSERT_EQ(coblob_connect_with_options(socket_path_.c_str(), &options, &client), COBLOB_OK);
    coblob_view view{};
    ASSERT_EQ(coblob_get(client, "key", 3, nullptr, &view), COBLOB_OK);
    EXPECT_EQ(is_value_mapped(view.data), prefault);
    coblob_release_view(&view);
    coblob_close(client);
  }
}

}  // namespace
}  // namespace coblob::test
