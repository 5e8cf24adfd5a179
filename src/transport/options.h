#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"
#include "platform/tls_files.h"

namespace coblob::transport {

// A cache-only node has no NodeId, so it names itself in its handshakes by a random number above all of them.
inline constexpr uint32_t kMinCacheNodeId = uint32_t{1} << 31;
constexpr NodeId make_cache_node_id(uint32_t random_number) { return NodeId{random_number | kMinCacheNodeId}; }
constexpr bool is_cache_node_id(NodeId node) { return node >= kMinCacheNodeId; }

struct TransportOptions {
  bool accepts_connections = true;  // False on a cache-only node, which has neither of the next two addresses.
  std::string listen_address = "127.0.0.1:0";  // HOST:PORT or [IPV6]:PORT. Port 0 selects a free port.
  std::string advertised_address;              // What peers connect to. Empty means the bound address.
  std::string cluster_name;                    // A peer with another name is refused.
  uint32_t wire_version = 0;                   // A peer with another version is refused.
  std::optional<TlsFiles> tls;                 // Admits any certificate that the CA signed; names are not compared.

  size_t max_frame_size = size_t{16} << 20;
  size_t max_peer_queue_bytes = size_t{16} << 20;
  size_t max_total_queue_bytes = size_t{256} << 20;
  size_t max_bulk_thread_count = 4;
  int handshake_nice_increment = 0;  // For the threads of TLS handshakes, on which heartbeats and leases wait.

  // These two only free resources, so they exceed any queueing delay.
  Duration connect_timeout = std::chrono::seconds(5);           // For TCP, and for silence in the handshake.
  Duration acknowledgement_timeout = std::chrono::seconds(10);  // TCP_USER_TIMEOUT of control connections.
  // After this much silence, a pull fails and a control connection gets a replacement. Both allow for the round trip.
  Duration stall_timeout = std::chrono::milliseconds(500);
  Duration bulk_idle_timeout = std::chrono::seconds(30);
};

// All handlers run on the control thread, never inside a call to the Transport, and may call the Transport.
struct TransportHandlers {
  // frame is valid during the call. Returning false (a malformed frame) closes the connection.
  std::function<bool(NodeId sender, ByteSpan frame)> receive_frame;
  // The address of peer refused a connection or answered as another incarnation.
  std::function<void(NodeId peer)> report_peer_refused;
  // Rate-limited. text is printable ASCII.
  std::function<void(std::string_view text)> log_warning;
  // Returns what this node sends in each handshake, and answers to a peer's probe_address. At most 2 KiB.
  std::function<std::string()> get_greeting = [] { return ""; };
  // Returns why the peer that sent greeting is rejected, or an empty string.
  std::function<std::string(NodeId peer, ByteSpan greeting)> find_peer_fault = [](NodeId, ByteSpan) { return ""; };
  // Returns the name of a node for a warning.
  std::function<std::string(NodeId node)> get_node_name = [](NodeId node) { return std::to_string(node); };
  // The streams between cache-only nodes and their parents. Returning false (a malformed frame) closes the stream.
  std::function<bool(StreamId stream, ByteSpan frame)> receive_stream_frame = [](StreamId, ByteSpan) { return false; };
  // Not after Transport::close_stream. is_rejection: the handshake has found bad credentials, or another cluster.
  std::function<void(StreamId stream, const std::string& cause, bool is_rejection)> report_stream_closed =
      [](StreamId, const std::string&, bool) {};
};

struct TransportStatistics {
  uint64_t sent_frame_count = 0;
  uint64_t sent_frame_bytes = 0;
  uint64_t socket_write_count = 0;  // Writes to control connections; one can carry many frames.
  uint64_t received_frame_count = 0;
  uint64_t received_frame_bytes = 0;
  uint64_t dropped_frame_count = 0;        // The queue was full, the peer unknown or the frame above max_frame_size.
  uint64_t rejected_connection_count = 0;  // Bad credentials, another cluster or version, or malformed input.
  uint64_t pulled_value_bytes = 0;
  uint64_t served_value_bytes = 0;
  uint64_t failed_pull_count = 0;
  uint64_t control_connection_count = 0;  // Gauge.
  uint64_t queued_bytes = 0;              // Gauge.
};

}  // namespace coblob::transport
