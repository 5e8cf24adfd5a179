#include "simulator/counter_workload.h"

namespace coblob::simulator {

void CounterWorkload::start_increment(Client& client, std::function<void()> callback) {
  read_next_counter(std::make_shared<Increment>(Increment{&client, std::move(callback)}));
}

void CounterWorkload::read_next_counter(const std::shared_ptr<Increment>& increment) {
  const auto key = static_cast<KeyIndex>(increment->reads.size() % kCounterKeyCount);
  const uint64_t minimum = counters_[key].acknowledged_values.size();
  increment->client->read_key({.key = key, .is_linearizable = true}, [=, this](const ReadOutcome& outcome) {
    if (!is_answered(outcome.status)) return increment->callback();
    const uint64_t count = get_count(key, outcome);
    const uint64_t maximum = counters_[key].possible_increment_count;
    if (count < minimum || count > maximum) {
      context_.report_violation("wrong_counter", "counter {} is {} after {} to {} increments", key, count, minimum,
                                maximum);
    }
    std::vector<ReadOutcome>& reads = increment->reads;
    reads.push_back(outcome);
    if (reads[key].version != outcome.version) return increment->callback();
    if (reads.size() == 2 * kCounterKeyCount) return write_counter(*increment);
    read_next_counter(increment);
  });
}

void CounterWorkload::write_counter(const Increment& increment) {
  const uint64_t first = get_count(0, increment.reads[0]);
  const uint64_t second = get_count(1, increment.reads[1]);
  if (first != second && first != second + 1) {
    context_.report_violation("inconsistent_snapshot", "the counters were never {} and {} together", first, second);
  }
  const KeyIndex key = first == second ? 0 : 1;
  const ReadOutcome& read = increment.reads[key];
  const ClientWrite request{.key = key,
                            .value_size = context_.random.draw_integer(1, context_.config.max_value_size),
                            .condition = read.value ? WriteCondition::kIfVersion : WriteCondition::kIfAbsent,
                            .expected_version = read.value ? read.version : 0,
                            .counter = second + 1};
  ++counters_[key].possible_increment_count;
  increment.client->write_key(request, [this, request, callback = increment.callback](const WriteOutcome& outcome) {
    Counter& counter = counters_[request.key];
    if (outcome.status != Status::kOk) {
      if (outcome.status != Status::kOutcomeUnknown) --counter.possible_increment_count;
    } else if (!counter.acknowledged_values.insert(request.counter).second) {
      context_.report_violation("wrong_counter", "two increments set counter {} to {}", request.key, request.counter);
    }
    callback();
  });
}

uint64_t CounterWorkload::get_count(KeyIndex key, const ReadOutcome& outcome) {
  // The Checker has ended the simulation if no write has this value.
  return outcome.value ? cluster_.checker.find_write(key, *outcome.value)->request.counter : 0;
}

}  // namespace coblob::simulator
