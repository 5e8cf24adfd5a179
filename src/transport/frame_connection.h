#pragma once

#include <asio/steady_timer.hpp>
#include <memory>
#include <optional>

#include "transport/context.h"
#include "transport/edge_watcher.h"
#include "transport/framing.h"
#include "transport/loss_detector.h"
#include "transport/stream.h"

namespace coblob::transport {

// One established control connection. Each event makes at most one read or one write, of bounded size, so that a busy
// connection takes turns with the others.
class FrameConnection : public std::enable_shared_from_this<FrameConnection> {
 public:
  class Owner {
   public:
    // Returns the next whole frames to write, or an empty string.
    virtual std::string take_batch(const FrameConnection& connection) = 0;
    // Reports that connection has failed and is closed.
    virtual void remove_connection(const FrameConnection& connection) = 0;
    // Reports the result of each check of is_stalled, while it is true and once afterwards.
    virtual void report_stall_state(const FrameConnection& connection) = 0;
    // Reports that the network has lost a segment of connection, which TCP has repeated.
    virtual void report_packet_loss(const FrameConnection& connection) = 0;

   protected:
    ~Owner() = default;
  };

  FrameConnection(TransportContext& context, Owner& owner, NodeId peer, StreamPointer stream);

  NodeId get_peer() const { return peer_; }
  // True if the peer's kernel has acknowledged nothing for stall_timeout. That needs no retransmission, because after a
  // long queue the first one can take 10 s.
  bool is_stalled() const { return stalled_check_count_ > kChecksPerStallTimeout; }
  // True if the peer's kernel has acknowledged all written bytes.
  bool is_acknowledged() const { return !has_unacknowledged_bytes(stream_->get_descriptor()); }
  Duration get_round_trip() const { return path_->get_round_trip(); }
  // receive_frame then replaces TransportHandlers::receive_frame.
  void set_frame_handler(std::function<bool(ByteSpan)> receive_frame) { receive_frame_ = std::move(receive_frame); }
  void start();
  // Writes the owner's batches, unless a write is already pending.
  void flush();
  // After this call, the connection uses neither its context nor its owner.
  void close();

 private:
  static constexpr int kChecksPerStallTimeout = 2;

  using Step = void (FrameConnection::*)();

  void run_step(Step step);
  auto bind_step(Step step) {
    return [self = shared_from_this(), step] { self->run_step(step); };
  }
  void configure_socket();
  void read_frames();
  void write_batch();
  void schedule_progress_check();
  void check_progress();

  TransportContext& context_;
  Owner& owner_;
  NodeId peer_;
  std::shared_ptr<PeerPath> path_;
  StreamPointer stream_;  // Null once closed.
  std::optional<EdgeWatcher> watcher_;
  FrameParser parser_;
  std::function<bool(ByteSpan)> receive_frame_;
  std::string batch_;  // Not empty while a write is pending.
  size_t written_size_ = 0;
  asio::steady_timer progress_timer_;
  bool is_check_scheduled_ = false;
  uint64_t acknowledged_bytes_ = 0;  // At the last check.
  int stalled_check_count_ = 0;
  LossDetector loss_detector_;
};

}  // namespace coblob::transport
