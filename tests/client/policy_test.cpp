#include "coblob/coblob.h"
#include "dataset_fixture.h"

namespace coblob::test {
namespace {

using PolicyTest = DatasetTest;

TEST_F(PolicyTest, QuotaAndEvictability) {
  const std::string prefix = name_ + "/tmp/";
  const Policy policy{.quota_bytes = kMebibyte, .is_evictable = true};
  EXPECT_STATUS(writer_client_.set_policy(prefix, {.quota_bytes = 1}), Status::kInvalidArgument, "quota is 1 bytes");
  ASSERT_OK(writer_client_.set_policy(prefix, policy));
  const std::string value(kMebibyte * 2 / 3, 'v');
  ASSERT_OK(reader_client_.put(prefix + "first", value));
  EXPECT_TRUE(reader_client_.stat(prefix + "first")->is_evictable);
  EXPECT_TRUE(reader_client_.list(prefix)->entries.at(0).is_evictable);
  ASSERT_OK(reader_client_.put(prefix + "second", value, {.evictable = false}));
  EXPECT_STATUS(reader_client_.stat(prefix + "first"), Status::kNotFound);
  EXPECT_STATUS(reader_client_.put(prefix + "third", value), Status::kQuotaExceeded, "quota");
  EXPECT_TRUE(wait_until([&] {
    const PolicyInfo info = require_value(reader_client_.list_policies()).at(0);
    return info.prefix == prefix && info.policy == policy && info.evictable_bytes == 0 &&
           info.used_bytes == value.size() + (prefix + "second").size() + 320;
  }));
  ASSERT_OK(writer_client_.remove_policy(prefix));
  EXPECT_STATUS(writer_client_.remove_policy(prefix), Status::kNotFound);
}

TEST_F(PolicyTest, SetTtl) {
  EXPECT_STATUS(writer_client_.set_ttl(name_, 1h), Status::kNotFound);
  const uint64_t version = writer_client_.put(name_, "value").get_version();
  EXPECT_STATUS(writer_client_.set_ttl(name_, -1s), Status::kInvalidArgument, "ttl");
  EXPECT_STATUS(writer_client_.set_ttl(name_, 1h, {.if_absent = true}), Status::kInvalidArgument, "if_absent");
  EXPECT_STATUS(writer_client_.set_ttl(name_, 1h, {.ttl = 1h}), Status::kInvalidArgument, "not valid for set_ttl");
  EXPECT_STATUS(writer_client_.remove(name_, {.evictable = true}), Status::kInvalidArgument, "evictable");
  const Outcome outcome = writer_client_.set_ttl(name_, 1h, {.if_version = version});
  ASSERT_OK(outcome);
  EXPECT_EQ(reader_client_.get(name_)->version(), outcome.get_version());
  ASSERT_OK(writer_client_.put(name_, "next", {.keep_ttl = true}));
  EXPECT_GT(reader_client_.stat(name_)->ttl, 50min);
  ASSERT_OK(writer_client_.set_ttl(name_, {}));
  EXPECT_EQ(reader_client_.stat(name_)->ttl, 0s);
}

TEST_F(PolicyTest, CInterface) {
  coblob_client* client = nullptr;
  ASSERT_EQ(coblob_connect(get_nodes()[2].socket.c_str(), &client), COBLOB_OK);
  const coblob_policy policy{2048, true};
  EXPECT_EQ(coblob_set_policy(client, "c/", 2, nullptr, 0), COBLOB_INVALID_ARGUMENT);
  ASSERT_EQ(coblob_set_policy(client, "c/", 2, &policy, 0), COBLOB_OK);
  const std::string value(2048, 'v');
  EXPECT_EQ(coblob_put(client, "c/key", 5, value.data(), value.size(), nullptr, nullptr), COBLOB_QUOTA_EXCEEDED);
  coblob_write_options options{.evictable = 3};
  EXPECT_EQ(coblob_put(client, "c/key", 5, "v", 1, &options, nullptr), COBLOB_INVALID_ARGUMENT);
  for (const coblob_evictability evictability : {COBLOB_NOT_EVICTABLE, COBLOB_EVICTABLE_BY_POLICY}) {
    options.evictable = evictability;
    ASSERT_EQ(coblob_put(client, "c/key", 5, "v", 1, &options, nullptr), COBLOB_OK);
    uint64_t version = 0;
    ASSERT_EQ(coblob_set_ttl(client, "c/key", 5, 60'000'000'000, nullptr, &version), COBLOB_OK);
    coblob_blob_info info;
    ASSERT_EQ(coblob_stat(client, "c/key", 5, 0, &info), COBLOB_OK);
    EXPECT_THAT(info, testing::FieldsAre(version, 1, testing::Gt(0), evictability != COBLOB_NOT_EVICTABLE));
  }
  std::string text;
  const auto append_policy = [](void* context, const coblob_policy_info* info) {
    *static_cast<std::string*>(context) += info->prefix.data + std::to_string(info->policy.quota_bytes);
  };
  EXPECT_EQ(coblob_list_policies(client, 0, append_policy, &text), COBLOB_OK);
  EXPECT_EQ(text, "c/2048");
  EXPECT_EQ(coblob_delete_policy(client, "c/", 2, 0), COBLOB_OK);
  coblob_close(client);
}

}  // namespace
}  // namespace coblob::test
