#include "bench/peer_exchange.h"

namespace coblob::bench {
namespace {

constexpr Nanoseconds kFlushInterval = 20 * kMillisecond;  // Between the batches of successive peers.
constexpr Nanoseconds kNotificationInterval = 100 * kMillisecond;
// Between the first connection attempts to successive peers. Each machine starts with its successor, so that no
// machine receives the attempts of all others at once.
constexpr Nanoseconds kPeerConnectInterval = 20 * kMillisecond;

}  // namespace

PeerExchange::PeerExchange(asio::io_context& context, const Machine& machine, Collector& collector,
                           const ClockOffset& clock_offset, const std::vector<MachineAddress>& addresses)
    : machine_(machine),
      collector_(collector),
      clock_offset_(clock_offset),
      random_(machine.get_first_node()),
      peers_(addresses.size()) {
  for (uint32_t index = 0; index < addresses.size(); ++index) {
    const MachineAddress& address = addresses[index];
    machine_of_node_.insert(machine_of_node_.end(), address.node_count, index);
    if (index == machine.get_options().machine_index) {
      peers_[index].is_complete = true;
    } else {
      const auto ring_distance =
          static_cast<int64_t>((index + addresses.size() - machine.get_options().machine_index) % addresses.size());
      peers_[index].connection =
          Connection::connect_to(context, {asio::ip::make_address(address.host), address.peer_port}, {},
                                 Duration(ring_distance * kPeerConnectInterval));
    }
  }
}

std::optional<uint32_t> PeerExchange::choose_notified_node(const WriteRecord& record) {
  const GroupLayout& layout = machine_.get_layout(record.blob);
  if (record.end < next_notification_time_ || layout.get_group().reads_per_second_per_node == 0) return std::nullopt;
  const uint32_t node = layout.get_reader_node(record.blob, random_() % layout.get_reader_count(record.blob));
  if (machine_.has_node(node)) return std::nullopt;
  next_notification_time_ = record.end + kNotificationInterval;
  return node;
}

void PeerExchange::forward_write(const WriteRecord& record) {
  if (peers_.size() == 1) return;
  const GroupLayout& layout = machine_.get_layout(record.blob);
  const bool is_stored = record.kind == WriteKind::kPut && record.status == Status::kOk;
  ForwardedWrite write{record, is_stored ? choose_notified_node(record) : std::nullopt};
  write.record.due = kInfinitePast;
  write.record.end = clock_offset_.get_latest_coordinator_time(record.end);

  std::vector<bool> is_forwarded(peers_.size());
  for (uint32_t reader_index = 0; reader_index < layout.get_reader_count(record.blob); ++reader_index) {
    const uint32_t machine_index = machine_of_node_[layout.get_reader_node(record.blob, reader_index)];
    Peer& peer = peers_[machine_index];
    if (!peer.connection || is_forwarded[machine_index]) continue;
    is_forwarded[machine_index] = true;
    peer.writes.push_back(write);
    if (is_stored && layout.get_group().creates_keys) flush_batch(peer);
  }
  if (write.notified_node) flush_batch(peers_[machine_of_node_[*write.notified_node]]);
}

void PeerExchange::receive_batch(const WriteBatch& batch) {
  for (ForwardedWrite write : batch.writes) {
    if (get_group_index(write.record.blob) >= machine_.get_layouts().size()) {
      throw std::runtime_error("a peer sent a write record for a group that is not in the workload");
    }
    write.record.end = clock_offset_.get_latest_local_time(write.record.end);
    collector_.add_write(write.record, write.notified_node);
  }
  peers_.at(batch.machine_index).is_complete = batch.is_last;
}

void PeerExchange::flush_batch(Peer& peer, bool is_last) {
  if (!peer.connection || (peer.writes.empty() && !is_last)) return;
  peer.connection->send_message(
      WriteBatch{machine_.get_options().machine_index, std::exchange(peer.writes, {}), is_last});
}

void PeerExchange::flush_due_batches(Nanoseconds now) {
  if (now < next_flush_time_) return;
  next_flush_time_ = now + kFlushInterval;
  flush_batch(peers_[(machine_.get_options().machine_index + ++flush_count_) % peers_.size()]);
}

void PeerExchange::send_last_batches() {
  for (Peer& peer : peers_) flush_batch(peer, true);
}

void PeerExchange::mark_machine_lost(uint32_t machine_index) {
  if (const auto connection = std::exchange(peers_.at(machine_index).connection, nullptr)) connection->close();
  for (uint32_t node = 0; node < machine_of_node_.size(); ++node) {
    if (machine_of_node_[node] == machine_index) machine_.get_lost_flag(node) = true;
  }
}

std::optional<uint32_t> PeerExchange::find_unconnected_machine() const {
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (peers_[index].connection && !peers_[index].connection->is_established()) return index;
  }
  return std::nullopt;
}

uint32_t PeerExchange::count_incomplete_peers() const {
  return std::ranges::count_if(peers_, [](const Peer& peer) { return peer.connection && !peer.is_complete; });
}

}  // namespace coblob::bench
