#pragma once

#include "simulator/load_config.h"
#include "simulator/worker_pool.h"

namespace coblob::simulator {

// The keys of a NewKeyLoad that one host reads. A creation reuses the next key of a random cycle through the pool, and
// the newest key is the most read.
class NewKeyStream {
 public:
  // Called for each creation. Returns false if workers read the key only while it is cached.
  using CreationHandler = std::function<bool(KeyIndex)>;
  // Returns the counter for a read of the key, or null if it is readable.
  using KeyClassifier = std::function<WorkerPool::WaitCounter(KeyIndex)>;

  // The pool consists of the keys from first_key on.
  NewKeyStream(Context& context, const NewKeyLoad& load, KeyIndex first_key, uint32_t worker_count,
               CreationHandler handle_creation);

  // Performs the creations that are due.
  void create_due_keys();
  // Appends the recent keys that are unreadable. Without checks_all_keys, it considers only those that were unreadable
  // in the previous call or have been created since.
  void append_misses(std::vector<WorkerPool::Miss>& misses, bool checks_all_keys, const KeyClassifier& classify_key);

 private:
  KeyIndex get_key(uint64_t creation) const { return cycle_[creation % cycle_.size()]; }

  Context& context_;
  const double keys_per_second_;
  CreationHandler handle_creation_;
  std::vector<double> rates_;  // The reads per second of one worker, from the newest key to the oldest.
  std::vector<KeyIndex> cycle_;
  std::vector<bool> may_miss_;  // The results of handle_creation_, by the index in cycle_.
  TrueTime next_creation_time_ = context_.get_time();
  uint64_t creation_count_ = 0;
  std::vector<uint64_t> unreadable_creations_;
};

}  // namespace coblob::simulator
