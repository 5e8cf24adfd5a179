// Exhaustive and seeded random searches over the states of a model.
//
// A Model has no padding and no pointers, a constructor from its Options, and these members:
//   void list_actions(const Options&, std::vector<Action>&) const;
//   Outcome apply_action(const Options&, const Action&);
//   static std::string describe_action(const Action&);
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <map>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

namespace coblob::models {

enum class Outcome : uint8_t {
  kSafe,
  kFork,        // Entries of two branches have taken effect.
  kStaleRead,   // A node serves although it must not.
  kDataLoss,    // The crash of a minority would destroy all replicas of a shard.
  kLostQuorum,  // The nodes that were a majority no longer are.
  kGoal,        // The state is the one that the option `goal` names.
};

struct Action {
  uint8_t kind = 0;
  uint8_t node = 0;
  uint8_t choice = 0;
  uint8_t weight = 1;       // In a random search.
  bool needs_link = false;  // A random search delays it while node is partitioned.
};

struct SearchResult {
  Outcome outcome = Outcome::kSafe;
  uint64_t count = 0;  // Of the states or runs.
  std::string trace;   // The actions that lead to outcome.
};

// text has words of the form NAME=VALUE.
template <typename Options>
Options parse_options(std::string_view text, const std::map<std::string, int Options::*>& fields) {
  Options options;
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ' ', absl::SkipEmpty());
  for (const std::string& word : words) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(word, '=');
    const auto field = fields.find(parts.first);
    if (field == fields.end() || !absl::SimpleAtoi(parts.second, &(options.*field->second)))
      throw std::invalid_argument("'" + word + "' is not a known option with an integer value");
  }
  return options;
}

template <typename Model>
std::string describe_trace(const std::vector<Action>& actions) {
  std::string text;
  for (const Action& action : actions) text += Model::describe_action(action) + "\n";
  return text;
}

// Keeps only a hash of 64 bits for each state.
template <typename Model, typename Options>
SearchResult search_all_states(const Options& options) {
  static_assert(std::has_unique_object_representations_v<Model>);
  struct Frame {
    Model state;
    size_t first_action_index = 0;
  };
  absl::flat_hash_set<size_t> hashes;
  std::vector<Frame> frames{{Model(options)}};
  std::vector<Action> open_actions;  // Of all frames.
  std::vector<Action> trace;
  frames.back().state.list_actions(options, open_actions);
  while (!open_actions.empty()) {
    while (frames.back().first_action_index == open_actions.size()) frames.pop_back();
    trace.resize(frames.size());
    trace.back() = open_actions.back();
    open_actions.pop_back();
    Model state = frames.back().state;
    if (const Outcome outcome = state.apply_action(options, trace.back()); outcome != Outcome::kSafe)
      return {outcome, hashes.size(), describe_trace<Model>(trace)};
    if (!hashes.insert(std::hash<std::string_view>()({reinterpret_cast<const char*>(&state), sizeof state})).second)
      continue;
    frames.push_back({state, open_actions.size()});
    state.list_actions(options, open_actions);
  }
  return {Outcome::kSafe, hashes.size()};
}

// Each run draws a weight for each kind of action, and now and then a partition.
template <typename Model, typename Options>
SearchResult search_random_runs(const Options& options, uint64_t run_count, int step_count) {
  std::mt19937_64 random;
  std::vector<Action> actions;
  for (uint64_t run = 0; run < run_count; ++run) {
    std::array<uint64_t, 32> kind_weights{};
    for (uint64_t& weight : kind_weights) weight = uint64_t{1} << (random() % 3 * 2);
    uint64_t partition_mask = random();
    const auto get_weight = [&](const Action& action) {
      const uint64_t link_weight = (partition_mask >> action.node & 1) != 0 ? 1 : 64;
      return kind_weights.at(action.kind) * action.weight * (action.needs_link ? link_weight : 16);
    };
    Model state(options);
    std::vector<Action> trace;
    for (int step = 0; step < step_count; ++step) {
      actions.clear();
      state.list_actions(options, actions);
      if (actions.empty()) break;
      if (random() % 12 == 0) partition_mask = random();
      uint64_t total_weight = 0;
      for (const Action& action : actions) total_weight += get_weight(action);
      auto action = actions.begin();
      for (uint64_t draw = random() % total_weight; draw >= get_weight(*action); ++action) draw -= get_weight(*action);
      trace.push_back(*action);
      if (const Outcome outcome = state.apply_action(options, *action); outcome != Outcome::kSafe)
        return {outcome, run, describe_trace<Model>(trace)};
    }
  }
  return {Outcome::kSafe, run_count};
}

}  // namespace coblob::models
