#include "protocol/replication/salvaged_versions.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace coblob::protocol {
namespace {

TEST(SalvagedVersionsTest, KeepsTheOrderWithinTheResetEpoch) {
  constexpr Epoch kResetEpoch{9};
  for (const size_t count : {1, 511, 512, 513, 1024, 100'000}) {
    std::vector<Version> versions;
    for (size_t index = 0; index < count; ++index)
      versions.push_back(make_version(static_cast<Epoch>(1 + index % 8), index));
    std::ranges::shuffle(versions, std::mt19937_64(count));
    const SalvagedVersions salvaged_versions(kResetEpoch, versions);
    std::ranges::sort(versions);
    std::map<Version, size_t> blob_counts;
    Version previous_version = make_version(kResetEpoch, SalvagedVersions::kFirstSequence);
    for (const Version version : versions) {
      const Version new_version = salvaged_versions.map_version(version);
      ASSERT_GE(new_version, std::exchange(previous_version, new_version)) << count;
      ASSERT_LE(++blob_counts[new_version], 1 + count / 20) << count;
    }
    EXPECT_LE(previous_version, make_version(kResetEpoch, kMaxVersionSequence)) << count;
  }
}

}  // namespace
}  // namespace coblob::protocol
