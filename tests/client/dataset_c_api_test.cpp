#include "coblob/coblob.h"
#include "dataset_fixture.h"

namespace coblob::test {
namespace {

void append_entry(void* context, coblob_key name, uint64_t size) {
  *static_cast<std::string*>(context) += std::string(name.data, name.size) + ":" + std::to_string(size) + " ";
}

void append_pin(void* context, coblob_key name, uint64_t generation, uint64_t ttl_ns) {
  append_entry(context, name, ttl_ns > 0 ? generation : 0);
}

TEST_F(DatasetTest, CInterface) {
  coblob_client* client = nullptr;
  ASSERT_EQ(coblob_connect(get_nodes()[2].socket.c_str(), &client), COBLOB_OK);
  coblob_dataset* dataset = nullptr;
  const coblob_dataset_options options{.retained_generation_count = 1, .subscribe = true};
  ASSERT_EQ(coblob_open_dataset(client, name_.data(), name_.size(), &options, &dataset), COBLOB_OK);
  commit_values(writer_, {{"cleared", "1"}});

  coblob_transaction* transaction = nullptr;
  ASSERT_EQ(coblob_dataset_begin_transaction(dataset, &transaction), COBLOB_OK);
  EXPECT_EQ(coblob_transaction_clear(transaction), COBLOB_OK);
  EXPECT_EQ(coblob_transaction_put(transaction, "usd", 3, "12", 2), COBLOB_OK);
  EXPECT_EQ(coblob_transaction_put(transaction, "dem", 3, nullptr, 0), COBLOB_OK);
  EXPECT_EQ(coblob_transaction_delete(transaction, "dem", 3), COBLOB_OK);
  coblob_buffer buffer;
  ASSERT_EQ(coblob_create_buffer(client, 100'000, &buffer), COBLOB_OK);
  EXPECT_EQ(coblob_transaction_publish(transaction, "eur", 3, &buffer), COBLOB_OK);
  uint64_t generation = 0;
  const uint64_t stale_generation = 0;
  const coblob_commit_options condition{&stale_generation};
  EXPECT_EQ(coblob_transaction_commit(transaction, &condition, &generation), COBLOB_VERSION_MISMATCH);
  EXPECT_EQ(generation, 1);
  EXPECT_EQ(coblob_transaction_upload_values(transaction, 0), COBLOB_OK);
  EXPECT_EQ(coblob_transaction_commit(transaction, nullptr, &generation), COBLOB_OK);
  EXPECT_EQ(generation, 2);
  coblob_release_transaction(transaction);

  ASSERT_EQ(coblob_dataset_pin_snapshot(dataset, "run", 3, 60'000'000'000, nullptr, nullptr), COBLOB_OK);
  EXPECT_EQ(coblob_dataset_renew_pin(dataset, "run", 3, 60'000'000'000, 0), COBLOB_OK);
  commit_values(writer_, {{"usd", "3"}});
  coblob_dataset_snapshot* snapshot = nullptr;
  ASSERT_EQ(coblob_dataset_wait_for_change(dataset, 2, 0, &snapshot), COBLOB_OK);
  EXPECT_EQ(coblob_snapshot_get_generation(snapshot), 3);
  coblob_release_snapshot(snapshot);
  const coblob_snapshot_options pinned{.pin = {"run", 3}};
  ASSERT_EQ(coblob_dataset_get_snapshot(dataset, &pinned, &snapshot), COBLOB_OK);
  std::string listing;
  EXPECT_EQ(coblob_snapshot_list(snapshot, nullptr, 0, append_entry, &listing), COBLOB_OK);
  EXPECT_EQ(coblob_dataset_list_pins(dataset, 0, append_pin, &listing), COBLOB_OK);
  EXPECT_EQ(listing, "eur:100000 usd:2 run:2 ");

  const coblob_key names[] = {{"usd", 3}, {"dem", 3}};
  coblob_view views[2];
  coblob_status statuses[2];
  EXPECT_EQ(coblob_snapshot_get_many(snapshot, names, 2, 0, views, statuses), COBLOB_OK);
  EXPECT_EQ(std::string_view(static_cast<const char*>(views[0].data), views[0].size), "12");
  EXPECT_EQ(statuses[1], COBLOB_NOT_FOUND);
  coblob_release_view(&views[0]);

  EXPECT_EQ(coblob_dataset_delete_pin(dataset, "run", 3, 0), COBLOB_OK);
  uint64_t deleted_count = 0;
  EXPECT_EQ(coblob_dataset_collect_garbage(dataset, 0, &deleted_count), COBLOB_OK);
  EXPECT_GE(deleted_count, 1);
  EXPECT_EQ(coblob_snapshot_get(snapshot, "usd", 3, 0, &views[0]), COBLOB_SNAPSHOT_EXPIRED);
  EXPECT_STREQ(coblob_get_status_name(COBLOB_SNAPSHOT_EXPIRED), "snapshot_expired");
  EXPECT_EQ(coblob_snapshot_get(nullptr, "usd", 3, 0, &views[0]), COBLOB_INVALID_ARGUMENT);
  EXPECT_EQ(coblob_snapshot_list(snapshot, nullptr, 0, nullptr, nullptr), COBLOB_INVALID_ARGUMENT);
  EXPECT_STREQ(coblob_get_last_error_message(), "visitor is NULL");
  EXPECT_EQ(coblob_close(client), COBLOB_OK);
  coblob_release_dataset(dataset);
  coblob_release_snapshot(snapshot);
}

}  // namespace
}  // namespace coblob::test
