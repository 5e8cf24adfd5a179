#include "protocol/leases/capacity_estimator.h"

#include <algorithm>
#include <cmath>

namespace coblob::protocol {
namespace {

constexpr double get_min_score(CapacityLevel level) { return static_cast<double>(level); }

constexpr Duration kMaxLevelAge = 2 * kResponseTimeout;

constexpr double kMinScore = 0.01;
constexpr double kLevelHysteresis = 0.5;
constexpr double kMaxScore = get_min_score(CapacityLevel::kSlow) + kLevelHysteresis;
// The limit for a node that holds up no write.
constexpr double kMaxScoreWithoutWaits = get_min_score(CapacityLevel::kSlow) - 0.6;

// The limit for an owner that shows no weakness, but has a backlog. It may then give up some of its shards.
constexpr double kMaxLoadScore = 0.5;

constexpr double kCpuLossRisePerSecond = 2;
constexpr Duration kCpuLossAveragingTime = 750ms;
constexpr Duration kMaxCpuLossAge = 4s;
// From this mean CPU loss on, nodes without a reported excess have queues too, which look like those of a link.
constexpr uint32_t kBusyCpuLossPercent = 10;

// Each further kRoundTripPerLevel is one level.
constexpr Duration kStrainedRoundTrip = 60ms;
constexpr Duration kRoundTripPerLevel = 40ms;
// Healthy virtual machines are up to kTransientRoundTrip late for 5 s at a time. A later node rises in proportion, so
// that its shards move before the leases that it has granted end.
constexpr Duration kTransientRoundTrip = 400ms;
constexpr double kRoundTripRisePerSecond = 0.4;
constexpr Duration kRoundTripDecayTime = 1s;

// A node that is only late keeps a write waiting for up to this many of its round trips. A longer wait is a backlog.
constexpr int kRoundTripsPerWait = 2;
// The score rises by this much within the backlog limit, so that an inherited backlog has the time to shrink.
constexpr double kBacklogRise = 6;
// Jitter excuses no longer wait for a node that is late or lacks CPU time.
constexpr Duration kMaxWeakBacklog = 1s;

// The score falls by one level in kMinRecoveryTime. From the third failure on, each doubles that time, because a node
// without work looks healthy.
constexpr Duration kMinRecoveryTime = 4s;
constexpr double kMaxFailureCount = 7;
constexpr Duration kFailureLifetime = 128s;

constexpr Duration kWeightAveragingTime = 4s;
constexpr double kMinShardWeight = 1.01;
// One shard counts as at most the shards of this many nodes.
constexpr double kMaxNodesPerShardWeight = 2;

double divide_durations(Duration dividend, Duration divisor) { return 1.0 * dividend / divisor; }

Duration get_median_write_wait(const HealthReport& report, size_t node_count) {
  std::vector<Duration> values;
  for (const NodeDelays& delays : report.delays) values.push_back(delays.write_waits.first);
  return get_nth_longest(values, node_count / 2);
}

}  // namespace

void CapacityEstimator::record_cpu_losses(const HealthReport& report) {
  for (const NodeDelays& delays : report.delays) {
    if (delays.excess_cpu_loss_percent == 0) continue;
    scores_[delays.node].cpu_loss = delays.excess_cpu_loss_percent / 100.0;
    scores_[delays.node].cpu_loss_time = context_.now;
  }
}

void CapacityEstimator::record_report(const HealthReport& report, const NodeSet& reporters) {
  const NodeSet& responsive_nodes = context_.detector.get_responsive_nodes();
  if (reporters.contains_all(responsive_nodes) || report.capacity.limit_bytes >= capacity_.limit_bytes)
    capacity_ = report.capacity;
  node_memory_ = report.node_memory;
  const Duration interval = context_.now - std::exchange(last_report_time_, context_.now);
  if (interval > context_.config.node_lease) adopt_published_levels();
  record_takeovers();
  // A root that hears few nodes is itself the one with the problem.
  if (2 * reporters.size() <= responsive_nodes.size()) return;
  capacity_.reporter_count = report.capacity.reporter_count;
  capacity_.cpu_loss_percent_sum = report.capacity.cpu_loss_percent_sum;
  capacity_.shard_load_sum = report.capacity.shard_load_sum;

  const Duration elapsed =
      std::min(context_.now - std::exchange(last_update_time_, context_.now), kMinBacklogLimit / 2);
  update_shard_weights(report.heavy_shards, elapsed);
  // With rate limits on many links, writes wait whichever nodes have their shards.
  const Duration max_wait = get_fallback_timeout(context_.config);
  const Duration congestion_wait =
      2 * max_wait * (std::max(report.capacity.congested_link_count, 1U) - 1) / static_cast<int>(reporters.size());
  typical_write_wait_ = update_typical_delay(
      typical_write_wait_, std::max(get_median_write_wait(report, reporters.size()), congestion_wait), elapsed);

  for (const NodeDelays& delays : report.delays) scores_.try_emplace(delays.node);
  for (auto next = scores_.begin(); next != scores_.end();) {
    auto& [id, node] = *next;
    const auto found = std::ranges::lower_bound(report.delays, id, {}, &NodeDelays::node);
    NodeDelays delays = found != report.delays.end() && found->node == id ? *found : NodeDelays{id};
    if (takeover_times_.get_time(id) != kDistantPast) delays.round_trips = delays.write_waits = {};
    const CapacityLevel previous_level = node.level;
    update_score(delays, reporters.contains(id), elapsed, node);
    if (node.level > std::max(previous_level, CapacityLevel::kStrained)) log_level_change(delays, node);
    const bool has_no_history = node.get_score() < kMinScore && node.failure_count == 0 && !node.has_saturated_link &&
                                std::max({node.path_delay, node.round_trip, node.peak_wait}) < kMinReportedDelay;
    next = context_.detector.has_exited(id) || has_no_history ? scores_.erase(next) : std::next(next);
  }
}

// A new root continues with the levels of the others.
void CapacityEstimator::adopt_published_levels() {
  const CapacityLevels& levels = context_.health.get_levels();
  scores_.clear();
  shard_owners_.clear();
  for (const NodeId id : levels.strained_nodes.to_vector())
    scores_[id] = {.delay_score = get_min_score(levels.get_level(id)), .level = levels.get_level(id)};
}

// The revalidations of all nodes delay the owner of a shard that it has taken over, as they would delay its successor.
void CapacityEstimator::record_takeovers() {
  const std::vector<NodeId>& owners = context_.map.get_shard_owners();
  NodeSet new_owners;
  for (size_t shard = 0; shard < shard_owners_.size(); ++shard) {
    const NodeId previous = shard_owners_[shard];
    if (owners[shard] != previous && (!context_.detector.is_responsive(previous) || context_.health.is_slow(previous)))
      new_owners.insert(owners[shard]);
  }
  shard_owners_ = owners;
  takeover_times_.raise_times(new_owners, context_.now);
  takeover_times_.erase_times_before(context_.now - get_fallback_timeout(context_.config));
}

void CapacityEstimator::update_shard_weights(const std::vector<ShardWeight>& heavy_shards, Duration elapsed) {
  const double fraction = divide_durations(elapsed, kWeightAveragingTime);
  const size_t shard_count = context_.map.get_shards().size();
  const double max_weight = std::max(
      kMaxNodesPerShardWeight * static_cast<double>(shard_count) / static_cast<double>(context_.map.get_node_count()),
      1.0);
  for (auto& [shard, weight] : shard_weights_) weight -= (weight - 1) * fraction;
  for (const auto& [shard, weight] : heavy_shards) {
    if (shard >= shard_count) continue;
    double& mean = shard_weights_.try_emplace(shard, 1).first->second;
    mean = std::min(mean + (weight - 1) * fraction, max_weight);
  }
  std::erase_if(shard_weights_, [](const auto& entry) { return entry.second < kMinShardWeight; });
}

void CapacityEstimator::add_measurements(PlacementTable& table) const {
  for (const auto& [id, node] : scores_) {
    if (table.find_node(id) == nullptr) continue;
    table.get_node(id).score = node.get_score();
    table.get_node(id).round_trip = node.round_trip;
  }
}

Duration CapacityEstimator::get_backlog_limit() const {
  return std::min(context_.health.get_backlog_limit(), kMaxWeakBacklog);
}

void CapacityEstimator::update_score(const NodeDelays& delays, bool has_reported, Duration elapsed,
                                     NodeScore& node) const {
  const double seconds = divide_durations(elapsed, 1s);
  const double fall = divide_durations(elapsed, kMinRecoveryTime) / std::exp2(std::max(node.failure_count - 2, 0.0));
  const auto approach_target = [&](double score, double target, double rise_per_second) {
    return std::clamp(std::clamp(target, 0.0, kMaxScore), score - fall, score + rise_per_second * seconds);
  };

  if (has_reported ? delays.excess_cpu_loss_percent == 0 : context_.now > node.cpu_loss_time + kMaxCpuLossAge)
    node.cpu_loss = 0;
  node.mean_cpu_loss += (node.cpu_loss - node.mean_cpu_loss) * divide_durations(elapsed, kCpuLossAveragingTime);
  const double cpu_target = node.mean_cpu_loss / kCpuLossPerLevel;
  node.cpu_score = approach_target(node.cpu_score, std::min(cpu_target, kMaxScoreWithoutWaits), kCpuLossRisePerSecond);

  // A node's own measurement clears it of the delays of its late peers.
  const Duration round_trip =
      std::min(delays.round_trips.second, has_reported ? delays.own_round_trip : Duration::max());
  // The failure detector deals with a silent node.
  const bool is_late =
      round_trip >= kStrainedRoundTrip && (delays.is_answering || context_.detector.is_responsive(delays.node));
  // A copy of its replicas is worth its cost only if the node is far later than the jitter of the cluster.
  const bool holds_up_writes = (delays.write_waits.first > Duration::zero() || node.level == CapacityLevel::kSlow) &&
                               (kSlownessFactor * round_trip > get_backlog_limit());
  const double lateness_target = std::min(1 + divide_durations(round_trip - kStrainedRoundTrip, kRoundTripPerLevel),
                                          holds_up_writes ? kMaxScore : kMaxScoreWithoutWaits);
  // A node that also lacks CPU time is not healthy.
  const double lateness_rise =
      node.cpu_loss > 0 && node.delay_score < get_min_score(CapacityLevel::kWeak)
          ? kCpuLossRisePerSecond
          : kRoundTripRisePerSecond * std::clamp(divide_durations(round_trip, kTransientRoundTrip), 1.0, 4.0);
  node.round_trip = std::max(delays.round_trips.second,
                             node.round_trip - node.round_trip * (elapsed / 1ms) / (kRoundTripDecayTime / 1ms));
  // Packet loss delays only some connections at a time.
  node.path_delay =
      update_typical_delay(node.path_delay, std::min(delays.min_round_trip, delays.round_trips.first), elapsed);
  const double backlog_target = rate_backlog(delays, elapsed, node);
  // One report is never enough.
  const Duration backlog_time = std::max(node.has_saturated_link ? kMinBacklogLimit : get_backlog_limit(), 4 * elapsed);
  node.delay_score =
      std::max(approach_target(node.delay_score, is_late ? lateness_target : 0, lateness_rise),
               approach_target(node.delay_score, backlog_target, kBacklogRise / divide_durations(backlog_time, 1s)));

  const auto level = static_cast<CapacityLevel>(static_cast<int>(node.get_score()));
  for (const CapacityLevel threshold : {CapacityLevel::kWeak, CapacityLevel::kSlow}) {
    if (node.level < threshold && threshold <= level)
      node.failure_count = std::min(node.failure_count + 1, kMaxFailureCount);
  }
  if (level > node.level || node.get_score() < get_min_score(node.level) - kLevelHysteresis) node.level = level;
  if (node.level == CapacityLevel::kFull)
    node.failure_count = std::max(node.failure_count - divide_durations(elapsed, kFailureLifetime), 0.0);
}

double CapacityEstimator::rate_backlog(const NodeDelays& delays, Duration elapsed, NodeScore& node) const {
  // One bad connection must blame neither end. For a weak node, its other measurements are the second witness.
  const bool is_weak = node.level >= CapacityLevel::kWeak || node.cpu_loss > 0;
  const bool is_owner = context_.map.get_load(delays.node).owned_shard_count > 0;
  if (is_owner) node.ownership_time = context_.now;
  const Duration max_wait = get_fallback_timeout(context_.config);
  const bool needs_one_witness =
      is_weak && (delays.write_waits.first > max_wait || delays.round_trips.second >= kStrainedRoundTrip);
  const Duration wait = needs_one_witness ? delays.write_waits.first : delays.write_waits.second;
  const bool is_late_and_lossy = delays.lossy_path_count >= 2 && delays.round_trips.second > context_.config.node_lease;
  // The node's rate limit empties the queue of its link, but only moves the backlog into the node. A lack of CPU time
  // causes the same queues, but in bursts.
  node.has_saturated_link = wait > Duration::zero() && node.cpu_loss == 0 &&
                            capacity_.cpu_loss_percent_sum <= kBusyCpuLossPercent * capacity_.reporter_count &&
                            (node.has_saturated_link || delays.full_queue_count >= 2 || is_late_and_lossy);
  // A node that works off a backlog has the capacity, and has often inherited that backlog with a shard.
  node.peak_wait = std::max(wait, node.peak_wait - elapsed / kSlownessFactor);
  if (wait < node.peak_wait || wait / kSlownessFactor <= typical_write_wait_) return 0;
  if (node.has_saturated_link) return wait > kMinBacklogLimit ? kMaxScore : 0;

  const Duration path_delay = node.path_delay;
  const Duration path_wait = kRoundTripsPerWait * path_delay;
  // After a large rise of the round trip, TCP needs many round trips to regain its rate.
  const bool is_late = delays.round_trips.second >= kStrainedRoundTrip && path_delay <= kTransientRoundTrip;
  double score = 0;
  if (is_weak || is_late) {
    const Duration limit = std::max(get_backlog_limit(), path_wait);
    score = get_min_score(CapacityLevel::kSlow) * divide_durations(wait - path_delay, limit - path_delay);
  } else if (wait > std::max(max_wait, path_wait)) {
    // A bulk load collects its backlog at the slowest node, however small the difference.
    score = kMaxScore;
  } else if (is_owner) {
    score = std::min(divide_durations(wait, get_backlog_limit()), kMaxLoadScore);
  }
  // Its shards can overload an owner, which then only has to hand them over and to work off their backlog.
  const bool may_be_overloaded = kSlownessFactor * delays.round_trips.second <= get_backlog_limit() &&
                                 context_.now < node.ownership_time + get_backlog_limit() &&
                                 (wait <= max_wait || node.level < CapacityLevel::kWeak || !is_owner);
  return may_be_overloaded ? std::min(score, kMaxScoreWithoutWaits) : score;
}

void CapacityEstimator::log_level_change(const NodeDelays& delays, const NodeScore& node) {
  const bool is_slow = node.level == CapacityLevel::kSlow;
  context_.counters.degradations += is_slow ? 1 : 0;
  context_.counters.slow_sharer_exclusions += is_slow && node.has_saturated_link ? 1 : 0;
  context_.write_log(LogLevel::kInfo, "node ", delays.node, is_slow ? " is slow" : " is weak", ": it answers ",
                     delays.round_trips.second / 1ms, " ms late, writes have waited for it for ",
                     delays.write_waits.first / 1ms, " ms, and it gets ", std::lround(100 * node.cpu_loss),
                     "% less CPU time than the mean", node.has_saturated_link ? "; its link is saturated" : "");
}

CapacityLevels CapacityEstimator::assign_levels() const {
  // The score breaks ties between levels.
  using Rank = std::pair<CapacityLevel, double>;
  std::map<NodeId, Rank> ranks;
  std::map<size_t, std::vector<Rank>> domain_ranks;
  const DomainRanking& domains = context_.map.get_domain_ranking();
  for (const auto& [id, node] : scores_) {
    if (node.level == CapacityLevel::kFull) continue;
    ranks[id] = {node.level, node.get_score()};
    domain_ranks[domains.get_domain_index(id)].push_back(ranks[id]);
  }
  // A level that over two thirds of a failure domain have reached has a common cause, and applies to all its nodes.
  for (auto& [domain_index, values] : domain_ranks) {
    if (domain_index == SIZE_MAX) continue;
    const NodeSet& nodes = domains.get_domain_nodes(domains.get_order()[domain_index]);
    const size_t index = 2 * nodes.size() / 3;
    if (index >= values.size()) continue;
    std::ranges::sort(values, std::greater());
    for (const NodeId id : nodes.to_vector()) ranks[id] = std::max(ranks[id], values[index]);
  }

  // The others must be able to take the work, so only the worst nodes get their levels.
  std::vector<std::pair<Rank, NodeId>> order;
  order.reserve(ranks.size());
  for (const auto& [id, rank] : ranks) order.emplace_back(rank, id);
  std::ranges::sort(order, std::greater());
  const size_t node_count = context_.map.get_node_count();
  CapacityLevels levels;
  for (size_t index = 0; index < std::min(order.size(), node_count / 2); ++index) {
    const auto& [rank, id] = order[index];
    levels.raise_level(id, index < 2 * node_count / 5 ? rank.first : CapacityLevel::kStrained);
  }
  return levels;
}

ClusterHealth CapacityEstimator::make_cluster_health() const {
  ClusterHealth health{.levels = assign_levels(), .capacity = capacity_, .node_memory = node_memory_};
  health.are_levels_current = context_.now < last_update_time_ + kMaxLevelAge;
  return health;
}

}  // namespace coblob::protocol
