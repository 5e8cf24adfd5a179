// The password and the TLS context of the gateway.
#pragma once

#include <array>
#include <optional>

#include "transport/tls_context.h"

namespace coblob::resp {

// Returns the password in the content of a file: one UTF-8 line, without a byte order mark and surrounding white space.
// Throws std::runtime_error.
std::string parse_password(std::string_view content);

class Credentials {
 public:
  // An empty path disables the feature. Throws std::runtime_error, naming the option, if a file is unusable.
  Credentials(const std::string& password_file, const TlsFiles& tls_files);

  bool has_password() const { return password_digest_.has_value(); }
  // Its time does not depend on the password.
  bool is_correct_password(std::string_view candidate) const;
  // Returns nullptr without TLS.
  SSL_CTX* get_tls_context() const { return tls_context_.get(); }

 private:
  std::optional<std::array<unsigned char, 32>> password_digest_;
  transport::TlsContext tls_context_;
};

}  // namespace coblob::resp
