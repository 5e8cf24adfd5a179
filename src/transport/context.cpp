#include "transport/context.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "platform/clock.h"

namespace coblob::transport {

bool TransportContext::log_warning(const std::string& text) {
  const Time now = read_clock();
  if (now < next_warning_time) return false;
  next_warning_time = now + std::chrono::seconds(1);
  handlers.log_warning(absl::CHexEscape(text));
  return true;
}

std::shared_ptr<PeerPath> TransportContext::get_path(NodeId peer) {
  std::shared_ptr<PeerPath>& path = paths[peer];
  if (!path) path = std::make_shared<PeerPath>();
  return path;
}

void TransportContext::report_failure(std::string_view remote_address, const ConnectionError& error) {
  if (error.get_cause() != FailureCause::kRejected) return;
  ++statistics.rejected_connection_count;
  log_warning(fmt::format("peer connection with {} rejected: {}", remote_address, error.what()));
}

std::string TransportContext::take_batch_buffer() {
  if (batch_buffers.empty()) return {};
  std::string buffer = std::move(batch_buffers.back());
  batch_buffers.pop_back();
  return buffer;
}

void TransportContext::recycle_batch_buffer(std::string buffer) {
  // No budget counts the capacity of a batch that waits for its peer.
  constexpr size_t kMaxCapacity = size_t{128} << 10;
  constexpr size_t kMaxBufferCount = 8;
  if (buffer.capacity() > kMaxCapacity || batch_buffers.size() == kMaxBufferCount) return;
  buffer.clear();
  batch_buffers.push_back(std::move(buffer));
}

}  // namespace coblob::transport
