#include "protocol/messaging/retained_values.h"

#include <algorithm>

namespace coblob::protocol {

void RetainedValues::add_value(const Value& value, Time expiry) {
  const auto [position, is_new] = positions_.try_emplace(value.get());
  if (!is_new) {
    position->second->expiry = std::max(position->second->expiry, expiry);
    return entries_.splice(entries_.begin(), entries_, position->second);
  }
  position->second = entries_.insert(entries_.begin(), {value, expiry});
  unchecked_bytes_ += value->size();
  if (unchecked_bytes_ > max_bytes_ / 4) release_expired_values(Time::min());
}

void RetainedValues::release_value(const Value& value) {
  if (const auto position = positions_.extract(value.get())) entries_.erase(position.mapped());
}

void RetainedValues::release_expired_values(Time now) {
  unchecked_bytes_ = 0;
  uint64_t exclusive_bytes = 0;
  std::erase_if(entries_, [&](const Entry& entry) {
    const bool is_exclusive = entry.value.use_count() == 1;
    if (entry.expiry <= now || (is_exclusive && exclusive_bytes >= max_bytes_)) {
      positions_.erase(entry.value.get());
      return true;
    }
    if (is_exclusive) exclusive_bytes += entry.value->size();
    return false;
  });
}

}  // namespace coblob::protocol
