#pragma once

#include "bench/clock_offset.h"
#include "bench/collector.h"
#include "bench/connection.h"
#include "bench/random.h"

namespace coblob::bench {

// Sends the record of each write directly to the machines that read its blob, so that each machine checks its own
// reads and the records of a machine that is lost survive it. Most records wait in batches; the creation of a key and
// a read notification leave at once.
class PeerExchange {
 public:
  PeerExchange(asio::io_context& context, const Machine& machine, Collector& collector, const ClockOffset& clock_offset,
               const std::vector<MachineAddress>& addresses);

  void forward_write(const WriteRecord& record);
  void receive_batch(const WriteBatch& batch);
  void flush_due_batches(Nanoseconds now);
  void send_last_batches();
  void mark_machine_lost(uint32_t machine_index);

  // Returns the index of a machine that has not yet accepted this machine's connection.
  std::optional<uint32_t> find_unconnected_machine() const;
  // Returns how many machines are not lost and have not yet sent their last batch.
  uint32_t count_incomplete_peers() const;
  bool has_all_records(uint32_t node) const { return peers_[machine_of_node_[node]].is_complete; }

 private:
  struct Peer {
    std::shared_ptr<Connection> connection;  // Null for this machine and for a lost one.
    std::vector<ForwardedWrite> writes;
    bool is_complete = false;
  };

  std::optional<uint32_t> choose_notified_node(const WriteRecord& record);
  void flush_batch(Peer& peer, bool is_last = false);

  const Machine& machine_;
  Collector& collector_;
  const ClockOffset& clock_offset_;
  Random random_;
  std::vector<Peer> peers_;
  std::vector<uint32_t> machine_of_node_;
  size_t flush_count_ = 0;
  Nanoseconds next_flush_time_ = 0;
  Nanoseconds next_notification_time_ = 0;
};

}  // namespace coblob::bench
