#include "transport/frame_connection.h"

#include <linux/pkt_sched.h>
#include <netinet/tcp.h>

#include <asio/post.hpp>

#include "platform/clock.h"
#include "transport/tcp_state.h"

namespace coblob::transport {

FrameConnection::FrameConnection(TransportContext& context, Owner& owner, NodeId peer, StreamPointer stream)
    : context_(context),
      owner_(owner),
      peer_(peer),
      path_(context.get_path(peer)),
      stream_(std::move(stream)),
      parser_(context.options.max_frame_size),
      progress_timer_(context.io_context) {
  ++context_.statistics.control_connection_count;
}

void FrameConnection::start() { bind_step (&FrameConnection::configure_socket)(); }

void FrameConnection::flush() {
  if (!stream_ || !batch_.empty()) return;
  batch_ = owner_.take_batch(*this);
  if (!batch_.empty()) bind_step (&FrameConnection::write_batch)();
}

void FrameConnection::close() {
  if (!stream_) return;
  --context_.statistics.control_connection_count;
  progress_timer_.cancel();
  watcher_.reset();
  stream_.reset();
}

void FrameConnection::run_step(Step step) {
  if (!stream_) return;
  try {
    return (this->*step)();
  } catch (const ConnectionError& error) {
    if (!stream_) return;
    context_.report_failure(stream_->get_remote_address(), error);
  }
  close();
  owner_.remove_connection(*this);
}

void FrameConnection::configure_socket() {
  stream_->set_option(IPPROTO_TCP, TCP_USER_TIMEOUT,
                      context_.options.acknowledgement_timeout / std::chrono::milliseconds(1));
  // Queueing disciplines with priority bands send control frames before bulk bytes.
  stream_->set_option(SOL_SOCKET, SO_PRIORITY, TC_PRIO_INTERACTIVE);
  loss_detector_ = LossDetector(read_tcp_state(stream_->get_descriptor()));
  watcher_.emplace(context_.io_context, stream_->get_descriptor());
  asio::post(context_.io_context, bind_step(&FrameConnection::read_frames));
}

void FrameConnection::read_frames() {
  const std::span<std::byte> buffer = *context_.read_buffer;
  const size_t size = stream_->read_some(buffer);
  if (size > 0) path_->record_input(read_clock());
  parser_.parse_input(buffer.first(size), [this](ByteSpan frame) {
    if (!stream_) return;  // The handler of an earlier frame closed the connection.
    ++context_.statistics.received_frame_count;
    context_.statistics.received_frame_bytes += frame.size();
    if (!(receive_frame_ ? receive_frame_(frame) : context_.handlers.receive_frame(peer_, frame))) {
      throw ConnectionError(FailureCause::kRejected,
                            "malformed frame from node " + context_.handlers.get_node_name(peer_));
    }
  });
  if (!stream_) return;
  if (stream_->is_input_drained()) {
    watcher_->wait_for_input(bind_step(&FrameConnection::read_frames));
  } else {
    asio::post(context_.io_context, bind_step(&FrameConnection::read_frames));
  }
}

void FrameConnection::write_batch() {
  const ByteSpan remainder = as_byte_span(batch_).subspan(written_size_);
  const ByteSpan slice = remainder.first(std::min(remainder.size(), kMaxControlWriteSize));
  const size_t size = stream_->write_some(slice);
  ++context_.statistics.socket_write_count;
  written_size_ += size;
  schedule_progress_check();
  if (size < slice.size() || stream_->has_pending_output()) {
    return watcher_->wait_for_output_space(bind_step(&FrameConnection::write_batch));
  }
  if (written_size_ == batch_.size()) {
    context_.recycle_batch_buffer(std::exchange(batch_, owner_.take_batch(*this)));
    written_size_ = 0;
  }
  if (!batch_.empty()) asio::post(context_.io_context, bind_step(&FrameConnection::write_batch));
}

void FrameConnection::schedule_progress_check() {
  if (std::exchange(is_check_scheduled_, true)) return;
  // The checks of all connections share wake-ups, at times that differ between the daemons of one machine.
  const Duration interval = context_.options.stall_timeout / kChecksPerStallTimeout;
  const Duration phase = std::chrono::microseconds(997) * static_cast<uint32_t>(context_.local_id);
  const auto time = std::chrono::steady_clock::now() + interval;
  progress_timer_.expires_at(time - (time.time_since_epoch() + phase) % (interval / 4));
  progress_timer_.async_wait([check = bind_step(&FrameConnection::check_progress)](asio::error_code) { check(); });
}

void FrameConnection::check_progress() {
  is_check_scheduled_ = false;
  const TcpState state = read_tcp_state(stream_->get_descriptor());
  path_->record_round_trip(state.smoothed_round_trip);
  if (loss_detector_.detect_loss(state)) owner_.report_packet_loss(*this);
  const bool was_stalled = is_stalled();
  if (std::exchange(acknowledged_bytes_, state.acknowledged_bytes) != state.acknowledged_bytes)
    stalled_check_count_ = 0;
  stalled_check_count_ = state.is_awaiting_peer ? stalled_check_count_ + 1 : 0;
  if (state.has_unacknowledged_bytes) schedule_progress_check();
  if (was_stalled || is_stalled()) owner_.report_stall_state(*this);
}

}  // namespace coblob::transport
