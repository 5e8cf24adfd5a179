#pragma once

#include "client_fixture.h"
#include "cluster/local_cluster.h"
#include "cluster/temporary_directory.h"
#include "coblob/dataset.h"

namespace coblob::test {

// All tests share one cluster, and each has a dataset of its own name.
class DatasetTest : public ::testing::Test {
 protected:
  using Contents = std::map<std::string, std::string>;

  static const std::vector<cluster::NodeRecord>& get_nodes() {
    static const struct Cluster {
      ~Cluster() { handle.destroy(); }
      cluster::TemporaryDirectory directory;
      cluster::LocalCluster handle = cluster::LocalCluster::start(
          {.directory = directory.get_path(), .node_count = 4, .memory_bytes = 1 << 30, .owner_pid = getpid()});
      std::vector<cluster::NodeRecord> nodes = handle.get_nodes();
    } instance;
    return instance.nodes;
  }

  template <typename T>
  static T require_value(Result<T> result) {
    if (!result) throw std::runtime_error(result.get_message());
    return std::move(*result);
  }

  static Client connect_to_node(size_t index) { return require_value(Client::connect(get_nodes().at(index).socket)); }

  static uint64_t commit_values(const Dataset& dataset, const Contents& values) {
    const Transaction transaction = dataset.begin_transaction();
    for (const auto& [name, value] : values) EXPECT_STATUS(transaction.put(name, value), Status::kOk);
    return require_value(transaction.commit());
  }

  static Contents read_contents(const DatasetSnapshot& snapshot) {
    Contents contents;
    for (const DatasetEntry& entry : snapshot.list()) {
      contents[entry.key] = require_value(snapshot.get(entry.key)).get_text();
      EXPECT_EQ(entry.size, contents[entry.key].size());
    }
    return contents;
  }

  Dataset open_dataset(const Client& client, const DatasetOptions& options = {}) const {
    return require_value(client.open_dataset(name_, options));
  }

  // Returns the keys of the stored parts that have size bytes.
  std::vector<std::string> list_parts(size_t size) const {
    std::vector<std::string> keys;
    for (const ListEntry& entry : require_value(reader_client_.list(name_ + "/", {.limit = 10'000})).entries) {
      if (entry.size == size) keys.push_back(entry.key);
    }
    return keys;
  }

  // A collection in the background would change the counts of explicit ones.
  void SetUp() override { ASSERT_OK(writer_client_.put(name_ + "/.dataset/timer", "")); }
  void enable_automatic_collections() const { ASSERT_OK(writer_client_.remove(name_ + "/.dataset/timer")); }

  static inline int test_count_ = 0;
  const std::string name_ = std::to_string(++test_count_);
  Client writer_client_ = connect_to_node(0);
  Client reader_client_ = connect_to_node(1);
  const Dataset writer_ = open_dataset(writer_client_, {.collection_interval = 1h});
  const Dataset reader_ = open_dataset(reader_client_);
};

}  // namespace coblob::test
