#pragma once

#include <cstdlib>
#include <filesystem>

#include "cluster/credentials.h"
#include "platform/system_error.h"
#include "platform/tls_files.h"

namespace coblob {

// A certificate authority in a temporary directory.
class TestCredentials {
 public:
  TestCredentials() {
    std::string path = std::filesystem::temp_directory_path() / "coblob-test-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) throw_errno("mkdtemp");
    directory_ = path;
    cluster::create_certificate_authority(directory_);
  }
  TestCredentials(const TestCredentials&) = delete;
  TestCredentials& operator=(const TestCredentials&) = delete;
  ~TestCredentials() { std::filesystem::remove_all(directory_); }

  const std::filesystem::path& get_directory() const { return directory_; }

  TlsFiles get_files(const std::string& host = "127.0.0.1") const {
    const std::filesystem::path directory = directory_ / host;
    if (std::filesystem::create_directory(directory)) cluster::issue_certificate(directory_, host, directory);
    return {directory / cluster::kAuthorityFileName, directory / cluster::kCertificateFileName,
            directory / cluster::kPrivateKeyFileName};
  }

 private:
  std::filesystem::path directory_;
};

}  // namespace coblob
