#include "resp_server/snapshot_reader.h"

#include "client/connection.h"
#include "client/read_steps.h"

namespace coblob::resp {
namespace {

SnapshotReading read_snapshot_pass(const Client& client, std::span<const std::string_view> keys, size_t max_value_bytes,
                                   client::Deadline& deadline) {
  const ReadOptions options{.linearizable = true};
  const auto limit = std::make_shared<client::ValueLimit>(max_value_bytes);
  SnapshotReading reading;
  std::vector<client::RequestPointer> requests;
  std::vector<size_t> missed_indexes;
  for (const std::string_view key : keys) {
    Result<View>& view = reading.views.emplace_back(client.get_cached(key, options));
    reading.sizes.push_back(view ? limit->apply_limit(*view) : 0);
    if (!client::is_failure(view)) continue;
    missed_indexes.push_back(reading.views.size() - 1);
    requests.emplace_back(client::create_read_request(key, options))->value_limit = limit;
  }
  if (requests.empty()) return reading;
  client::DaemonConnection& connection = client::ClientAccess::get_connection(client);
  connection.miss_count += requests.size();
  connection.run_requests(requests, deadline);
  for (size_t index = 0; index < requests.size(); ++index) {
    reading.views[missed_indexes[index]] = take_result(*requests[index]);
    reading.sizes[missed_indexes[index]] = requests[index]->limited_value_size;
  }
  return reading;
}

}  // namespace

Result<SnapshotReading> read_snapshot(const Client& client, std::span<const std::string_view> keys,
                                      size_t max_value_bytes, std::chrono::nanoseconds timeout) {
  client::Deadline deadline = client::ClientAccess::get_connection(client).create_deadline(timeout);
  for (client::SnapshotCheck check;;) {
    SnapshotReading reading = read_snapshot_pass(client, keys, max_value_bytes, deadline);
    if (const std::optional<Outcome> outcome = check.check_pass(reading.views)) {
      if (!*outcome) return *outcome;
      return reading;
    }
    if (check.has_seen_change() && deadline.has_expired())
      return client::SnapshotCheck::describe_expiry(deadline.describe_expiry());
  }
}

}  // namespace coblob::resp
