#include "congestion/connection_budget.h"

#include <algorithm>

#include "base/timeouts.h"

namespace coblob::congestion {
namespace {

using namespace std::chrono_literals;

struct SlotLimits {
  size_t slot_count;
  // A slot expires, so that dead peers block no others. The timeout doubles with each slot_count expiries.
  Duration min_timeout;
  Duration max_timeout;
};

// By SlotKind.
constexpr std::array<SlotLimits, 7> kSlotLimits{{
    {SIZE_MAX, kMaxRetryTimeout, 8s},
    {8, kMaxRetryTimeout, kMaxRetryTimeout},
    {ConnectionBudget::kMaxWriteCount, kResponseTimeout, 2s},
    {32, kResponseTimeout, 2s},
    {8, kMaxRetryTimeout, 2s},
    {ConnectionBudget::kMaxOptionalCount, kMaxRetryTimeout, 8s},
    {8, kMaxRetryTimeout, 2s},
}};

// Linux delays an acknowledgement for up to 40 ms.
constexpr Duration kAcknowledgementDelay = 50ms;
constexpr Duration kPollInterval = 2ms;
// Each check of a connection is a system call.
constexpr size_t kChecksPerPoll = 8;

const SlotLimits& get_limits(SlotKind kind) { return kSlotLimits.at(static_cast<size_t>(kind)); }

}  // namespace

ConnectionBudget::ConnectionBudget(AcknowledgementCheck is_acknowledged, uint64_t random_seed)
    : is_acknowledged_(std::move(is_acknowledged)), random_(random_seed) {
  static_assert(kSlotLimits.size() == kKindCount);
  for (size_t index = 0; index < kKindCount; ++index) queues_[index].timeout = kSlotLimits[index].min_timeout;
}

bool ConnectionBudget::request_write(NodeId peer, Duration round_trip, Time now) {
  Queue& queue = get_queue(SlotKind::kWrite);
  const ConnectionId connection{peer};
  round_trip_ += (round_trip - round_trip_) / 64;
  if (std::ranges::find(queue.slots, connection, &Slot::connection) != queue.slots.end()) return true;
  if (queue.requests.empty() && has_free_write_slot(now)) {
    add_slot(SlotKind::kWrite, connection, now);
    return true;
  }
  if (std::ranges::find(queue.requests, connection, &Request::connection) == queue.requests.end())
    queue.requests.push_back({connection, now});
  return false;
}

void ConnectionBudget::request_handshake(ConnectionId connection, SlotKind kind, Time now) {
  for (size_t index = 0; index < kKindCount; ++index) {
    std::deque<Request>& requests = queues_[index].requests;
    const auto request = std::ranges::find(requests, connection, &Request::connection);
    if (SlotKind(index) == SlotKind::kWrite || request == requests.end()) continue;
    if (SlotKind(index) <= kind) return;
    requests.erase(request);
  }
  get_queue(kind).requests.push_back({connection, now});
}

void ConnectionBudget::finish_handshake(ConnectionId connection, bool has_succeeded, Time now) {
  for (size_t index = 0; index < kKindCount; ++index) {
    if (SlotKind(index) == SlotKind::kWrite) continue;
    Queue& queue = queues_[index];
    std::erase_if(queue.requests, [&](const Request& request) { return request.connection == connection; });
    const auto slot = std::ranges::find(queue.slots, connection, &Slot::connection);
    if (slot == queue.slots.end()) continue;
    const SlotLimits& limits = kSlotLimits[index];
    if (has_succeeded) queue.timeout = std::clamp(2 * (now - slot->start_time), limits.min_timeout, limits.max_timeout);
    queue.slots.erase(slot);
  }
}

void ConnectionBudget::remove_peer(NodeId peer) {
  const auto has_peer = [peer](const auto& entry) { return entry.connection.peer == peer; };
  for (Queue& queue : queues_) {
    std::erase_if(queue.slots, has_peer);
    std::erase_if(queue.requests, has_peer);
  }
}

std::optional<ConnectionBudget::Decision> ConnectionBudget::take_decision(Time now) {
  for (size_t index = 0; index < kKindCount; ++index) {
    const auto kind = SlotKind(index);
    std::deque<Request>& requests = queues_[index].requests;
    if (requests.empty()) continue;
    const Request request = requests.front();
    const bool has_expired = kind == SlotKind::kOptionalHandshake && now >= request.request_time + kMaxRetryTimeout;
    if (!has_expired && !has_free_slot(kind, now)) continue;
    requests.pop_front();
    if (!has_expired) add_slot(kind, request.connection, now);
    return Decision{request.connection, kind, !has_expired};
  }
  return std::nullopt;
}

bool ConnectionBudget::has_waiting_requests() const {
  return std::ranges::any_of(queues_, [](const Queue& queue) { return !queue.requests.empty(); });
}

// A handshake frees its slot by itself, so only an expiry needs the timer.
Duration ConnectionBudget::get_poll_interval() const {
  return queues_[static_cast<size_t>(SlotKind::kWrite)].requests.empty() ? 10 * kPollInterval : kPollInterval;
}

size_t ConnectionBudget::count_requests(SlotKind kind, Time now) const {
  const Queue& queue = queues_[static_cast<size_t>(kind)];
  return queue.requests.size() +
         std::ranges::count_if(queue.slots, [now](const Slot& slot) { return now < slot.expiry; });
}

// The jitter keeps the nodes that one event has stalled from retrying at the same time.
void ConnectionBudget::add_slot(SlotKind kind, ConnectionId connection, Time now) {
  Queue& queue = get_queue(kind);
  queue.slots.push_back({connection, now, now + queue.timeout + queue.timeout * (random_() % 256) / 1024});
}

void ConnectionBudget::expire_slots(SlotKind kind, Time now) {
  Queue& queue = get_queue(kind);
  const SlotLimits& limits = get_limits(kind);
  const size_t expired_count = std::erase_if(queue.slots, [now](const Slot& slot) { return slot.expiry <= now; });
  const Duration increase = queue.timeout * expired_count / limits.slot_count;
  queue.timeout = std::min(queue.timeout + increase, limits.max_timeout);
}

bool ConnectionBudget::has_free_slot(SlotKind kind, Time now) {
  if (kind == SlotKind::kWrite) return has_free_write_slot(now);
  expire_slots(kind, now);
  size_t used_count = get_queue(kind).slots.size();
  // These would delay the required handshakes, which share the CPU time. One at a time guarantees progress.
  if (kind >= SlotKind::kOptionalHandshake && used_count > 0)
    used_count += count_requests(SlotKind::kUrgentHandshake, now) + count_requests(SlotKind::kDataHandshake, now);
  return used_count < get_limits(kind).slot_count;
}

// A burst may exceed the limit until its first acknowledgement is overdue.
bool ConnectionBudget::has_free_write_slot(Time now) {
  const std::vector<Slot>& slots = get_queue(SlotKind::kWrite).slots;
  const auto has_room = [&] {
    return slots.size() < kMaxWriteCount || now < slots.front().start_time + round_trip_ + kAcknowledgementDelay;
  };
  if (has_room()) return true;
  if (now < next_poll_time_) return false;
  free_acknowledged_slots();
  if (!has_room()) expire_slots(SlotKind::kWrite, now);
  if (has_room()) return true;
  next_poll_time_ = now + kPollInterval;
  return false;
}

// An acknowledgement also frees all earlier slots. Their bytes have left this node's queue, and wait only for their
// own peers.
void ConnectionBudget::free_acknowledged_slots() {
  Queue& queue = get_queue(SlotKind::kWrite);
  const auto stride = static_cast<ptrdiff_t>(queue.slots.size() / kChecksPerPoll);
  for (auto end = std::ssize(queue.slots) - static_cast<ptrdiff_t>(random_() % stride); end > 0; end -= stride) {
    if (!is_acknowledged_(queue.slots[end - 1].connection.peer)) continue;
    queue.slots.erase(queue.slots.begin(), queue.slots.begin() + end);
    queue.timeout = get_limits(SlotKind::kWrite).min_timeout;
    return;
  }
}

}  // namespace coblob::congestion
