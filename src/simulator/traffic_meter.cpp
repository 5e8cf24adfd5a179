#include "simulator/traffic_meter.h"

#include "protocol/runtime/context.h"
#include "simulator/object_format.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {
namespace {

constexpr Duration kWeaknessSampleInterval = 100ms;
constexpr double kMinListedMessageRate = 3;  // Per node and second.

}  // namespace

TrafficRow TrafficReport::compute_total() const {
  TrafficRow total;
  for (const auto& [name, row] : rows) {
    total.sent.add_counts(row.sent);
    total.weak_packet_count += row.weak_packet_count;
    total.other_packet_count += row.other_packet_count;
  }
  return total;
}

std::string format_traffic_report(const TrafficReport& report) {
  const auto get_rate = [](double count, Duration time) {
    return time > Duration::zero() ? count / to_seconds(time) : 0;
  };
  const Duration time = report.weak_time + report.other_time;
  std::string text = fmt::format(
      "{:.1f}% of the nodes are weak\n{:<26}{:>9}{:>9}{:>7} | packets in and out: other nodes, weak nodes\n",
      100 * get_rate(to_seconds(report.weak_time), time), "sent per node and second", "messages", "packets", "MB");
  const auto append_row = [&](const std::string& name, const TrafficRow& row) {
    text += fmt::format("{:<26}{:>9.0f}{:>9.0f}{:>7.1f} |{:>8.0f}{:>8.0f}\n", name,
                        get_rate(row.sent.message_count, time), get_rate(row.sent.packet_count, time),
                        get_rate(row.sent.byte_count, time) / 1e6, get_rate(row.other_packet_count, report.other_time),
                        get_rate(row.weak_packet_count, report.weak_time));
  };
  for (const auto& [name, row] : report.rows) {
    if (get_rate(row.sent.message_count, time) >= kMinListedMessageRate) append_row(name, row);
  }
  append_row("total", report.compute_total());
  return text;
}

TrafficMeter::TrafficMeter(Cluster& cluster, std::vector<const LoadGroup*> key_groups)
    : cluster_(cluster),
      context_(cluster.context),
      key_groups_(std::move(key_groups)),
      hosts_(context_.config.max_host_count) {
  row_names_[kHotInvalidationRow] = "hot Invalidation";
  row_names_[kHotAnswerRow] = "hot InvalidationAnswer";
  row_names_[kHotResendRow] = "hot resend";
  row_names_[kSecondHopRow] = "second hop of Forwarded";
  cluster.set_frame_observer(std::bind_front(&TrafficMeter::record_frame, this));
  sample_weak_hosts();
}

TrafficReport TrafficMeter::take_report() {
  for (size_t index = 0; index < rows_.size(); ++index) {
    if (rows_[index].sent.message_count != 0) report_.rows[row_names_[index]] = std::exchange(rows_[index], {});
  }
  return std::exchange(report_, {});
}

void TrafficMeter::record_frame(const Daemon& sender, const OutgoingFrame& frame) {
  const RoutedMessage routed = decode_frame(sender.get_id(), frame.receiver, frame.bytes);
  const size_t index = routed.origin == sender.get_id() ? select_row(routed.message) : size_t{kSecondHopRow};
  if (row_names_[index].empty()) {
    const std::string text = format_object(routed.message);
    row_names_[index] = text.substr(0, text.find('{'));
  }
  const TrafficCounts counts{1, frame.starts_packet ? 1.0 : 0.0,
                             static_cast<double>(frame.bytes.size()) + count_omitted_bytes(routed.message)};
  TrafficRow& row = rows_[index];
  row.sent.add_counts(counts);
  for (const HostIndex host : {sender.get_host(), sender.find_peer_host(frame.receiver).value()}) {
    hosts_[host].counts.add_counts(counts);
    (hosts_[host].is_weak ? row.weak_packet_count : row.other_packet_count) += counts.packet_count;
  }
}

size_t TrafficMeter::select_row(const protocol::Message& message) const {
  const auto* invalidation = std::get_if<protocol::Invalidation>(&message);
  if (invalidation != nullptr && !get_group(invalidation->key).reader_count)
    return invalidation->is_successor_omitted ? kHotResendRow : kHotInvalidationRow;
  // An answer names no key, but only the rounds of hot keys are relayed.
  const auto* answer = std::get_if<protocol::InvalidationAnswer>(&message);
  return answer != nullptr && !answer->round_trips.empty() ? size_t{kHotAnswerRow} : message.index();
}

double TrafficMeter::count_omitted_bytes(const protocol::Message& message) const {
  double byte_count = 0;
  const auto add_value = [&](const std::string& key, size_t size) {
    if (size == 0 || size > context_.config.node.max_inline_value_size) return;
    if (const std::optional<uint32_t> real_size = get_group(key).real_mean_size)
      byte_count += *real_size - static_cast<double>(size);
  };
  if (const auto* invalidation = std::get_if<protocol::Invalidation>(&message)) {
    if (invalidation->successor) add_value(invalidation->key, invalidation->successor->size);
  } else if (const auto* append = std::get_if<protocol::Append>(&message)) {
    for (const protocol::LogEntry& entry : append->entries) add_value(entry.key, entry.payload.size);
  } else if (const auto* request = std::get_if<protocol::WriteRequest>(&message)) {
    add_value(request->key, request->payload.size);
  } else if (const auto* reply = std::get_if<protocol::FetchReply>(&message)) {
    add_value(reply->key, reply->payload.size);
  } else if (const auto* backup_reply = std::get_if<protocol::BackupReadReply>(&message)) {
    if (backup_reply->value) add_value(backup_reply->key, backup_reply->value->size());
  }
  return byte_count;
}

void TrafficMeter::sample_weak_hosts() {
  context_.scheduler.schedule_action(kWeaknessSampleInterval, [this] {
    const std::vector<Daemon*> daemons = cluster_.get_running_daemons();
    for (const Daemon* daemon : daemons) {
      // The last nodes are the latest ones, and may have missed the levels.
      const protocol::PeerHealth& health = daemons[daemons.size() / 2]->get_node().get_context().health;
      const bool was_weak = std::exchange(hosts_[daemon->get_host()].is_weak, health.is_weak(daemon->get_id()));
      (was_weak ? report_.weak_time : report_.other_time) += kWeaknessSampleInterval;
    }
    sample_weak_hosts();
  });
}

}  // namespace coblob::simulator
