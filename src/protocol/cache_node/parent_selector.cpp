#include "protocol/cache_node/parent_selector.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

namespace coblob::protocol {
namespace {

constexpr size_t kMaxAttemptCount = 4;
// Multiplied by the number of unanswered attempts.
constexpr Duration kAttemptHedgeDelay = 2 * kResponseTimeout;
// A cluster whose parents are nearly full refuses this often by chance.
constexpr uint32_t kImmediateRetryCount = 8;
constexpr uint32_t kRefusalsPerTolerance = 4;
constexpr Duration kBackoffPerFailure = 25ms;
constexpr size_t kReportedFailureCount = 3;

}  // namespace

Time ParentSelector::continue_search(bool has_service) {
  if (attempts_.size() >= kMaxAttemptCount) return kDistantFuture;
  if (context_.now >= next_attempt_time_) start_attempt(has_service);
  return next_attempt_time_;
}

void ParentSelector::start_attempt(bool has_service) {
  if (const StreamId parent = link_.get_parent_stream(); parent != ParentLink::kNoStream)
    std::erase(candidates_, link_.get_address(parent));
  AdmissionRequest request{.name = context_.config.name,
                           .failure_domain = context_.config.failure_domain,
                           .max_version = context_.config.max_cluster_version};
  if (refusal_count_ >= kRefusalsPerTolerance) request.tolerance = ParentTolerance::kNotWeak;
  if (refusal_count_ >= 2 * kRefusalsPerTolerance && !has_service) request.tolerance = ParentTolerance::kAny;
  std::string address;
  if (candidates_.empty()) {
    const std::vector<std::string>& seeds = context_.config.seed_addresses;
    const size_t index = next_seed_index_++ % (seeds.size() + last_candidates_.size());
    address = index < seeds.size() ? seeds[index] : last_candidates_[index - seeds.size()];
  } else {
    address = std::move(candidates_.front());
    candidates_.pop_front();
    request.child_count_limit = child_count_limit_;
  }
  attempts_.insert(link_.open_stream(address, request));
  next_attempt_time_ = context_.now + kAttemptHedgeDelay * std::ssize(attempts_);
}

void ParentSelector::end_search() {
  for (const StreamId stream : std::exchange(attempts_, {})) link_.close_stream(stream);
  failure_count_ = refusal_count_ = 0;
  failures_.clear();
  next_attempt_time_ = kDistantPast;
}

std::string ParentSelector::find_mismatch(const AdmissionReply& reply) const {
  if (const uint32_t shard_count = context_.config.cluster.shard_count; reply.shard_count != shard_count)
    return absl::StrCat("its cluster.shard_count is ", reply.shard_count, ", but that of this node is ", shard_count);
  if (reply.stream_version < context_.config.min_cluster_version) {
    return absl::StrCat("it supports at most cluster version ", reply.stream_version, ", but this node needs version ",
                        context_.config.min_cluster_version);
  }
  if (context_.cluster_id == 0 || reply.cluster_id == 0 || reply.cluster_id == context_.cluster_id) return "";
  return absl::StrCat("its cluster has the ID ", absl::Hex(reply.cluster_id), ", but this node has served the cluster ",
                      absl::Hex(context_.cluster_id));
}

bool ParentSelector::handle_reply(StreamId stream, const AdmissionReply& reply) {
  if (const std::string mismatch = find_mismatch(reply); !mismatch.empty()) {
    handle_failure(stream, mismatch, /*is_rejection=*/true);
    return false;
  }
  const bool is_admitted = reply.refusal.empty();
  if (!reply.candidate_addresses.empty() && (is_admitted || candidates_.empty())) {
    last_candidates_ = reply.candidate_addresses;
    candidates_.assign(last_candidates_.begin(), last_candidates_.end());
  }
  child_count_limit_ = std::min(reply.child_count, UINT32_MAX - 1) + 1;
  if (!is_admitted) {
    if (reply.raises_tolerance) ++refusal_count_;
    if (!reply.suggested_address.empty()) candidates_.push_front(reply.suggested_address);
    handle_failure(stream, absl::CHexEscape(reply.refusal), /*is_rejection=*/false);
    return false;
  }
  attempts_.erase(stream);
  rejecting_addresses_.clear();
  end_search();
  return true;
}

void ParentSelector::handle_failure(StreamId stream, const std::string& cause, bool is_rejection) {
  const std::string address = link_.get_address(stream);
  attempts_.erase(stream);
  link_.close_stream(stream);
  if (is_rejection) {
    rejecting_addresses_.insert(address);
  } else {
    rejecting_addresses_.erase(address);
  }
  std::erase_if(failures_, [&](const auto& failure) { return failure.first == address; });
  failures_.emplace_front(address, cause);
  failures_.resize(std::min(failures_.size(), kReportedFailureCount));

  const uint32_t excess_count = std::max(++failure_count_, kImmediateRetryCount) - kImmediateRetryCount;
  const Duration backoff = std::min<Duration>(kBackoffPerFailure * excess_count, kMaxRetryTimeout);
  next_attempt_time_ = context_.now + backoff / 2 + Duration(random_() % (backoff.count() + 1));
  if (excess_count < kImmediateRetryCount || context_.now < next_warning_time_) return;
  next_warning_time_ = context_.now + kReportInterval;
  context_.environment.write_log(LogLevel::kWarning, "no storage node admits this node: " + describe_failures());
}

std::string ParentSelector::describe_failures() const {
  return absl::StrJoin(failures_, "; ", absl::PairFormatter(": "));
}

bool ParentSelector::is_rejected() const {
  return !rejecting_addresses_.empty() && std::ranges::all_of(context_.config.seed_addresses, [this](const auto& seed) {
    return rejecting_addresses_.contains(seed);
  });
}

}  // namespace coblob::protocol
