#include "async_writes.h"

#include <algorithm>

#include "client/pending_request.h"

namespace coblob::python {
namespace {

// A further reference to write itself would make has_abandoned_failure false.
std::shared_ptr<AsyncWrite> copy_failure(const AsyncWrite& write) {
  auto copy = std::make_shared<AsyncWrite>(Caller{write.writer});
  copy->key = write.key;
  copy->is_text_key = write.is_text_key;
  copy->outcome = write.outcome;
  copy->failure_index = write.failure_index;
  return copy;
}

}  // namespace

void WriteFailureLog::finish_write(const std::shared_ptr<AsyncWrite>& write, const Outcome& outcome) {
  write->outcome = outcome;
  if (!client::is_write_failure(outcome)) return;
  const std::lock_guard lock(mutex_);
  write->failure_index = failure_count_++;
  if (!first_failure_) first_failure_ = write;
  if (failures_by_writer_.size() > pruning_threshold_) remove_expired_writers();
  failures_by_writer_.merge(write->reserved_map_node);
  WriterFailures& failures = failures_by_writer_.at(write->writer);
  if (failures.report.failure_count++ == 0) failures.report.failure = write;
  failures.max_sequence_number = std::max(failures.max_sequence_number, write->sequence_number);
  failures.last_failure_index = write->failure_index;
  failures.is_reported_to_flush_task = false;
  if (std::exchange(failures.is_covered_by_close, false)) failures.unretrieved_writes.clear();
  failures.remove_retrieved_prefix();
  if (failures.has_abandoned_failure()) return;
  failures.unretrieved_writes.splice(failures.unretrieved_writes.end(), write->reserved_list_node);
  failures.unretrieved_writes.back() = write;
}

std::optional<FlushReport> WriteFailureLog::take_flush_report(const Caller& caller, uint64_t start_epoch,
                                                              const FlushCallers* callers) {
  const std::lock_guard lock(mutex_);
  const bool ends_epoch = first_failure_ != nullptr;
  if (callers == nullptr && (ends_epoch || !distributed_failures_by_caller_.empty())) return std::nullopt;
  FlushReport report = take_own_report(caller, start_epoch);
  if (callers == nullptr) return report;
  if (ends_epoch) distribute_failures(*callers);
  // The caller's own helpers need not raise what it has.
  for (const uint64_t id : {callers->own_id, callers->own_id + 1, callers->helper_id}) {
    std::shared_ptr<AsyncWrite> failure = take_distributed_failure(id);
    if (!report.failure) report.failure = std::move(failure);
  }
  return report;
}

// The caller that has created a writer is unknown, but is among those that exist when a flush first sees its failure.
void WriteFailureLog::distribute_failures(const FlushCallers& callers) {
  FailureList new_failures;
  for (auto& [writer, failures] : failures_by_writer_) {
    if (failures.report.failure_count == 0 || failures.is_covered_by_close) continue;
    if (failures.distributed_failure && failures.last_failure_index < distributed_failure_count_) continue;
    if (!failures.distributed_failure) failures.distributed_failure = copy_failure(*failures.report.failure);
    new_failures.push_back(failures.distributed_failure);
  }
  distributed_failure_count_ = failure_count_;
  std::ranges::sort(new_failures, {}, &AsyncWrite::failure_index);
  std::map<uint64_t, FailureList> lists;
  for (const uint64_t id : callers.all_ids) {
    FailureList list = std::move(distributed_failures_by_caller_[id]);
    std::erase_if(list, [](const auto& failure) { return failure->is_retrieved.load(); });
    // Nothing after the failure of an ended writer can become the first.
    for (const std::shared_ptr<AsyncWrite>& failure : new_failures) {
      if (!list.empty() && list.back()->writer.expired()) break;
      if (list.empty() || list.back() != failure) list.push_back(failure);
    }
    if (!list.empty()) lists.emplace(id, std::move(list));
  }
  distributed_failures_by_caller_ = std::move(lists);
}

std::shared_ptr<AsyncWrite> WriteFailureLog::take_distributed_failure(uint64_t caller_id) {
  const auto entry = distributed_failures_by_caller_.extract(caller_id);
  if (!entry) return nullptr;
  for (const std::shared_ptr<AsyncWrite>& failure : entry.mapped()) {
    if (!failure->is_retrieved) return copy_failure(*failure);
  }
  return nullptr;
}

FlushReport WriteFailureLog::take_own_report(const Caller& caller, uint64_t start_epoch) {
  if (first_failure_) {
    first_failure_of_previous_epoch_ = std::exchange(first_failure_, nullptr);
    ++flush_epoch_;
  }
  FlushReport report{.failure = start_epoch == flush_epoch_ ? nullptr : first_failure_of_previous_epoch_};
  const bool has_new_failure = report.failure && !report.failure->is_retrieved;
  // An entry without a count has been raised before, and must not replace a failure that has not.
  if (const auto entry = failures_by_writer_.find(caller.writer);
      entry != failures_by_writer_.end() && (entry->second.report.failure_count > 0 || !has_new_failure)) {
    WriterFailures& failures = entry->second;
    if (!caller.is_inherited) {
      report = failures.report;
      if (failures.distributed_failure) failures.distributed_failure->is_retrieved = true;
      failures_by_writer_.erase(entry);
    } else if (caller.write_count >= failures.max_sequence_number &&
               (failures.report.failure_count > 0 || (caller.is_flush_task && !failures.is_reported_to_flush_task))) {
      // asyncio.wait_for and to_thread flush on behalf of the writer, but a background task does not. So the failure
      // remains for a flush by the writer itself, and for one flush task.
      failures.is_reported_to_flush_task = caller.is_flush_task;
      report = {failures.report.failure, std::exchange(failures.report.failure_count, 0)};
      failures.unretrieved_writes.clear();
    }
  }
  if (report.failure) report.failure->is_retrieved = true;
  return report;
}

std::shared_ptr<AsyncWrite> WriteFailureLog::take_first_unretrieved_failure(const Caller& caller) {
  const std::lock_guard lock(mutex_);
  first_failure_ = nullptr;
  std::shared_ptr<AsyncWrite> first;
  const auto include_failures = [&first](WriterFailures& failures) {
    failures.remove_retrieved_prefix();
    if (failures.unretrieved_writes.empty()) return;
    const std::shared_ptr<AsyncWrite>& write = failures.unretrieved_writes.front();
    if (!first || write->failure_index < first->failure_index) first = write;
  };
  if (const auto entry = failures_by_writer_.find(caller.writer); entry != failures_by_writer_.end()) {
    include_failures(entry->second);
    // The failures of the caller's creator remain for the creator's own flush.
    entry->second.unretrieved_writes.clear();
    if (!caller.is_inherited) failures_by_writer_.erase(entry);
  }
  const bool has_own_failure = first != nullptr;
  for (auto& entry : failures_by_writer_) {
    if (!std::exchange(entry.second.is_covered_by_close, true) && !has_own_failure) include_failures(entry.second);
  }
  if (first) first->is_retrieved = true;
  return first;
}

// Bounds the log if each write has its own task. Only close can report the failures of an expired writer, and it never
// reports one that follows an abandoned failure. The next flush distributes the newest one.
void WriteFailureLog::remove_expired_writers() {
  uint64_t abandoned_index = UINT64_MAX;
  uint64_t newest_index = 0;
  for (auto& [writer, failures] : failures_by_writer_) {
    if (writer.expired()) newest_index = std::max(newest_index, failures.last_failure_index);
    failures.remove_retrieved_prefix();
    if (writer.expired() && !failures.is_covered_by_close && failures.has_abandoned_failure()) {
      abandoned_index = std::min(abandoned_index, failures.unretrieved_writes.back()->failure_index);
    }
  }
  std::erase_if(failures_by_writer_, [=](const auto& entry) {
    const auto& writes = entry.second.unretrieved_writes;
    return entry.first.expired() && entry.second.last_failure_index != newest_index &&
           (writes.empty() || writes.front()->failure_index > abandoned_index);
  });
  pruning_threshold_ = 2 * failures_by_writer_.size();
}

void WriterFailures::remove_retrieved_prefix() {
  while (!unretrieved_writes.empty() && unretrieved_writes.front()->is_retrieved) unretrieved_writes.pop_front();
}

bool WriterFailures::has_abandoned_failure() const {
  if (unretrieved_writes.empty()) return false;
  const std::shared_ptr<AsyncWrite>& newest = unretrieved_writes.back();
  return newest.use_count() == (newest == report.failure ? 2 : 1) && !newest->is_retrieved;
}

}  // namespace coblob::python
