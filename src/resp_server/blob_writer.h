// The writes of the gateway. They use two fields of the worker protocol that Client does not expose.
#pragma once

#include "coblob/client.h"
#include "resp_server/arguments.h"

namespace coblob::resp {

struct BlobWrite {
  enum class Kind : uint8_t { kPut, kSetExpiry, kRemove };

  Kind kind = Kind::kPut;
  std::string_view value;
  Expiry expiry;         // Replaces options.ttl.
  WriteOptions options;  // options.timeout is required.
  // With options.if_absent and unless it is 0, the write also fails if the key may have been deleted after this
  // version.
  uint64_t absence_version = 0;
};

Outcome write_blob(const Client& client, std::string_view key, const BlobWrite& write);

}  // namespace coblob::resp
