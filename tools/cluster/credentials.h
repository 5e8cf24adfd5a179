// Issues the certificates of a cluster with the openssl program.
#pragma once

#include <filesystem>
#include <string>

namespace coblob::cluster {

inline constexpr const char* kAuthorityFileName = "ca.crt";
inline constexpr const char* kAuthorityKeyFileName = "ca.key";
inline constexpr const char* kCertificateFileName = "tls.crt";
inline constexpr const char* kPrivateKeyFileName = "tls.key";

enum class CertificateRole : uint8_t { kNode, kEtcdMember, kCacheNode };

bool is_ip_address(const std::string& host);

// Writes a self-signed certificate and its private key to authority_directory.
void create_certificate_authority(const std::filesystem::path& authority_directory);

// Writes a private key, a client and server certificate for host, and a copy of the authority's certificate to
// output_directory. host is an IP address or a DNS name. The certificate of kCacheNode is valid on any machine.
void issue_certificate(const std::filesystem::path& authority_directory, const std::string& host,
                       const std::filesystem::path& output_directory, CertificateRole role = CertificateRole::kNode);

}  // namespace coblob::cluster
