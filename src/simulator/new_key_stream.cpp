#include "simulator/new_key_stream.h"

#include <numeric>

namespace coblob::simulator {

NewKeyStream::NewKeyStream(Context& context, const NewKeyLoad& load, KeyIndex first_key, uint32_t worker_count,
                           CreationHandler handle_creation)
    : context_(context),
      keys_per_second_(load.keys_per_second_per_node),
      handle_creation_(std::move(handle_creation)),
      rates_(get_zipf_probabilities(load.recent_key_count, kReadZipfExponent)),
      cycle_(load.pool_size),
      may_miss_(load.pool_size) {
  for (double& rate : rates_) rate *= load.reads_per_second_per_node / worker_count;
  std::iota(cycle_.begin(), cycle_.end(), first_key);
  for (size_t index = 1; index < cycle_.size(); ++index)
    std::swap(cycle_[index], cycle_[context.random.draw_index(index + 1)]);
}

void NewKeyStream::create_due_keys() {
  for (; next_creation_time_ <= context_.get_time(); ++creation_count_) {
    may_miss_[creation_count_ % cycle_.size()] = handle_creation_(get_key(creation_count_));
    unreadable_creations_.push_back(creation_count_);
    next_creation_time_ += context_.random.draw_arrival_interval(keys_per_second_);
  }
}

void NewKeyStream::append_misses(std::vector<WorkerPool::Miss>& misses, bool checks_all_keys,
                                 const KeyClassifier& classify_key) {
  if (checks_all_keys) {
    unreadable_creations_.resize(std::min<uint64_t>(creation_count_, rates_.size()));
    std::iota(unreadable_creations_.begin(), unreadable_creations_.end(),
              creation_count_ - unreadable_creations_.size());
  }
  std::erase_if(unreadable_creations_, [&](uint64_t creation) {
    const uint64_t rank = creation_count_ - 1 - creation;
    const WorkerPool::WaitCounter counter = rank < rates_.size() ? classify_key(get_key(creation)) : nullptr;
    if (counter == nullptr || (counter == &HostReads::new_key_wait && !may_miss_[creation % cycle_.size()]))
      return true;
    misses.push_back({get_key(creation), (misses.empty() ? 0 : misses.back().cumulative_rate) + rates_[rank], counter});
    return false;
  });
}

}  // namespace coblob::simulator
