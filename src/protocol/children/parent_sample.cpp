#include "protocol/children/parent_sample.h"

#include <algorithm>

namespace coblob::protocol {
namespace {

uint32_t find_median(std::vector<uint32_t> values, uint32_t default_value) {
  if (values.empty()) return default_value;
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

// On the calm trace, about a fifth of the machines exceed this. See journal/parent-choice.md.
uint32_t ParentSample::get_max_round_trip() const {
  std::vector<uint32_t> round_trips;
  for (const Entry& entry : get_entries()) round_trips.push_back(entry.load.round_trip);
  return find_median(std::move(round_trips), UINT16_MAX) * 6 / 5 + Duration(1ms) / ParentLoad::kRoundTripUnit;
}

uint32_t ParentSample::get_typical_child_count() const {
  const uint32_t max_round_trip = get_max_round_trip();
  std::vector<uint32_t> counts;
  for (const Entry& entry : get_entries()) {
    if (entry.load.round_trip <= max_round_trip) counts.push_back(entry.load.child_count);
  }
  return find_median(std::move(counts), 0);
}

std::vector<NodeId> ParentSample::find_nodes_with_room() const {
  std::vector<NodeId> nodes;
  for (const Entry& entry : get_entries()) {
    if (entry.load.has_room) nodes.push_back(entry.node);
  }
  return nodes;
}

}  // namespace coblob::protocol
