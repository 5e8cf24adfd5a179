#include "protocol/leases/health_judge.h"

#include <algorithm>

namespace coblob::protocol {
namespace {

// Healthy virtual machines are late for up to 5 s at a time. This is also how long a node first stays slow.
constexpr Duration kMaxLateTime = 8s;
// A node that is only late keeps a write waiting for up to this many of its round trips. A longer wait is a backlog.
constexpr int kRoundTripsPerWait = 2;
// A bulk load collects its backlog at the slowest node, however small the difference. So a wait that grows by less than
// one part in kToleratedGrowthDivisor of the elapsed time does not count until it has reached the fallback timeout,
// unless the node is also late.
constexpr int kToleratedGrowthDivisor = 5;

Duration get_median_delay(const HealthReport& report, size_t node_count, LongestDurations NodeDelays::*field) {
  std::vector<Duration> values;
  for (const NodeDelays& delays : report.delays) values.push_back((delays.*field).first);
  return get_nth_longest(values, node_count / 2);
}

// A very late owner must lose its shards before the leases that it has granted end. The weight is 1 up to a round_trip
// of kMinBacklogLimit, and reaches its maximum of 4 at twice that.
Duration weight_late_time(Duration elapsed, Duration round_trip) {
  const double ratio = std::clamp(1.0 * round_trip / kMinBacklogLimit, 1.0, 2.0);
  return std::chrono::duration_cast<Duration>(elapsed * ratio * ratio);
}

// Returns true if is_growing and total has reached limit.
bool accumulate_time(Duration& total, bool is_growing, Duration elapsed, Duration limit) {
  total = std::clamp(is_growing ? total + elapsed : total - elapsed, Duration::zero(), limit);
  return is_growing && total == limit;
}

}  // namespace

void HealthJudge::record_report(const HealthReport& report, const NodeSet& reporters) {
  const NodeSet& responsive_nodes = context_.detector.get_responsive_nodes();
  if (reporters.contains_all(responsive_nodes) || report.capacity.limit_bytes >= capacity_.limit_bytes)
    capacity_ = report.capacity;
  node_memory_ = report.node_memory;
  const Duration elapsed =
      std::min(context_.now - std::exchange(last_report_time_, context_.now), kMinBacklogLimit / 4);
  update_new_owners();
  // A root that hears few nodes is itself the one with the problem.
  if (2 * reporters.size() <= responsive_nodes.size()) return;

  // After an overload of the whole cluster, some nodes catch up much later than others, so the medians fall slowly.
  const auto update_median = [&](Duration& median, LongestDurations NodeDelays::*field) {
    const Duration previous = std::min(median, get_fallback_timeout(context_.config) / kSlownessFactor);
    median = std::max(get_median_delay(report, reporters.size(), field),
                      previous - previous * (elapsed / 1ms) / (kMaxLateTime / 1ms));
  };
  update_median(medians_.round_trip, &NodeDelays::round_trips);
  update_median(medians_.write_wait, &NodeDelays::write_waits);
  if (report.capacity.congested_link_count > get_slow_node_limit(context_.map.get_node_count()))
    saturation_end_ = context_.now + kMaxLateTime;
  for (const NodeDelays& delays : report.delays) suspects_.try_emplace(delays.node);
  for (auto next = suspects_.begin(); next != suspects_.end();) {
    auto& [node, suspect] = *next;
    const auto delays = std::ranges::lower_bound(report.delays, node, {}, &NodeDelays::node);
    const bool is_reported =
        delays != report.delays.end() && delays->node == node && term_start_times_.get_time(node) == kDistantPast;
    const bool has_exited = context_.detector.has_exited(node);
    if (!has_exited) judge_node(is_reported ? *delays : NodeDelays{node}, elapsed, suspect);
    const bool has_no_history = suspect.slowness.is_obsolete(context_.now) && context_.now >= suspect.catch_up_end &&
                                suspect.tolerated_wait + suspect.late_time + suspect.backlog_time == Duration::zero();
    next = has_exited || has_no_history ? suspects_.erase(next) : std::next(next);
  }
}

// The revalidations of all nodes delay a new owner, as they would delay its successor.
void HealthJudge::update_new_owners() {
  const std::vector<NodeId>& owners = context_.map.get_shard_owners();
  NodeSet new_owners;
  for (size_t shard = 0; shard < shard_owners_.size(); ++shard) {
    if (owners[shard] != shard_owners_[shard]) new_owners.insert(owners[shard]);
  }
  shard_owners_ = owners;
  term_start_times_.raise_times(new_owners, context_.now);
  term_start_times_.erase_times_before(context_.now - get_fallback_timeout(context_.config));
}

void HealthJudge::judge_node(const NodeDelays& delays, Duration elapsed, Suspect& suspect) {
  const bool stays_backlogged = update_backlog(delays, elapsed, suspect);
  const bool stays_late = update_lateness(delays, elapsed, suspect);
  update_exclusion(delays, suspect);
  if (!stays_backlogged && !stays_late) return;

  const Time now = context_.now;
  if (!suspect.slowness.is_active(now)) {
    if (make_verdict().slow_nodes.size() >= get_slow_node_limit(context_.map.get_node_count())) return;
    ++context_.counters.degradations;
    context_.write_log(LogLevel::kInfo, "node ", delays.node, " is slow: it answers ", delays.round_trips.second / 1ms,
                       " ms late, and writes have waited for it for ", delays.write_waits.second / 1ms, " ms",
                       suspect.has_saturated_link ? "; its link is saturated" : "");
  }
  suspect.slowness.record_failure(kMaxLateTime, now);
  // A link that stays saturated without refills would get its backlog again with them.
  if (!stays_backlogged && !suspect.has_saturated_link) return;
  if (!suspect.backlog.is_active(now)) ++context_.counters.slow_sharer_exclusions;
  suspect.backlog.record_failure(kMaxLateTime, now);
}

// A saturated link loses even the invalidations without a value, so a write would wait longer
// than for a dead node. The leases that the node holds outlast a first exclusion, unless it stays late.
void HealthJudge::update_exclusion(const NodeDelays& delays, Suspect& suspect) const {
  const Time now = context_.now;
  // The exclusion itself can end the losses.
  suspect.was_late_and_lossy =
      suspect.slowness.is_active(now) && (suspect.was_late_and_lossy || is_late_and_lossy(delays));
  // A link that delivers almost nothing confirms its losses late. Its node has no lease to lose, and a delayed request
  // would obtain one that writes must outwait.
  const bool has_lapsed = suspect.backlog.is_active(now) &&
                          context_.proofs.get_lapse_time(delays.node) > now - context_.config.cluster.cache_lease;
  // The round trip of a full link varies between that of its queues and several seconds.
  const Duration max_round_trip = context_.config.node_lease / (suspect.exclusion.is_active(now) ? 2 : 1);
  if ((suspect.was_late_and_lossy || has_lapsed) && delays.round_trips.second > max_round_trip)
    suspect.exclusion.record_failure(context_.config.cluster.cache_lease / 2, now);
}

bool HealthJudge::is_late(const NodeDelays& delays) const {
  const Duration round_trip = delays.round_trips.second;
  return delays.is_answering && round_trip > 2 * kMinReportedDelay &&
         round_trip / kSlownessFactor > medians_.round_trip;
}

bool HealthJudge::is_late_and_lossy(const NodeDelays& delays) const {
  return delays.lossy_path_count >= 2 && delays.round_trips.second > context_.config.node_lease;
}

bool HealthJudge::update_lateness(const NodeDelays& delays, Duration elapsed, Suspect& suspect) const {
  if (is_late(delays)) elapsed = weight_late_time(elapsed, delays.round_trips.second);
  const bool stays_late = accumulate_time(suspect.late_time, is_late(delays), elapsed, kMaxLateTime);
  if (delays.write_waits.first > kMinReportedDelay) suspect.has_held_up_writes = true;
  if (suspect.late_time == Duration::zero()) suspect.has_held_up_writes = false;
  return stays_late && suspect.has_held_up_writes;
}

bool HealthJudge::update_backlog(const NodeDelays& delays, Duration elapsed, Suspect& suspect) const {
  const Duration write_wait = delays.write_waits.second;
  // The node's rate limit empties the queue of its link, but only moves the backlog into the node.
  if (delays.full_queue_count >= 2 || is_late_and_lossy(delays)) suspect.has_saturated_link = true;
  if (write_wait == Duration::zero()) suspect.has_saturated_link = false;
  // Jitter does not explain the backlog of a saturated link.
  const Duration limit = suspect.has_saturated_link ? kMinBacklogLimit : context_.health.get_backlog_limit();
  const bool has_backlog = write_wait > update_allowed_wait(delays, write_wait, limit, elapsed, suspect);
  return accumulate_time(suspect.backlog_time, has_backlog, elapsed, limit / 2);
}

Duration HealthJudge::update_allowed_wait(const NodeDelays& delays, Duration wait, Duration backlog_limit,
                                          Duration elapsed, Suspect& suspect) const {
  const Time now = context_.now;
  const Duration max_wait = get_fallback_timeout(context_.config);
  // Only a delay that all peers measure explains a wait, and only if it is not the queue of a saturated link.
  const Duration path_delay =
      suspect.has_saturated_link ? Duration::zero() : std::min(delays.min_round_trip, delays.round_trips.first);
  // After a large rise of the round trip, TCP needs many round trips to regain its rate.
  const bool has_long_path = path_delay > kMinBacklogLimit;
  if (has_long_path && suspect.late_time > kMinBacklogLimit) suspect.catch_up_end = now + kMaxLateTime;
  const bool is_catching_up = now < suspect.catch_up_end && !is_late(delays);
  const bool is_cluster_overloaded = wait / kSlownessFactor <= medians_.write_wait || now < saturation_end_;
  const bool is_expected = is_catching_up || is_cluster_overloaded;

  const Duration step = elapsed / kToleratedGrowthDivisor;
  Duration max_growth = is_late(delays) ? Duration::zero() : step;
  if (is_expected || has_long_path) max_growth = max_wait;
  suspect.tolerated_wait += std::clamp(std::min(wait, max_wait) - suspect.tolerated_wait, -step, max_growth);
  if (is_expected) return Duration::max();
  return std::max(std::min(suspect.tolerated_wait + backlog_limit, max_wait), kRoundTripsPerWait * path_delay);
}

HealthVerdict HealthJudge::make_verdict() const {
  HealthVerdict verdict{.capacity = capacity_, .node_memory = node_memory_};
  for (const auto& [node, suspect] : suspects_) {
    if (!suspect.slowness.is_active(context_.now)) continue;
    verdict.slow_nodes.insert(node);
    if (suspect.backlog.is_active(context_.now)) verdict.backlogged_nodes.insert(node);
    if (suspect.exclusion.is_active(context_.now)) verdict.excluded_nodes.insert(node);
  }
  return verdict;
}

}  // namespace coblob::protocol
