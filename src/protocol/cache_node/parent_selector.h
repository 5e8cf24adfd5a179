#pragma once

#include <deque>
#include <random>
#include <set>

#include "protocol/cache_node/parent_link.h"

namespace coblob::protocol {

// Finds a storage node that admits this child.
//
// A node that refuses names candidates, those in the child's failure domain first. The more have refused, the slower
// a parent the child accepts.
class ParentSelector {
 public:
  ParentSelector(CacheContext& context, ParentLink& link) : context_(context), link_(link) {}

  bool has_attempt(StreamId stream) const { return attempts_.contains(stream); }
  // Starts the next attempt if one is due. Returns the time of the next call. has_service: the parent is only weak.
  Time continue_search(bool has_service);
  void end_search();
  // Returns true if the sender of reply is to be the parent, which ends the search. Otherwise closes stream.
  bool handle_reply(StreamId stream, const AdmissionReply& reply);
  // is_rejection: the same configuration will fail again.
  void handle_failure(StreamId stream, const std::string& cause, bool is_rejection);
  // The causes of the last failures in this search.
  std::string describe_failures() const;
  // True if every seed has rejected this node at its last attempt.
  bool is_rejected() const;

 private:
  std::string find_mismatch(const AdmissionReply& reply) const;
  void start_attempt(bool has_service);

  CacheContext& context_;
  ParentLink& link_;
  std::mt19937_64 random_{context_.config.random_seed};
  std::set<StreamId> attempts_;
  std::deque<std::string> candidates_;
  std::vector<std::string> last_candidates_;  // They serve as further seeds.
  size_t next_seed_index_ = random_() % context_.config.seed_addresses.size();
  uint32_t child_count_limit_ = 0;
  uint32_t failure_count_ = 0;
  uint32_t refusal_count_ = 0;  // See AdmissionReply::raises_tolerance.
  Time next_attempt_time_ = kDistantPast;
  Time next_warning_time_ = kDistantPast;
  std::deque<std::pair<std::string, std::string>> failures_;  // The address and the cause, newest first.
  std::set<std::string> rejecting_addresses_;
};

}  // namespace coblob::protocol
