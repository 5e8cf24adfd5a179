#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "platform/tls_files.h"

namespace coblob::transport {

using TlsContext = std::shared_ptr<SSL_CTX>;

// Creates a TLS 1.3 context for both roles that requires a peer certificate signed by the CA.
// Throws std::runtime_error, naming the file, if one is unusable.
TlsContext create_tls_context(const TlsFiles& files);

// The callback of SSL_CTX_set_verify. The CA also signs the certificates of the etcd members, which must have no access
// to blobs.
int verify_peer_certificate(int is_valid, X509_STORE_CTX* store);

bool is_cache_certificate(const X509* certificate);

// Describes the oldest error in the calling thread's OpenSSL error queue, and clears the queue.
std::string take_tls_error();

}  // namespace coblob::transport
