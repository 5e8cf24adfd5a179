#include "congestion/rate_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace coblob::congestion {
namespace {

using Seconds = std::chrono::duration<double>;

// A threshold of the round trip allows for scheduling and for a multiple of the mean standing delay.
struct Tolerance {
  Duration fixed_delay{};
  double mean_delay_factor = 0;
};
// Overload exceeds any threshold, so this one is far above the delay of a machine that is only busy.
constexpr Tolerance kOverloadTolerance{kStandingInterval / 6, 8};
// A miss blocks a worker for a round trip, so a link whose capacity is known gets a much shorter queue.
constexpr Tolerance kQueueTolerance{kStandingInterval / 25, 2.5};
// A node that lacks CPU time has standing delays in its host, which its rate does not change. They grow with the square
// of the loss, up to this.
constexpr Duration kMaxCpuLossDelay = std::chrono::seconds(1);
constexpr Duration kCpuLossDecayTime = std::chrono::seconds(4);
// Both thresholds also allow for a queue of a few messages.
constexpr double kMinQueueBytes = 48 << 10;
// The memory of the mean standing delay and of a raised threshold.
constexpr int kMaxIntervalCount = 100;

constexpr double kMinRate = 128 << 10;
// The fraction of the capacity at which a limit starts.
constexpr double kInitialUtilization = 0.85;
// A cycle confirms the capacity if its delivery rate differs by less than this fraction.
constexpr double kCapacityTolerance = 0.05;
// Below this fraction of the capacity, the node's bursts cause no queue.
constexpr double kMinQueueUtilization = 0.9;

constexpr Duration kMaxDrainTime = 16 * kStandingInterval;
// A limit grows by the factor exp((elapsed / growth time)^2). Each cycle that confirms the capacity doubles the growth
// time, and a new capacity resets it. kMaxGrowthTime is also how long a delivery rate counts as the capacity.
constexpr Duration kMinGrowthTime = 5 * kStandingInterval;
constexpr Duration kMaxGrowthTime = 40 * kStandingInterval;
// A node that was nearly idle or stalled measures a tiny capacity. So each limit grows by at least as many bytes as a
// confirmed one of kMinGrowthBase, and a limit of kMaxUtilization times the capacity has disproved it.
constexpr double kMinGrowthBase = 12 << 20;
constexpr double kMaxUtilization = 8;

}  // namespace

std::optional<double> RateLimit::update_rate(uint64_t total_sent_bytes, Time now) {
  totals_.emplace_back(now, total_sent_bytes);
  while (totals_.size() > 1 && totals_[1].first < now - kMaxGrowthTime) totals_.pop_front();
  send_rate_ = get_sent_bytes(now - 2 * kStandingInterval, now) / Seconds(2 * kStandingInterval).count();

  if (drain_ && now > drain_->start_time + kMaxDrainTime) undo_drain(now);
  if (drain_) return std::max(drain_->initial_rate / (now < drain_->start_time + kStandingInterval ? 2 : 16), kMinRate);
  if (!cycle_) return std::nullopt;
  // A limit ends when it is far from being used, so that the writes that have waited do not overload the cluster.
  const double limit = get_limit();
  const double capacity = cycle_->initial_capacity;
  if (limit < std::clamp(2 * send_rate_, 2 * capacity, kMaxUtilization * capacity)) return limit;
  if (cycle_->growth_time == kMinGrowthTime) raise_threshold();
  cycle_.reset();
  delivery_rates_.clear();
  return std::nullopt;
}

// The limit grows only while round trips are short.
double RateLimit::get_limit() const {
  const Seconds elapsed = std::max(get_empty_queue_time() - cycle_->start_time, Duration::zero());
  const auto get_growth = [elapsed](Duration growth_time) { return std::expm1(std::pow(elapsed / growth_time, 2)); };
  const double limit = std::max(cycle_->initial_capacity * kInitialUtilization, kMinRate);
  return limit + std::max(limit * get_growth(cycle_->growth_time), kMinGrowthBase * get_growth(kMaxGrowthTime));
}

// The bytes that were sent before a round trip have passed the link when it ends. So the link is at least this fast.
double RateLimit::get_delivery_rate(RoundTrip round_trip) const {
  double rate = 0;
  for (Duration interval = 2 * kStandingInterval; round_trip.send_time - interval >= cycle_->start_time;
       interval *= 2) {
    const double byte_count = get_sent_bytes(round_trip.send_time - interval, round_trip.send_time);
    rate = std::max(rate, byte_count / Seconds(interval + round_trip.duration).count());
  }
  return rate;
}

void RateLimit::record_delivery_rate(double rate, Time now) {
  if (cycle_) cycle_->delivery_rate = std::max(cycle_->delivery_rate, rate);
  while (!delivery_rates_.empty() && delivery_rates_.back().second <= rate) delivery_rates_.pop_back();
  delivery_rates_.emplace_back(now, rate);
}

bool RateLimit::is_capacity_confirmed() const {
  return cycle_ &&
         std::abs(cycle_->delivery_rate - cycle_->initial_capacity) < cycle_->initial_capacity * kCapacityTolerance;
}

void RateLimit::check_cycle(RoundTrip round_trip, Thresholds thresholds, Time now) {
  // A round trip may have overtaken bytes that a full queue dropped.
  if (round_trip.duration <= thresholds.overload && !has_full_queue(now))
    record_delivery_rate(get_delivery_rate(round_trip), now);
  // A delay counts only if the node has sent more than the link has delivered, by enough to account for it.
  const double max_rate = std::max(cycle_->delivery_rate, get_capacity() * kMinQueueUtilization);
  if (round_trip.duration > thresholds.queue && get_delivery_rate({round_trip.send_time, thresholds.queue}) > max_rate)
    start_cycle(now);
}

void RateLimit::start_cycle(Time now) {
  while (delivery_rates_.size() > 1 && delivery_rates_.front().first < now - kMaxGrowthTime)
    delivery_rates_.pop_front();
  Duration growth_time = kMinGrowthTime;
  if (is_capacity_confirmed()) {
    growth_time = std::min(2 * cycle_->growth_time, kMaxGrowthTime);
  } else if (cycle_ && cycle_->delivery_rate > cycle_->initial_capacity) {
    // A far higher rate shows that the previous delay was no queue.
    if (cycle_->delivery_rate * kInitialUtilization > cycle_->initial_capacity) raise_threshold();
  } else if (cycle_ && get_capacity() > cycle_->initial_capacity * (1 - kCapacityTolerance)) {
    growth_time = cycle_->growth_time;
  }
  cycle_ = {now, get_capacity(), growth_time};
}

double RateLimit::get_sent_bytes(Time start_time, Time end_time) const {
  const auto get_total = [this](Time time) {
    const auto next = std::ranges::upper_bound(totals_, time, {}, &std::pair<Time, uint64_t>::first);
    return (next == totals_.begin() ? next : std::prev(next))->second;
  };
  return totals_.empty() ? 0 : static_cast<double>(get_total(end_time) - get_total(start_time));
}

RateLimit::Thresholds RateLimit::get_thresholds(Time now) const {
  const double rate = std::max({drain_ ? drain_->initial_rate : send_rate_, cycle_ ? get_capacity() : 0, kMinRate});
  const auto get_threshold = [&](Tolerance tolerance, double scale) {
    const Seconds jitter = tolerance.fixed_delay + mean_standing_delay_ * tolerance.mean_delay_factor;
    return std::chrono::duration_cast<Duration>(jitter * scale + Seconds(kMinQueueBytes / rate));
  };
  // A full queue bounds the round trip, which could then never exceed a raised threshold.
  const double backlog_scale = has_full_queue(now) ? 0.5 : threshold_scale_ / 2;
  const double cpu_loss = has_full_queue(now) ? 0 : cpu_loss_;
  const auto host_delay = std::chrono::duration_cast<Duration>(kMaxCpuLossDelay * cpu_loss * cpu_loss);
  // A confirmed capacity is that of a link.
  const bool is_confirmed = cycle_ && cycle_->growth_time > kMinGrowthTime;
  return {get_threshold(kQueueTolerance, threshold_scale_) + (is_confirmed ? Duration::zero() : host_delay),
          get_threshold(kOverloadTolerance, has_backlog(now) ? backlog_scale : threshold_scale_) + host_delay};
}

void RateLimit::update_threshold(Duration round_trip, Time now) {
  interval_minimum_ = std::min(interval_minimum_, round_trip);
  if (now < interval_end_time_) return;
  interval_end_time_ = now + kStandingInterval;
  interval_count_ = std::min(interval_count_ + 1, kMaxIntervalCount);
  Duration standing_delay = std::exchange(interval_minimum_, Duration::max());
  // The mean must not follow a queue that grows slowly.
  if (interval_count_ > 1)
    standing_delay = std::min(standing_delay, 2 * mean_standing_delay_ + kQueueTolerance.fixed_delay);
  // Above the capacity, the delay includes this node's own queue. Below it, a limit that jitter caused must end soon.
  if (!drain_ && (cycle_ ? get_limit() < get_capacity() && !has_full_queue(now) : !has_backlog(now)))
    mean_standing_delay_ +=
        (standing_delay - mean_standing_delay_) / std::min(interval_count_, kMaxIntervalCount / (cycle_ ? 2 : 1));
  threshold_scale_ = std::lerp(threshold_scale_, 1.0, 1.0 / kMaxIntervalCount);
}

void RateLimit::record_round_trip(RoundTrip round_trip, Time now) {
  if (round_trip.send_time < get_empty_queue_time()) return;
  const Thresholds thresholds = get_thresholds(now);
  if (cycle_ && !drain_) check_cycle(round_trip, thresholds, now);
  if (interval_count_ == 0 || round_trip.duration <= thresholds.overload) {
    update_threshold(round_trip.duration, now);
    if (drain_) finish_drain(round_trip, now);
    last_short_round_trip_ = round_trip;
    drain_due_time_ = kDistantFuture;
    return;
  }
  last_long_end_time_ = std::max(last_long_end_time_, round_trip.get_end_time());
  if (drain_) return check_drain(round_trip, now);
  if (drain_due_time_ == kDistantFuture) drain_due_time_ = now + kStandingInterval;
  if (now >= drain_due_time_) drain_ = {now, send_rate_, round_trip.duration, now + kStandingInterval};
}

void RateLimit::set_cpu_loss(double cpu_loss, Time now) {
  const Seconds elapsed = now - std::exchange(cpu_loss_time_, now);
  cpu_loss_ = std::max(cpu_loss, cpu_loss_ * std::exp(-elapsed / kCpuLossDecayTime));
}

void RateLimit::record_answer(Time send_time, Time now) {
  if (drain_ && send_time < drain_->start_time + kStandingInterval)
    drain_->backlog_end_time = std::max(drain_->backlog_end_time, now);
}

void RateLimit::record_backlog(Time now) {
  if (now > std::exchange(backlog_time_, now) + kStandingInterval) backlog_start_time_ = now;
}

// The backlog after a single lost packet is brief.
bool RateLimit::has_full_queue(Time now) const {
  return has_backlog(now) && backlog_time_ > backlog_start_time_ + kMinGrowthTime;
}

void RateLimit::check_drain(RoundTrip round_trip, Time now) {
  drain_->longest_round_trip = std::max(drain_->longest_round_trip, round_trip.duration);
  record_answer(round_trip.send_time, now);
  if (round_trip.send_time < drain_->backlog_end_time + kStandingInterval) return;
  // The drain continues while each round trip is clearly shorter than the one before.
  if (round_trip.duration > drain_->previous_round_trip.value_or(drain_->longest_round_trip) / 2)
    return undo_drain(now);
  drain_->previous_round_trip = round_trip.duration;
  drain_->backlog_end_time = now;
}

void RateLimit::undo_drain(Time now) {
  raise_threshold();
  drain_due_time_ = now + 2 * (now - drain_->start_time);
  drain_.reset();
}

void RateLimit::finish_drain(RoundTrip round_trip, Time now) {
  const Drain drain = *std::exchange(drain_, std::nullopt);
  if (round_trip.send_time <= drain.start_time) return;  // The delay has ended by itself.
  const Time start_time = std::max(get_empty_queue_time(), drain.start_time - kMaxDrainTime);
  // The link was busy until some time between the last long round trip and this one.
  const Time end_time = round_trip.get_end_time() - (round_trip.get_end_time() - last_long_end_time_) / 2;
  const Seconds busy_time = std::max(end_time - last_short_round_trip_.duration, drain.start_time) - start_time;
  const double byte_count = get_sent_bytes(start_time, round_trip.send_time);
  const double measured_rate = byte_count / busy_time.count();
  // A slower link would have had a longer queue.
  const double min_rate = get_sent_bytes(start_time, drain.start_time) /
                          Seconds(drain.start_time - start_time + drain.longest_round_trip).count();
  // So this delay has outlasted the node's bytes, unless the rest of the queue was in the sockets.
  if (measured_rate < min_rate * kInitialUtilization && !has_backlog(drain.start_time)) return raise_threshold();
  record_delivery_rate(byte_count / Seconds(round_trip.get_end_time() - start_time).count(), now);
  // The link was idle for a part of this delay, or has become slower.
  if (cycle_ && !is_capacity_confirmed() && measured_rate < get_capacity() * kMinQueueUtilization) {
    raise_threshold();
    cycle_->growth_time = kMinGrowthTime;
  }
  start_cycle(now);
}

}  // namespace coblob::congestion
