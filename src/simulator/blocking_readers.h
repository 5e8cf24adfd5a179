#pragma once

#include "simulator/client.h"
#include "simulator/new_key_stream.h"

namespace coblob::simulator {

// Connects the WorkerPool of one host to its cache and its daemon.
class BlockingReaders {
 public:
  BlockingReaders(Cluster& cluster, HostIndex host, uint32_t worker_count);

  // reads_per_second is the total of all workers. With is_new_key, a miss counts as HostReads::new_key_wait.
  void add_key(KeyIndex key, double reads_per_second, bool is_new_key);
  // The workers do not read a disabled key.
  void set_key_enabled(KeyIndex key, bool is_enabled);
  // Starts the creations of load, whose pool consists of the keys from first_key on.
  void add_new_keys(const NewKeyLoad& load, KeyIndex first_key);
  // While are_pushed, a new key is cached before the workers read it.
  void set_new_keys_pushed(bool are_pushed) { are_new_keys_pushed_ = are_pushed; }
  // Reads up to batch_size uncached keys, unless the previous batch is pending. Returns true if all keys are cached.
  bool preload_cache(uint32_t batch_size);
  void start_workers();
  void stop_workers() { is_stopped_ = true; }
  // Returns the totals since the previous call.
  HostReads take_totals() { return workers_.take_totals(); }

 private:
  struct ReadKey {
    KeyIndex index = 0;
    bool is_new_key = false;
    bool is_enabled = true;
    double rate = 0;  // Reads per second of one worker.
  };

  DaemonProcess& get_daemon() { return *cluster_.find_latest_process(client_.get_host()); }
  bool create_key(KeyIndex key);
  void run_tick();
  std::vector<WorkerPool::Miss> find_misses();

  Cluster& cluster_;
  Context& context_;
  Client client_;
  WorkerPool workers_;
  std::vector<ReadKey> keys_;
  std::optional<NewKeyStream> new_keys_;
  bool are_new_keys_pushed_ = false;
  bool is_stopped_ = false;
  uint32_t pending_preload_count_ = 0;

  // A scan of all keys in each tick would dominate the cost of a simulation. The keys that were readable stay so until
  // min_lease_deadline_, or until checked_cache_ counts another revocation.
  std::vector<uint32_t> unreadable_indexes_;  // In keys_.
  const SimulatedCache* checked_cache_ = nullptr;
  uint64_t checked_revocation_count_ = 0;
  Time min_lease_deadline_;
};

}  // namespace coblob::simulator
