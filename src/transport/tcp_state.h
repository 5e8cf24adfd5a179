// The kernel's state and tuning of a TCP socket.
#pragma once

#include "base/types.h"

namespace coblob::transport {

struct TcpState {
  Duration smoothed_round_trip{};
  Duration min_round_trip{};
  uint64_t acknowledged_bytes = 0;
  uint64_t unacknowledged_bytes = 0;  // Includes those that have not been sent.
  uint64_t retransmission_count = 0;  // Of segments.
  uint64_t duplicate_count = 0;       // The segments that the peer reports to have received twice.
  bool has_unacknowledged_bytes = false;
  bool is_awaiting_peer = false;  // A segment or a probe is unacknowledged.
};

// Throws ConnectionError.
TcpState read_tcp_state(int descriptor);
// Cheaper than read_tcp_state. Also true if the socket has failed.
bool has_unacknowledged_bytes(int descriptor);

// Lets a lost segment be retransmitted earlier than by default. The kernel may not support all of it.
void shorten_retransmission_timeouts(int descriptor);

// Raises the limit of the receive buffer at once. On a long path, the kernel's own tuning can stay at two segments when
// the receiver also sends.
void enlarge_receive_buffer(int descriptor);

}  // namespace coblob::transport
