#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

namespace coblob::daemon {

inline std::string read_file(const std::filesystem::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

inline void write_file(const std::filesystem::path& path, const std::string& contents) {
  std::ofstream(path) << contents;
}

inline auto throws_error_with(const std::string& text) {
  return testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(text));
}

class DirectoryFixture : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = testing::TempDir() + "coblob-daemon-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    directory_ = path;
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::filesystem::path directory_;
};

}  // namespace coblob::daemon
