#include <gtest/gtest.h>

#include "base/operations.h"
#include "simulator/object_format.h"
#include "simulator/trace_filter.h"

namespace coblob::simulator {
namespace {

TEST(TraceTest, FormatsFieldNamesEnumeratorsAndVersions) {
  const WriteOperation operation{"a\n", nullptr, WriteCondition::kIfVersion, make_version(Epoch{2}, 7), 1500us, 1s};
  EXPECT_EQ(format_object(operation),
            R"(WriteOperation{key="a\n" value=null condition=kIfVersion expected_version=2.7 )"
            "time_to_live=1.500ms timeout=1000.000ms expiry_time=0.000ms is_durable=false "
            "attributes=WriteAttributes{kept_part=kNone is_evictable=none frees_memory=false}}");
}

TEST(TraceTest, KeyFilterKeepsItsKeyItsShardAndFaults) {
  const TraceFilter filter({.node = {.cluster = {.shard_count = 1}}, .keys = {"a", "b"}}, "a", std::nullopt);
  EXPECT_TRUE(filter.accepts_line(R"(Fetch{shard=0 key="a"})"));
  EXPECT_FALSE(filter.accepts_line(R"(Fetch{shard=0 key="b"})"));
  EXPECT_TRUE(filter.accepts_line("Grant{shard=0}"));
  EXPECT_FALSE(filter.accepts_line("Heartbeat{}"));
  EXPECT_TRUE(filter.accepts_line("cluster: n1 crashes"));
}

TEST(TraceTest, FilterRejectsUnknownKeyAndShard) {
  const SimulationConfig config{.keys = {"a"}};
  EXPECT_THROW(TraceFilter(config, "b", std::nullopt), std::invalid_argument);
  EXPECT_THROW(TraceFilter(config, std::nullopt, ShardId{config.node.cluster.shard_count}), std::invalid_argument);
}

}  // namespace
}  // namespace coblob::simulator
