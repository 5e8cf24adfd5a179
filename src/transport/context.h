#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <asio/io_context.hpp>
#include <memory>
#include <vector>

#include "transport/connection_error.h"
#include "transport/options.h"
#include "transport/peer_path.h"

namespace coblob::transport {

// The most bytes that one event of the control thread reads from or writes to a connection.
inline constexpr size_t kMaxControlReadSize = size_t{64} << 10;
inline constexpr size_t kMaxControlWriteSize = size_t{256} << 10;

// What the components of one Transport share. Control thread only.
struct TransportContext {
  using ReadBuffer = std::array<std::byte, kMaxControlReadSize>;

  // Escapes text. Discards it and returns false if a warning was logged within the last second.
  bool log_warning(const std::string& text);
  // Counts and logs error if it is a rejection. Other failures are routine.
  void report_failure(std::string_view remote_address, const ConnectionError& error);
  std::shared_ptr<PeerPath> get_path(NodeId peer);
  // The buffer of a written batch serves the next one, which then needs no allocation and is in the CPU cache.
  std::string take_batch_buffer();
  void recycle_batch_buffer(std::string buffer);

  asio::io_context& io_context;
  TransportOptions options;
  NodeId local_id = kNoNode;
  TransportHandlers handlers;
  TransportStatistics statistics;
  absl::flat_hash_map<NodeId, std::shared_ptr<PeerPath>> paths;
  Time next_warning_time{};
  std::vector<std::string> batch_buffers;
  std::unique_ptr<ReadBuffer> read_buffer = std::make_unique_for_overwrite<ReadBuffer>();  // For all connections.
};

}  // namespace coblob::transport
