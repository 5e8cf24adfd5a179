#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <set>

#include "test_workload.h"

namespace coblob::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Workload, AppliesDefaults) {
  const Workload workload = make_workload();
  EXPECT_EQ(workload.tick, kMillisecond);
  EXPECT_EQ(workload.cache_bytes_per_node, std::nullopt);
  const Group& group = workload.groups.at(0);
  EXPECT_EQ(group.zipf_exponent, 0);
  EXPECT_EQ(group.burst_period, 0);
  EXPECT_FALSE(group.creates_keys || group.copies_values || group.preload_cache);
}

TEST(Workload, ParsesEveryFileOfTheProject) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(WORKLOAD_DIRECTORY)) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_EQ(read_workload(entry.path(), {}).name, entry.path().stem());
    ++file_count;
  }
  EXPECT_GE(file_count, 4);
}

TEST(Workload, IgnoresByteOrderMarkAndCarriageReturns) {
  const std::string text = "\xef\xbb\xbf" + absl::StrReplaceAll(std::string(kMinimalWorkload), {{"\n", "\r\n"}});
  EXPECT_EQ(parse_workload(text, "windows.toml", {}).canonical_text, make_workload().canonical_text);
}

TEST(Workload, OverridesSelectGroupsByNameOrIndex) {
  const Workload workload =
      make_workload({"nodes=8", "tick_ms=0.5", "group.first.size_bytes.max=1e6", "group[0].read_mode=copy",
                     "group.first.read_consistency=linearizable", "groups.first.blob_count_per_node=10",
                     "group.0.writes_per_second_per_node=2.5"});
  const Group& group = workload.groups.at(0);
  EXPECT_EQ(workload.tick, 500 * kMicrosecond);
  EXPECT_EQ(group.max_size, 1'000'000);
  EXPECT_TRUE(group.copies_values);
  EXPECT_TRUE(group.is_linearizable);
  EXPECT_EQ(group.blob_count, 80);
  EXPECT_EQ(group.writes_per_second, 20);
}

TEST(Workload, ErrorNamesFileLineFieldAndValue) {
  const std::string text = absl::StrReplaceAll(std::string(kMinimalWorkload), {{"= 103", "= -4"}});
  EXPECT_THAT(
      [&] { parse_workload(text, "bad.toml", {}); },
      ThrowsMessage<std::runtime_error>(testing::MatchesRegex(R"(bad.toml:10: group\[0\].blob_count .* is -4)")));
}

TEST(Workload, RejectsInvalidFields) {
  const std::vector<std::pair<std::string, std::string>> expected_errors = {
      {"nodes=2", "nodes must be an integer from 3"},
      {"nodes=4.5", "but is 4.5"},
      {"nodes=true", "but is true"},
      {"seed=", "lacks the required field seed"},
      {"node=4", "\"node\" is not a field"},
      {"duration_seconds=nan", "duration_seconds must be a number"},
      {"nodes", "expected PATH=VALUE"},
      {"nodes.count=1", "is not a table"},
      {"group.second.blob_count=1", "no element has the name or index \"second\""},
      {"group.first=", "group must have 1 to"},
      {"group.first.blob_count=", "exactly one of blob_count and blob_count_per_node"},
      {"group.first.size_bytes.max=100", "size_bytes.max must be an integer from 512"},
      {"group.first.size_bytes.max=268435457", "to 268435456"},
      {"group.first.reader_nodes=5", "nodes - 1 = 4"},
      {"group.first.write_mode=append", R"(one of "overwrite", "create")"},
      {"fault=[{kind='kill', at_seconds=1, duration_seconds=1, nodes=[5]}]", "nodes[0] must be an integer from 0 to 4"},
      {"fault=[{kind='kill', at_seconds=10, duration_seconds=1, nodes=[1]}]", "at_seconds must be below"},
      {"fault=[{kind='cut_link', at_seconds=1, duration_seconds=1, nodes=[1]}]", "the two ends"},
      {"fault=[{kind='kill', at_seconds=1, duration_seconds=1, nodes='any'}]", R"("all", "cache" or an array)"},
      {"fault=[{kind='slow_cpu', at_seconds=1, duration_seconds=1, nodes=[1]}]", "lacks the required field cores"},
      {"fault=[{kind='packet_loss', percent=101}]", "percent must be a number from 0 to 100"},
      {"fault=[{kind='kill', queue_ms=20}]", R"(queue_ms requires kind = "limit_bandwidth")"},
  };
  for (const auto& entry : expected_errors) {
    EXPECT_THAT([&] { make_workload({entry.first}); }, ThrowsMessage<std::runtime_error>(HasSubstr(entry.second)));
  }
}

TEST(Workload, BandwidthLimitCoversAllNodesWithTheDefaultQueue) {
  const Fault fault =
      make_workload(
          {"fault=[{kind='limit_bandwidth', nodes='all', mbit_per_second=50, at_seconds=1, duration_seconds=1}]"})
          .faults.at(0);
  EXPECT_THAT(fault.nodes, testing::ElementsAre(0, 1, 2, 3, 4));
  EXPECT_EQ(fault.bandwidth_limit, (cluster::BandwidthLimit{50, 200}));
}

TEST(Workload, RandomFaultsDependOnTheSeedAndOverlapAtMostInPairs) {
  const auto generate_faults = [](const std::string& seed) {
    return make_workload({"duration_seconds=2000", "seed=" + seed,
                          "random_faults={mean_gap_seconds=2, duration_seconds={min=1, max=5}}"})
        .faults;
  };
  const std::vector<Fault> faults = generate_faults("1");
  EXPECT_EQ(faults, generate_faults("1"));
  EXPECT_NE(faults, generate_faults("2"));
  std::set<FaultKind> kinds;
  for (const Fault& fault : faults) {
    kinds.insert(fault.kind);
    const auto is_active = [&](const Fault& other) { return other.start <= fault.start && fault.start <= other.end; };
    EXPECT_LE(std::ranges::count_if(faults, is_active), 2);
  }
  EXPECT_EQ(kinds.size(), kFaultKindNames.size() - 1);
  EXPECT_FALSE(kinds.contains(FaultKind::kDelay));
}

}  // namespace
}  // namespace coblob::bench
