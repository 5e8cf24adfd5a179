#pragma once

#include <mutex>

#include "bench/random.h"
#include "bench/worker.h"

namespace coblob::bench {

// Issues the writes of one worker. All are asynchronous, and each outcome is sent to the agent.
class Writer {
 public:
  explicit Writer(WorkerContext& context);

  // Stores this worker's share of the initial blobs. Throws after --load-timeout without progress.
  void load_blobs();
  // Returns when all writes of warm-up and measurement have an outcome.
  void run_schedule();

 private:
  // The Poisson arrivals of one group.
  struct ArrivalProcess {
    uint32_t group_index;
    double mean_interval;
    Nanoseconds arrival;
    Nanoseconds due;
  };

  void load_batch(std::vector<BlobId> blobs);
  void advance_arrival(ArrivalProcess& process);
  void overwrite_blob(uint32_t group_index, Nanoseconds due);
  void create_blob(uint32_t group_index, Nanoseconds due);
  // Builds the value, sleeps until due and starts the put.
  void start_put(WriteKind kind, BlobId blob, Nanoseconds due);
  void start_delete(BlobId blob, Nanoseconds due);
  Client::WriteCallback make_callback(const WriteRecord& record);
  void send_record(const WriteRecord& record);
  void wait_for_outcomes();

  WorkerContext& context_;
  Machine& machine_;
  Random random_;

  std::mutex mutex_;  // Outcomes arrive on the client's thread. Guards the record queue and the members below.
  std::vector<BlobId> failed_loads_;
  std::string load_failure_message_;
};

}  // namespace coblob::bench
