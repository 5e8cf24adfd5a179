#include "transport/child_connections.h"

namespace coblob::transport {

ChildConnections::~ChildConnections() {
  while (!links_.empty()) close_stream(links_.begin()->first);
}

void ChildConnections::connect_to_parent(StreamId id, const std::string& address) {
  const std::shared_ptr<AttemptState> attempt = links_.try_emplace(id, *this, id).first->second.attempt;
  const auto finish_handshake = [this, id](TaskResult<PeerStream> result) {
    const auto link = links_.find(id);
    if (link == links_.end()) return;
    if (!result.error) return start_connection(link->second, std::move(result.value));
    close_stream(id);
    context_.handlers.report_stream_closed(id, result.error->what(),
                                           result.error->get_cause() == FailureCause::kRejected);
  };
  connector_.connect_to_peer(kNoNode, address, Channel::kChild, finish_handshake, attempt);
}

void ChildConnections::accept_child(PeerStream accepted) {
  const StreamId id = ++last_accepted_id_;
  start_connection(links_.try_emplace(id, *this, id).first->second, std::move(accepted));
}

void ChildConnections::start_connection(Link& link, PeerStream peer) {
  link.connection = std::make_shared<FrameConnection>(context_, link, peer.hello.sender, std::move(peer.stream));
  link.connection->set_frame_handler(
      [&context = context_, id = link.id](ByteSpan frame) { return context.handlers.receive_stream_frame(id, frame); });
  unflushed_ids_.push_back(link.id);
  link.connection->start();
}

void ChildConnections::Link::remove_connection(const FrameConnection& /*connection*/) {
  TransportContext& context = connections.context_;
  const StreamId stream_id = id;
  connections.close_stream(stream_id);
  context.handlers.report_stream_closed(stream_id, "the connection has ended", false);
}

void ChildConnections::send_frame(StreamId id, ByteSpan frame) {
  const auto link = links_.find(id);
  if (link == links_.end()) return;
  if (link->second.batch.empty()) unflushed_ids_.push_back(id);
  append_frame(link->second.batch, frame);
  ++context_.statistics.sent_frame_count;
  context_.statistics.sent_frame_bytes += frame.size();
}

void ChildConnections::close_stream(StreamId id) {
  const auto link = links_.find(id);
  if (link == links_.end()) return;
  link->second.attempt->is_cancelled = true;
  if (link->second.connection) link->second.connection->close();
  links_.erase(link);
  absl::erase_if(context_.paths,
                 [](const auto& entry) { return is_cache_node_id(entry.first) && entry.second.use_count() == 1; });
}

void ChildConnections::flush() {
  for (const StreamId id : std::exchange(unflushed_ids_, {})) {
    const auto link = links_.find(id);
    if (link != links_.end() && link->second.connection) link->second.connection->flush();
  }
}

}  // namespace coblob::transport
