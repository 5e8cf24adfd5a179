#pragma once

#include "cluster/credentials.h"
#include "cluster/temporary_directory.h"
#include "platform/tls_files.h"

namespace coblob {

// A certificate authority in a temporary directory.
class TestCredentials {
 public:
  TestCredentials() { cluster::create_certificate_authority(get_directory()); }

  const std::filesystem::path& get_directory() const { return directory_.get_path(); }

  TlsFiles get_files(const std::string& host = "127.0.0.1",
                     cluster::CertificateRole role = cluster::CertificateRole::kNode) const {
    const std::filesystem::path directory = get_directory() / host;
    if (std::filesystem::create_directory(directory))
      cluster::issue_certificate(get_directory(), host, directory, role);
    return {directory / cluster::kAuthorityFileName, directory / cluster::kCertificateFileName,
            directory / cluster::kPrivateKeyFileName};
  }

 private:
  cluster::TemporaryDirectory directory_;
};

}  // namespace coblob
