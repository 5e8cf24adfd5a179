#pragma once

#include <array>

#include "protocol/format/messages.h"
#include "simulator/cluster.h"
#include "simulator/load_config.h"

namespace coblob::simulator {

struct TrafficCounts {
  double message_count = 0;
  double packet_count = 0;  // Socket writes. The acknowledgements of TCP are not counted.
  double byte_count = 0;    // Each small value counts with LoadGroup::real_mean_size.

  void add_counts(const TrafficCounts& other) {
    message_count += other.message_count;
    packet_count += other.packet_count;
    byte_count += other.byte_count;
  }
};

// The traffic of one kind of message.
struct TrafficRow {
  TrafficCounts sent;
  // Sent and received.
  double weak_packet_count = 0;
  double other_packet_count = 0;
};

struct TrafficReport {
  std::map<std::string, TrafficRow> rows;
  // Summed over the nodes.
  Duration weak_time{};
  Duration other_time{};

  TrafficRow compute_total() const;
};

std::string format_traffic_report(const TrafficReport& report);

// Counts the frames that the storage nodes send. Replaces the frame observer of cluster.
class TrafficMeter {
 public:
  // key_groups has the group of each KeyIndex.
  TrafficMeter(Cluster& cluster, std::vector<const LoadGroup*> key_groups);

  // Counts from the previous call.
  TrafficReport take_report();
  // Returns what host has sent and received since the previous call.
  TrafficCounts take_host_counts(HostIndex host) { return std::exchange(hosts_[host].counts, {}); }

 private:
  // The lower rows are the indexes of protocol::Message. A hot key is one that all nodes read.
  enum Row : uint8_t {
    kHotInvalidationRow = std::variant_size_v<protocol::Message>,
    kHotAnswerRow,
    kHotResendRow,
    kSecondHopRow,
    kRowCount,
  };

  struct Host {
    TrafficCounts counts;
    bool is_weak = false;
  };

  void record_frame(const Daemon& sender, const OutgoingFrame& frame);
  size_t select_row(const protocol::Message& message) const;
  // Returns by how much the values of message would be larger under the real load.
  double count_omitted_bytes(const protocol::Message& message) const;
  const LoadGroup& get_group(std::string_view key) const { return *key_groups_[context_.get_key_index(key)]; }
  void sample_weak_hosts();

  Cluster& cluster_;
  Context& context_;
  const std::vector<const LoadGroup*> key_groups_;
  std::vector<Host> hosts_;
  std::array<std::string, kRowCount> row_names_;
  std::array<TrafficRow, kRowCount> rows_;
  TrafficReport report_;  // Without its rows.
};

}  // namespace coblob::simulator
