#include "protocol/coherence/absence_versions.h"

#include <gtest/gtest.h>

namespace coblob::protocol {
namespace {

TEST(AbsenceVersionsTest, CoversForgottenDeletesAndNewEpochs) {
  AbsenceVersions versions;
  Version commit_version = 10;
  EXPECT_EQ(versions.get_version("absent", Epoch{1}, commit_version), 10);
  versions.record_delete("deleted", ++commit_version);
  EXPECT_EQ(versions.get_version("absent", Epoch{1}, commit_version), 10);
  for (size_t index = 0; index < 2 * AbsenceVersions::kMaxDeleteCount; ++index) {
    versions.record_delete(std::to_string(index), ++commit_version);
    ASSERT_EQ(versions.get_version(std::to_string(index), Epoch{1}, commit_version), commit_version);
    ASSERT_GE(versions.get_version("deleted", Epoch{1}, commit_version), 11);
  }
  EXPECT_EQ(versions.get_version("absent", Epoch{2}, commit_version), commit_version);
}

}  // namespace
}  // namespace coblob::protocol
