#include "cluster/credentials.h"

#include <asio/ip/address.hpp>

#include "cluster/process.h"
#include "platform/tls_files.h"

namespace coblob::cluster {
namespace {

constexpr size_t kMaxCommonNameSize = 64;
// An object identifier from a UUID. etcd accepts every certificate of the authority whose usage includes clientAuth.
constexpr const char* kCacheNodeKeyUsage = "2.25.194437086660406654546576132147812867686";

// openssl creates the key file with mode 0600.
void create_certificate(const std::filesystem::path& certificate_path, const std::filesystem::path& key_path,
                        const CommandLine& extra_arguments) {
  CommandLine command = {
      "openssl", "req",   "-x509", "-config", "/dev/null", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
      "-noenc",  "-days", "3650"};
  command.insert(command.end(), {"-out", certificate_path, "-keyout", key_path});
  command.insert(command.end(), extra_arguments.begin(), extra_arguments.end());
  run_command(command);
}

}  // namespace

bool is_ip_address(const std::string& host) {
  asio::error_code error;
  asio::ip::make_address(host, error);
  return !error && host.find('%') == std::string::npos;
}

void create_certificate_authority(const std::filesystem::path& authority_directory) {
  create_certificate(authority_directory / kAuthorityFileName, authority_directory / kAuthorityKeyFileName,
                     {"-subj=/CN=coblob certificate authority", "-addext=basicConstraints=critical,CA:TRUE,pathlen:0",
                      "-addext=keyUsage=critical,keyCertSign"});
}

void issue_certificate(const std::filesystem::path& authority_directory, const std::string& host,
                       const std::filesystem::path& output_directory, CertificateRole role) {
  CommandLine arguments = {"-CA",
                           authority_directory / kAuthorityFileName,
                           "-CAkey",
                           authority_directory / kAuthorityKeyFileName,
                           "-addext=basicConstraints=critical,CA:FALSE",
                           "-addext=keyUsage=critical,digitalSignature"};
  std::string unit = role == CertificateRole::kEtcdMember ? std::string("/OU=") + kEtcdOrganizationalUnit : "";
  if (role == CertificateRole::kCacheNode) {
    unit = std::string("/OU=") + kCacheOrganizationalUnit;
    arguments.push_back(std::string("-addext=extendedKeyUsage=") + kCacheNodeKeyUsage);
  } else {
    arguments.emplace_back("-addext=extendedKeyUsage=serverAuth,clientAuth");
    arguments.push_back(std::string("-addext=subjectAltName=") + (is_ip_address(host) ? "IP:" : "DNS:") + host);
  }
  arguments.push_back("-subj=" + unit + "/CN=" + host.substr(0, kMaxCommonNameSize));
  create_certificate(output_directory / kCertificateFileName, output_directory / kPrivateKeyFileName, arguments);
  std::filesystem::copy_file(authority_directory / kAuthorityFileName, output_directory / kAuthorityFileName,
                             std::filesystem::copy_options::overwrite_existing);
}

}  // namespace coblob::cluster
