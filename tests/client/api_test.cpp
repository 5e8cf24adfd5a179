#include <dlfcn.h>

#include <future>

#include "client_fixture.h"

namespace coblob::test {
namespace {

using ApiTest = ClientFixture;

TEST_F(ApiTest, StoresValuesOfEverySize) {
  for (const size_t size : std::vector<size_t>{0, 1, 512, 32 << 10, (32 << 10) + 1, 512 << 10, 9 * kMebibyte + 3,
                                               select_length(20 * kMebibyte, 256 * kMebibyte)}) {
    const std::string value = make_value(size, size);
    const Outcome write = client_.put("key", value, {.ttl = 1h});
    ASSERT_OK(write);
    EXPECT_STATUS(client_.put("key", value, {.if_absent = true}), Status::kVersionMismatch);
    for (int read_count = 0; read_count < 2; ++read_count) {
      const Result<View> view = client_.get("key");
      ASSERT_OK(view);
      EXPECT_TRUE(view->get_text() == value) << size;
      EXPECT_EQ(view->version(), write.get_version());
      EXPECT_EQ(reinterpret_cast<uintptr_t>(view->data()) % 64, 0U);
    }
  }
}

TEST_F(ApiTest, ReadsByHandleAndByCopy) {
  for (const size_t key_size : {1, 39, 40, 41, 1024}) {
    const std::string key = make_value(key_size, 0);
    const KeyHandle handle(key);
    const Outcome write = client_.put(key, "value");
    std::string copy(5, ' ');
    const std::span destination = std::as_writable_bytes(std::span(copy));
    EXPECT_EQ(*client_.get_into(key, destination), 5U);
    EXPECT_EQ(copy, "value");
    EXPECT_EQ(client_.get(handle)->get_text(), "value");
    EXPECT_EQ(client_.get(handle, {.linearizable = true})->version(), write.get_version());
    EXPECT_EQ(client_.get_into(handle, destination).get_version(), write.get_version());
    EXPECT_STATUS(client_.get_into(key, destination.first(4)), Status::kInvalidArgument, "has 5 bytes");
  }
}

TEST_F(ApiTest, ReportsAbsenceWithAVersion) {
  EXPECT_STATUS(client_.get_cached("key"), Status::kUnavailable);
  EXPECT_STATUS(client_.get("key"), Status::kNotFound);
  EXPECT_EQ(client_.get_miss_count(), 1U);
  EXPECT_STATUS(client_.remove("key"), Status::kNotFound);
  ASSERT_OK(client_.put("key", "value"));
  const Outcome removal = client_.remove("key");
  ASSERT_OK(removal);
  const Result<View> absence = client_.get("key");
  EXPECT_STATUS(absence, Status::kNotFound);
  EXPECT_GE(absence.get_version(), removal.get_version());
  EXPECT_STATUS(client_.get_into("key", {}), Status::kNotFound);
}

TEST_F(ApiTest, AppliesConditionsAndMinVersion) {
  EXPECT_STATUS(client_.put("key", "a", {.if_version = 1}), Status::kVersionMismatch, "absent");
  const uint64_t version = client_.put("key", "a", {.if_absent = true}).get_version();
  const Outcome mismatch = client_.put("key", "b", {.if_absent = true});
  EXPECT_STATUS(mismatch, Status::kVersionMismatch, std::to_string(version));
  EXPECT_EQ(mismatch.get_version(), version);
  EXPECT_STATUS(client_.remove("key", {.if_version = version + 1}), Status::kVersionMismatch);
  EXPECT_EQ(client_.get("key", {.min_version = version})->get_text(), "a");
  const Outcome write = client_.put("key", "c", {.if_version = version});
  EXPECT_STATUS(client_.get("key", {.min_version = UINT64_MAX, .timeout = 200ms}), Status::kTimeout);
  ASSERT_OK(client_.remove("key", {.if_version = write.get_version()}));
}

TEST_F(ApiTest, RefusesBadInput) {
  const std::string long_key(1025, 'k');
  const auto expect_invalid = [](const Outcome& outcome, std::string_view text) {
    EXPECT_STATUS(outcome, Status::kInvalidArgument, text);
  };
  for (const std::string_view key : {std::string_view(), std::string_view(long_key)}) {
    const std::string text = "key size in bytes is " + std::to_string(key.size());
    expect_invalid(client_.get(key), text);
    expect_invalid(client_.get(KeyHandle(key)), text);
    expect_invalid(client_.get_into(key, {}), text);
    expect_invalid(client_.get_many({&key, 1}).at(0), text);
    expect_invalid(client_.get_snapshot({&key, 1}), text);
    expect_invalid(client_.prefetch({&key, 1}), text);
    expect_invalid(client_.wait_for_change(key, 0), text);
    expect_invalid(client_.stat(key), text);
    expect_invalid(client_.put(key, "value"), text);
    expect_invalid(client_.remove_async(key, nullptr), text);
  }
  expect_invalid(client_.put("key", std::string_view(long_key.data(), 256 * kMebibyte + 1)), "268435456");
  expect_invalid(client_.create_buffer(SIZE_MAX), "268435456");
  expect_invalid(client_.publish("key", Buffer()), "create_buffer");
  expect_invalid(client_.put("key", "", {.if_version = 1, .if_absent = true}), "exclude");
  expect_invalid(client_.put("key", "", {.ttl = -1s}), "ttl");
  expect_invalid(client_.put("key", "", {.timeout = -1s}), "negative");
  expect_invalid(client_.remove("key", {.if_absent = true}), "delete");
  expect_invalid(client_.list("", {.limit = 0}), "limit");
  expect_invalid(client_.list("", {.limit = 10'001}), "10000");
  expect_invalid(client_.list(long_key), "prefix");
  expect_invalid(client_.remove_prefix(""), "empty");
  expect_invalid(client_.run_admin_command(std::string(100'000, 'c')), "command size");
  expect_invalid(client_.run_admin_command("no_such_command"), "command");
  expect_invalid(Client::connect(std::string(200, 'p')), "107");
  EXPECT_STATUS(Client::connect(directory_ + "/missing"), Status::kUnavailable, directory_ + "/missing");
  EXPECT_STATUS(client_.get("key", {.timeout = std::chrono::nanoseconds::max()}), Status::kNotFound);
  EXPECT_THAT(run_command("status"), ::testing::StartsWith("{"));
}

TEST_F(ApiTest, RunsBatchesOfManyKeys) {
  std::vector<std::string> names;
  std::atomic<int> success_count = 0;
  const auto count_success = [&](const Outcome& outcome) { success_count += outcome ? 1 : 0; };
  for (int index = 1000; index < 3500; ++index) {
    names.push_back("batch/" + std::to_string(index));
    ASSERT_OK(client_.put_async(names.back(), get_bytes(names.back()), count_success));
  }
  ASSERT_OK(client_.put_async("other", {}, nullptr));
  ASSERT_OK(client_.flush());
  ASSERT_OK(client_.remove_async(names.back(), count_success));
  ASSERT_OK(client_.flush());
  EXPECT_EQ(success_count, 2501);

  const std::vector<Result<View>> views = client_.get_many(std::vector<std::string_view>(names.begin(), names.end()));
  EXPECT_STATUS(views.back(), Status::kNotFound);
  names.pop_back();
  for (size_t index = 0; index < names.size(); ++index) ASSERT_EQ(views[index]->get_text(), names[index]);

  std::vector<std::string> listed_keys;
  ListOptions options{.limit = 700};
  for (bool has_more = true; has_more; options.start_after = listed_keys.back()) {
    const Result<ListPage> page = client_.list("batch/", options);
    ASSERT_OK(page);
    for (const ListEntry& entry : page->entries) {
      ASSERT_EQ(entry.version, views.at(listed_keys.size())->version());
      ASSERT_EQ(entry.size, entry.key.size());
      listed_keys.push_back(entry.key);
    }
    has_more = page->has_more;
  }
  EXPECT_EQ(listed_keys, names);
  EXPECT_EQ(*client_.remove_prefix("batch/"), names.size());
  EXPECT_EQ(client_.list("")->entries.size(), 1U);
}

TEST_F(ApiTest, StatAndListGiveTheRemainingTimeToLive) {
  const Outcome write = client_.put("key/expiring", "value", {.ttl = 10h});
  EXPECT_STATUS(client_.stat("key"), Status::kNotFound);
  ASSERT_OK(client_.put("key", ""));
  const auto is_remaining_ttl = ::testing::AllOf(::testing::Gt(9h), ::testing::Le(10h));

  const Result<BlobInfo> info = client_.stat("key/expiring");
  ASSERT_OK(info);
  EXPECT_THAT(*info, ::testing::FieldsAre(write.get_version(), 5, is_remaining_ttl, false));
  EXPECT_THAT(*client_.stat("key"), ::testing::FieldsAre(::testing::Ne(0), 0, 0ns, false));
  EXPECT_THAT(client_.list("key")->entries,
              ::testing::ElementsAre(::testing::Field(&ListEntry::ttl, 0ns),
                                     ::testing::Field(&ListEntry::ttl, is_remaining_ttl)));
  EXPECT_STATUS(client_.get_cached("key/expiring"), Status::kUnavailable);
}

TEST_F(ApiTest, KeepsTheListSymbolOfTheFirstRelease) {
  struct OldEntry {
    std::string key;
    uint64_t version;
    uint64_t size;
  };
  struct OldPage {
    std::vector<OldEntry> entries;
    bool has_more;
  };
  const auto list_keys = reinterpret_cast<Result<OldPage> (*)(const Client&, std::string_view, const ListOptions&)>(
      dlsym(RTLD_DEFAULT, "_ZNK6coblob6Client4listESt17basic_string_viewIcSt11char_traitsIcEERKNS_11ListOptionsE"));
  ASSERT_NE(list_keys, nullptr);
  const uint64_t first_version = client_.put("a", "1").get_version();
  const uint64_t second_version = client_.put("b", "22").get_version();
  EXPECT_THAT(list_keys(client_, "", {})->entries,
              ::testing::ElementsAre(::testing::FieldsAre("a", first_version, 1),
                                     ::testing::FieldsAre("b", second_version, 2)));
}

TEST_F(ApiTest, PrefetchFillsTheCache) {
  ASSERT_OK(client_.put("key", "value"));
  const std::string_view key = "key";
  EXPECT_TRUE(wait_until([&] { return client_.prefetch({&key, 1}) && client_.flush() && client_.get_cached(key); }));
  EXPECT_EQ(client_.get_miss_count(), 0U);
}

TEST_F(ApiTest, PublishedValueIgnoresLaterChangesOfItsBuffer) {
  const Client other_client = connect_client();
  for (const size_t size : {size_t{0}, size_t{100}, 5 * kMebibyte}) {
    for (const Client* publisher : {&std::as_const(client_), &other_client}) {
      const Result<Buffer> buffer = client_.create_buffer(size);
      const std::string value = make_value(size, 7);
      std::memcpy(buffer->data(), value.data(), buffer->size());
      ASSERT_OK(publisher->publish("key", *buffer, {.ttl = 1h}));
      std::memset(buffer->data(), 0, size);
      EXPECT_TRUE(client_.get("key")->get_text() == value);
    }
  }
}

TEST_F(ApiTest, WaitsForCreationReplacementAndExpiry) {
  EXPECT_STATUS(client_.get("key"), Status::kNotFound);
  EXPECT_STATUS(client_.wait_for_change("key", 0, 100ms), Status::kTimeout);
  uint64_t version = 0;
  for (const std::string_view value : {"first", "second"}) {
    auto waiter = std::async(std::launch::async, [&] { return client_.wait_for_change("key", version); });
    EXPECT_EQ(waiter.wait_for(100ms), std::future_status::timeout);
    ASSERT_OK(client_.put("key", value));
    const Result<View> view = waiter.get();
    EXPECT_EQ(view->get_text(), value);
    version = view->version();
  }
  version = client_.put("key", "third", {.ttl = 200ms}).get_version();
  EXPECT_STATUS(client_.wait_for_change("key", version), Status::kNotFound);
}

// The writer keeps first - second at 0 or 1. The filler keys widen the time between the two reads.
TEST_F(ApiTest, SnapshotIsConsistentUnderWrites) {
  std::vector<std::string_view> keys(1000, "filler");
  keys.front() = "first";
  keys.back() = "second";
  keys[1] = "absent";
  for (const char* key : {"first", "second", "filler"}) ASSERT_OK(client_.put(key, "0"));
  const std::jthread writer([this](const std::stop_token& stop) {
    for (int count = 1; !stop.stop_requested(); ++count) {
      ASSERT_OK(client_.put("first", std::to_string(count)));
      ASSERT_OK(client_.put("second", std::to_string(count)));
      if (count % 64 == 0) std::this_thread::sleep_for(count % 512 == 0 ? 500ms : 5ms);
    }
  });
  for (int second = 0; second < 500;) {
    const Result<std::vector<Result<View>>> snapshot = client_.get_snapshot(keys);
    ASSERT_OK(snapshot);
    EXPECT_STATUS(snapshot->at(1), Status::kNotFound);
    second = std::stoi(std::string(snapshot->back()->get_text()));
    ASSERT_THAT(std::stoi(std::string(snapshot->front()->get_text())) - second, ::testing::AnyOf(0, 1));
  }
}

TEST_F(ApiTest, ThreadsShareOneClient) {
  constexpr int kThreadCount = 8;
  constexpr int kIncrementCount = 25;
  ASSERT_OK(client_.put("counter", "0"));
  std::vector<std::jthread> threads(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([this, index] {
      for (int count = 0; count < kIncrementCount; ++count) {
        const std::string value = make_value(size_t{100} << (count % 15), index * 1000 + count);
        ASSERT_OK(client_.put(std::to_string(index), value));
        ASSERT_TRUE(client_.get(std::to_string(index))->get_text() == value);
        Outcome outcome(Status::kVersionMismatch);
        while (outcome.get_status() == Status::kVersionMismatch) {
          const View view = *client_.get("counter");
          const int next = std::stoi(std::string(view.get_text())) + 1;
          outcome = client_.put("counter", std::to_string(next), {.if_version = view.version()});
        }
        ASSERT_OK(outcome);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(client_.get("counter")->get_text(), std::to_string(kThreadCount * kIncrementCount));
}

TEST_F(ApiTest, ViewsAndBuffersOutliveTheClient) {
  for (const size_t size : {size_t{512}, 4 * kMebibyte}) {
    const size_t descriptor_count = count_descriptors(getpid());
    ASSERT_OK(client_.put("key", make_value(size, 1)));
    {
      Client closed_client = connect_client();
      const std::array views{get_cached_view(connect_client(), "key"), get_cached_view(closed_client, "key")};
      const Buffer buffer = *closed_client.create_buffer(size);
      closed_client.close();
      EXPECT_STATUS(closed_client.get("key"), Status::kUnavailable, "closed");
      EXPECT_STATUS(closed_client.put_async("key", {}, nullptr), Status::kUnavailable, "closed");
      std::memset(buffer.data(), 1, size);
      ASSERT_OK(client_.remove("key"));
      churn_memory(client_, size);
      for (const View& view : views) EXPECT_TRUE(view.get_text() == make_value(size, 1));
    }
    EXPECT_TRUE(wait_until([&] { return count_descriptors(getpid()) <= descriptor_count; }));
  }
}

}  // namespace
}  // namespace coblob::test
