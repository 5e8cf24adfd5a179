#include "simulator/blocking_readers.h"

#include <numeric>

namespace coblob::simulator {

BlockingReaders::BlockingReaders(Cluster& cluster, HostIndex host, uint32_t worker_count)
    : cluster_(cluster),
      context_(cluster.context),
      client_(cluster, host),
      workers_(context_, worker_count, [this](KeyIndex key, WorkerPool::ReadCallback callback) {
        client_.read_from_daemon({key}, [callback = std::move(callback)](const ReadOutcome& outcome) {
          callback(is_answered(outcome.status));
        });
      }) {}

void BlockingReaders::add_key(KeyIndex key, double reads_per_second, bool is_new_key) {
  keys_.push_back({key, is_new_key, true, reads_per_second / static_cast<double>(workers_.get_worker_count())});
}

void BlockingReaders::set_key_enabled(KeyIndex key, bool is_enabled) {
  std::ranges::find(keys_, key, &ReadKey::index)->is_enabled = is_enabled;
}

void BlockingReaders::add_new_keys(const NewKeyLoad& load, KeyIndex first_key) {
  new_keys_.emplace(context_, load, first_key, workers_.get_worker_count(),
                    std::bind_front(&BlockingReaders::create_key, this));
}

bool BlockingReaders::create_key(KeyIndex key) {
  SimulatedCache& cache = get_daemon().get_cache();
  if (are_new_keys_pushed_) {
    // This fetch stands for the push.
    if (!cache.has_entry(key)) client_.read_from_daemon({key}, [](const ReadOutcome&) {});
    return false;
  }
  checked_revocation_count_ += cache.has_entry(key) ? 1 : 0;
  cache.evict_entry(key);
  return true;
}

bool BlockingReaders::preload_cache(uint32_t batch_size) {
  if (pending_preload_count_ > 0) return false;
  const SimulatedCache& cache = get_daemon().get_cache();
  for (const ReadKey& key : keys_) {
    if (pending_preload_count_ == batch_size) break;
    if (cache.has_entry(key.index)) continue;
    ++pending_preload_count_;
    client_.read_key({key.index}, [this](const ReadOutcome&) { --pending_preload_count_; });
  }
  return pending_preload_count_ == 0;
}

void BlockingReaders::start_workers() {
  workers_.start_schedules();
  context_.scheduler.schedule_action(context_.random.draw_duration({}, kReadTickInterval), [this] { run_tick(); });
}

void BlockingReaders::run_tick() {
  if (is_stopped_) return;
  if (new_keys_) new_keys_->create_due_keys();
  workers_.run_tick(find_misses());
  context_.scheduler.schedule_action(kReadTickInterval, [this] { run_tick(); });
}

std::vector<WorkerPool::Miss> BlockingReaders::find_misses() {
  const SimulatedCache& cache = get_daemon().get_cache();
  const Time now = get_daemon().read_clock();
  const bool checks_all_keys = &cache != checked_cache_ || cache.get_revocation_count() != checked_revocation_count_ ||
                               now >= min_lease_deadline_;
  if (checks_all_keys) {
    checked_cache_ = &cache;
    checked_revocation_count_ = cache.get_revocation_count();
    min_lease_deadline_ = kDistantFuture;
    unreadable_indexes_.resize(keys_.size());
    std::iota(unreadable_indexes_.begin(), unreadable_indexes_.end(), 0);
  }
  const auto classify_key = [&](KeyIndex key, bool is_new_key) -> WorkerPool::WaitCounter {
    if (!cache.has_entry(key)) return is_new_key ? &HostReads::new_key_wait : &HostReads::dropped_copy_wait;
    const Time deadline = cache.get_deadline(context_.get_shard(key));
    if (now >= deadline) return &HostReads::no_lease_wait;
    min_lease_deadline_ = std::min(min_lease_deadline_, deadline);
    return nullptr;
  };

  std::vector<WorkerPool::Miss> misses;
  double cumulative_rate = 0;
  std::erase_if(unreadable_indexes_, [&](uint32_t index) {
    const ReadKey& key = keys_[index];
    const WorkerPool::WaitCounter counter = classify_key(key.index, key.is_new_key);
    if (counter != nullptr && key.is_enabled) misses.push_back({key.index, cumulative_rate += key.rate, counter});
    return counter == nullptr;
  });
  if (new_keys_)
    new_keys_->append_misses(misses, checks_all_keys, [&](KeyIndex key) { return classify_key(key, true); });
  return misses;
}

}  // namespace coblob::simulator
