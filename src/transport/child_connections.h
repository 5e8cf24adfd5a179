#pragma once

#include <map>

#include "transport/connector.h"
#include "transport/frame_connection.h"

namespace coblob::transport {

// The connections between cache-only nodes and their parents, on either side. Unlike those of FrameRouter, none is
// replaced after a failure, so its frames arrive once and in order. The protocol bounds what each of them queues.
class ChildConnections {
 public:
  ChildConnections(TransportContext& context, Connector& connector) : context_(context), connector_(connector) {}
  ~ChildConnections();

  void connect_to_parent(StreamId id, const std::string& address);
  void accept_child(PeerStream accepted);
  void send_frame(StreamId id, ByteSpan frame);
  void close_stream(StreamId id);
  void flush();

 private:
  struct Link final : FrameConnection::Owner {
    Link(ChildConnections& all_connections, StreamId stream_id) : connections(all_connections), id(stream_id) {}

    std::string take_batch(const FrameConnection& /*connection*/) override { return std::exchange(batch, {}); }
    void remove_connection(const FrameConnection& /*connection*/) override;
    void report_stall_state(const FrameConnection& /*connection*/) override {}
    void report_packet_loss(const FrameConnection& /*connection*/) override {}

    ChildConnections& connections;
    const StreamId id;
    std::shared_ptr<FrameConnection> connection;  // Null until the handshake has succeeded.
    std::shared_ptr<AttemptState> attempt = std::make_shared<AttemptState>();
    std::string batch;
  };

  void start_connection(Link& link, PeerStream peer);

  TransportContext& context_;
  Connector& connector_;
  std::map<StreamId, Link> links_;
  std::vector<StreamId> unflushed_ids_;
  StreamId last_accepted_id_ = 0;
};

}  // namespace coblob::transport
