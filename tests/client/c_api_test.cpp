#include "client_fixture.h"
#include "coblob/coblob.h"

namespace coblob::test {
namespace {

class CApiTest : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    setenv("COBLOB_SOCKET", socket_path_.c_str(), 1);
    EXPECT_EQ(coblob_connect(nullptr, &c_client_), COBLOB_OK);
    unsetenv("COBLOB_SOCKET");
  }
  void TearDown() override {
    coblob_close(c_client_);
    ClientFixture::TearDown();
  }

  static std::string take_text(coblob_view& view) {
    std::string text(static_cast<const char*>(view.data), view.size);
    coblob_release_view(&view);
    return text;
  }

  coblob_client* c_client_ = nullptr;
  coblob_view view_{};
};

TEST_F(CApiTest, CloseAndTheDestructorCompleteAsynchronousWrites) {
  constexpr uint64_t kWriteCount = 2000;
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    const std::string key = "c/" + std::to_string(index);
    const coblob_write_options options{.timeout_ns = UINT64_MAX};
    ASSERT_EQ(coblob_put_async(c_client_, key.data(), key.size(), "v", 1, &options, nullptr, nullptr), COBLOB_OK);
  }
  EXPECT_EQ(coblob_close(std::exchange(c_client_, nullptr)), COBLOB_OK);
  EXPECT_EQ(*client_.remove_prefix("c/"), kWriteCount);
  {
    const Client client = connect_client();
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      ASSERT_OK(client.put_async("cpp/" + std::to_string(index), {}, nullptr));
    }
  }
  EXPECT_EQ(*client_.remove_prefix("cpp/"), kWriteCount);
}

TEST_F(CApiTest, CloseReportsAFailedWrite) {
  pause_daemon();
  const coblob_write_options options{.timeout_ns = 10'000'000};
  EXPECT_EQ(coblob_put_async(c_client_, "a", 1, "v", 1, &options, nullptr, nullptr), COBLOB_OK);
  EXPECT_NE(coblob_close(std::exchange(c_client_, nullptr)), COBLOB_OK);
  EXPECT_THAT(coblob_get_last_error_message(), HasSubstr("an asynchronous write failed"));
  resume_daemon();
}

TEST_F(CApiTest, Reads) {
  uint64_t version = 0;
  ASSERT_EQ(coblob_put(c_client_, "a", 1, "one", 3, nullptr, &version), COBLOB_OK);
  const coblob_read_options options{.linearizable = true, .min_version = version};
  ASSERT_EQ(coblob_get(c_client_, "a", 1, &options, &view_), COBLOB_OK);
  EXPECT_EQ(view_.version, version);
  EXPECT_EQ(take_text(view_), "one");
  coblob_release_view(&view_);
  EXPECT_EQ(coblob_get_miss_count(c_client_), 1U);

  coblob_key_handle* handle = nullptr;
  ASSERT_EQ(coblob_create_key_handle("a", 1, &handle), COBLOB_OK);
  ASSERT_EQ(coblob_get_by_handle(c_client_, handle, nullptr, &view_), COBLOB_OK);
  EXPECT_EQ(take_text(view_), "one");
  coblob_release_key_handle(handle);

  std::array<char, 3> copy{};
  size_t size = 0;
  ASSERT_EQ(coblob_get_into(c_client_, "a", 1, copy.data(), copy.size(), nullptr, &size, nullptr), COBLOB_OK);
  EXPECT_EQ(std::string_view(copy.data(), size), "one");
  ASSERT_EQ(coblob_wait_for_change(c_client_, "a", 1, 0, UINT64_MAX, &view_), COBLOB_OK);
  EXPECT_EQ(take_text(view_), "one");

  const std::array<coblob_known_version, 2> known_versions{{{{"b", 1}, 0}, {{"a", 1}, 0}}};
  std::array<coblob_key_change, 2> changes{};
  size_t change_count = 0;
  ASSERT_EQ(coblob_wait_for_any(c_client_, known_versions.data(), 2, 0, changes.data(), &change_count), COBLOB_OK);
  EXPECT_EQ(change_count, 1U);
  EXPECT_THAT(changes[0], ::testing::FieldsAre(1, false, ::testing::Field(&coblob_view::version, version)));
  EXPECT_EQ(take_text(changes[0].view), "one");
  EXPECT_EQ(coblob_wait_for_any(c_client_, known_versions.data(), 1, 1, changes.data(), &change_count), COBLOB_TIMEOUT);
  EXPECT_EQ(change_count, 0U);

  const std::array<coblob_key, 3> keys{{{"a", 1}, {"b", 1}, {"", 0}}};
  std::array<coblob_view, 3> views{};
  std::array<coblob_status, 3> statuses{};
  EXPECT_EQ(coblob_prefetch(c_client_, keys.data(), 2), COBLOB_OK);
  ASSERT_EQ(coblob_get_snapshot(c_client_, keys.data(), 2, 0, views.data(), statuses.data()), COBLOB_OK);
  EXPECT_EQ(take_text(views[0]), "one");
  ASSERT_EQ(coblob_get_many(c_client_, keys.data(), 3, nullptr, views.data(), statuses.data()),
            COBLOB_INVALID_ARGUMENT);
  EXPECT_THAT(statuses, ::testing::ElementsAre(COBLOB_OK, COBLOB_NOT_FOUND, COBLOB_INVALID_ARGUMENT));
  coblob_close(std::exchange(c_client_, nullptr));
  EXPECT_EQ(take_text(views[0]), "one");
}

TEST_F(CApiTest, FailureOfAWholeBatchFillsEachStatus) {
  const std::array<coblob_key, 2> keys{{{"a", 1}, {nullptr, 1}}};
  std::array<coblob_view, 2> views{};
  std::array<coblob_status, 2> statuses{COBLOB_OK, COBLOB_OK};
  EXPECT_EQ(coblob_get_many(c_client_, keys.data(), 2, nullptr, views.data(), statuses.data()),
            COBLOB_INVALID_ARGUMENT);
  EXPECT_THAT(statuses, ::testing::Each(COBLOB_INVALID_ARGUMENT));
  statuses = {COBLOB_OK, COBLOB_OK};
  EXPECT_EQ(coblob_get_snapshot(c_client_, keys.data(), 2, 0, views.data(), statuses.data()), COBLOB_INVALID_ARGUMENT);
  EXPECT_THAT(statuses, ::testing::Each(COBLOB_INVALID_ARGUMENT));
}

TEST_F(CApiTest, WritesAndLists) {
  coblob_buffer buffer{};
  ASSERT_EQ(coblob_create_buffer(c_client_, kMebibyte, &buffer), COBLOB_OK);
  std::memset(buffer.data, 'x', buffer.size);
  ASSERT_EQ(coblob_publish(c_client_, "p/a", 3, &buffer, nullptr, nullptr), COBLOB_OK);
  EXPECT_EQ(coblob_publish(c_client_, "p/a", 3, &buffer, nullptr, nullptr), COBLOB_INVALID_ARGUMENT);
  coblob_release_buffer(&buffer);
  ASSERT_EQ(coblob_get(c_client_, "p/a", 3, nullptr, &view_), COBLOB_OK);
  EXPECT_TRUE(take_text(view_) == std::string(kMebibyte, 'x'));
  const coblob_write_options if_absent{.if_absent = true};
  EXPECT_EQ(coblob_put(c_client_, "p/a", 3, nullptr, 0, &if_absent, nullptr), COBLOB_VERSION_MISMATCH);
  uint64_t expected_version = 0;
  const coblob_write_options if_version{.if_version = &expected_version};
  EXPECT_EQ(coblob_put(c_client_, "q", 1, nullptr, 0, &if_version, nullptr), COBLOB_VERSION_MISMATCH);
  EXPECT_EQ(coblob_put(c_client_, "q", 1, nullptr, 0, nullptr, &expected_version), COBLOB_OK);
  EXPECT_EQ(coblob_delete(c_client_, "q", 1, &if_version), COBLOB_OK);

  std::vector<coblob_status> statuses;
  const auto record_status = [](void* context, coblob_status status, uint64_t /*version*/) {
    static_cast<std::vector<coblob_status>*>(context)->push_back(status);
  };
  EXPECT_EQ(coblob_put_async(c_client_, "p/b", 3, "b", 1, nullptr, record_status, &statuses), COBLOB_OK);
  EXPECT_EQ(coblob_delete_async(c_client_, "p/c", 3, nullptr, record_status, &statuses), COBLOB_OK);
  EXPECT_EQ(coblob_flush(c_client_, 0), COBLOB_OK);
  EXPECT_THAT(statuses, ::testing::UnorderedElementsAre(COBLOB_OK, COBLOB_NOT_FOUND));

  const coblob_write_options with_ttl{.ttl_ns = uint64_t{1} << 50};
  ASSERT_EQ(coblob_put(c_client_, "q", 1, "abc", 3, &with_ttl, &expected_version), COBLOB_OK);
  coblob_blob_info info{};
  ASSERT_EQ(coblob_stat(c_client_, "q", 1, 0, &info), COBLOB_OK);
  EXPECT_THAT(info, ::testing::FieldsAre(expected_version, 3,
                                         ::testing::AllOf(::testing::Gt(0), ::testing::Le(with_ttl.ttl_ns)), false));
  EXPECT_EQ(coblob_stat(c_client_, "p/", 2, 0, &info), COBLOB_NOT_FOUND);

  coblob_list_page page{};
  const coblob_list_options options{.start_after = {"p/a", 3}};
  ASSERT_EQ(coblob_list(c_client_, "p/", 2, &options, &page), COBLOB_OK);
  ASSERT_EQ(page.entry_count, 1U);
  EXPECT_STREQ(page.entries[0].key.data, "p/b");
  coblob_release_list_page(&page);

  uint64_t deleted_count = 0;
  EXPECT_EQ(coblob_delete(c_client_, "p/a", 3, nullptr), COBLOB_OK);
  EXPECT_EQ(coblob_delete_prefix(c_client_, "p/", 2, 0, &deleted_count), COBLOB_OK);
  EXPECT_EQ(deleted_count, 1U);

  char* reply = nullptr;
  ASSERT_EQ(coblob_run_admin_command(c_client_, "status", 0, &reply), COBLOB_OK);
  EXPECT_EQ(reply[0], '{');
  std::free(reply);
}

TEST_F(CApiTest, NamesNullArguments) {
  const auto expect_invalid = [](coblob_status status, const char* text) {
    EXPECT_STREQ(coblob_get_status_name(status), "invalid_argument");
    EXPECT_THAT(coblob_get_last_error_message(), HasSubstr(text));
  };
  coblob_client* client = nullptr;
  expect_invalid(coblob_connect(nullptr, &client), "COBLOB_SOCKET");
  expect_invalid(coblob_connect("path", nullptr), "client is NULL");
  expect_invalid(coblob_get(nullptr, "a", 1, nullptr, &view_), "client is NULL");
  expect_invalid(coblob_get(c_client_, nullptr, 1, nullptr, &view_), "key is NULL");
  expect_invalid(coblob_get(c_client_, "a", 1, nullptr, nullptr), "view is NULL");
  expect_invalid(coblob_get_by_handle(c_client_, nullptr, nullptr, &view_), "is NULL");
  expect_invalid(coblob_put(c_client_, "a", 1, nullptr, 1, nullptr, nullptr), "data is NULL");
  expect_invalid(coblob_prefetch(c_client_, nullptr, 1), "keys is NULL");
  std::memset(&view_, 0xff, sizeof(view_));
  expect_invalid(coblob_get(c_client_, "a", SIZE_MAX, nullptr, &view_), "key size");
  coblob_release_view(&view_);
  coblob_release_view(nullptr);
}

}  // namespace
}  // namespace coblob::test
