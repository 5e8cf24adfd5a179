#include <gmock/gmock.h>

#include <set>

#include "bench/machine.h"
#include "bench/memory_plan.h"
#include "test_workload.h"

namespace coblob::bench {
namespace {

TEST(GroupLayout, ReaderNodesAreDistinctExcludeTheWriterAndMatchTheReadableLists) {
  const Workload workload = make_workload();
  const GroupLayout layout(workload, 0);
  std::vector<std::vector<BlobId>> expected_blobs(workload.node_count);
  for (BlobId blob = 0; blob < layout.get_group().blob_count; ++blob) {
    const std::set nodes{layout.get_writer_node(blob), layout.get_reader_node(blob, 0),
                         layout.get_reader_node(blob, 1)};
    EXPECT_EQ(nodes.size(), 3);
    for (const uint32_t index : {0, 1}) expected_blobs[layout.get_reader_node(blob, index)].push_back(blob);
  }
  for (uint32_t node = 0; node < workload.node_count; ++node) {
    EXPECT_EQ(layout.list_readable_blobs(node), expected_blobs[node]);
  }
}

TEST(GroupLayout, ReadersOnCacheOnlyNodesMatchTheReadableLists) {
  for (const char* setting : {"cache_node_blob_count=3", "node_role=cache", "reader_nodes=all"}) {
    const Workload workload = make_workload({"cache_nodes=23", std::string("group.first.") + setting});
    const GroupLayout layout(workload, 0);
    std::vector<std::vector<BlobId>> expected_blobs(workload.node_count);
    for (BlobId blob = 0; blob < layout.get_group().blob_count; ++blob) {
      EXPECT_EQ(layout.get_writer_node(blob) >= workload.storage_node_count, layout.get_group().is_on_cache_nodes);
      for (uint32_t index = 0; index < layout.get_reader_count(blob); ++index)
        expected_blobs.at(layout.get_reader_node(blob, index)).push_back(blob);
    }
    for (uint32_t node = 0; node < workload.node_count; ++node)
      EXPECT_EQ(layout.list_readable_blobs(node), expected_blobs[node]) << setting << ", node " << node;
    EXPECT_FALSE(expected_blobs.back().empty()) << setting;
  }
}

TEST(GroupLayout, InitialRowsCoverEachBlobOnce) {
  for (const int blob_count : {1, 5, 103}) {
    const Workload workload = make_workload({"group.first.blob_count=" + std::to_string(blob_count)});
    const GroupLayout layout(workload, 0);
    std::vector<int> load_counts(blob_count);
    for (uint32_t node = 0; node < workload.node_count; ++node) {
      for (uint64_t row = 0; row < layout.get_initial_row_count(node); ++row) {
        EXPECT_EQ(layout.get_writer_node(layout.get_blob(node, row)), node);
        ++load_counts.at(layout.get_blob(node, row));
      }
    }
    EXPECT_THAT(load_counts, testing::Each(1));
  }
}

TEST(GroupLayout, SizesAreLogUniform) {
  const GroupLayout layout(make_workload({"group.first.size_bytes={min=1000, max=10000000}"}), 0);
  std::vector<double> counts_by_decade(4);
  for (BlobId blob = 0; blob < 40'000; ++blob)
    ++counts_by_decade.at(static_cast<size_t>(std::log10(layout.get_size(blob))) - 3);
  EXPECT_THAT(counts_by_decade, testing::Each(testing::DoubleNear(10'000, 400)));
}

TEST(Machine, WriteRatesOfTheNodesAddUpToTheZipfDistributionOfTheGroup) {
  Machine machine(make_workload({"group.first.write_zipf_exponent=1"}), {.sockets = std::vector<std::string>(5)}, 0);
  std::vector<double> rates(103);
  for (uint32_t node = 0; node < 5; ++node) {
    const GroupAccess& access = machine.get_access(node, 0);
    uint64_t row = 0;
    for (const double probability : access.write_targets->probabilities()) {
      rates.at(machine.get_layouts()[0].get_blob(node, row++)) = probability * access.writes_per_second;
    }
  }
  EXPECT_NEAR(std::reduce(rates.begin(), rates.end()), 50, 1e-6);
  for (size_t index = 0; index < rates.size(); ++index) EXPECT_NEAR(rates[index] * (index + 1), rates[0], 1e-6);
}

TEST(ReadSet, NewestBlobIsTheMostPopularAndReplacesTheOldest) {
  ReadSet read_set({12, 11, 10});
  read_set.push_blob(13);
  const uint32_t slot = read_set.push_blob(14);
  EXPECT_EQ(slot, read_set.get_slot(0));
  for (uint32_t rank = 0; rank < 3; ++rank) EXPECT_EQ(read_set.get_blob(read_set.get_slot(rank)), 14 - rank);
}

TEST(MemoryPlan, SurvivorsOfTwoFailuresHoldAllReplicas) {
  const MemoryPlan plan = plan_memory(
      make_workload({"nodes=12", "group.first.blob_count=12000", "group.first.size_bytes={min=1e6, max=1e6}"}));
  EXPECT_THAT(plan.replicas, testing::AllOf(testing::Gt(3.6e9), testing::Lt(8e9)));
  EXPECT_THAT(plan.cache, testing::AllOf(testing::Gt(2e9), testing::Lt(3e9)));
  EXPECT_EQ(plan_memory(make_workload({"cache_bytes_per_node=1000000"})).cache, 1'000'000);
  EXPECT_EQ(plan_memory(make_workload({"cache_bytes_per_node=0"})).cache, 1);
}

}  // namespace
}  // namespace coblob::bench
