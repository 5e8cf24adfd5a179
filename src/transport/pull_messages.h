// On a bulk connection, the initiator sends one PullRequest at a time. The acceptor responds with kValueMissing, or
// with kValueFollows and the bytes from offset on, in chunks that each follow a ChunkSize. An empty chunk shows that
// the acceptor is alive and waits for bytes itself. It closes the connection if it cannot finish.
#pragma once

#include <string_view>

#include "base/value.h"

namespace coblob::transport {

struct PullRequest {
  ValueId id;
  uint64_t size = 0;
  uint64_t offset = 0;
};
inline constexpr size_t kEncodedPullRequestSize =
    sizeof(ValueId::origin) + sizeof(ValueId::sequence) + sizeof(PullRequest::size) + sizeof(PullRequest::offset);

using ChunkSize = uint32_t;

inline constexpr std::string_view kValueFollows = "+";
inline constexpr std::string_view kValueMissing = "-";

}  // namespace coblob::transport
