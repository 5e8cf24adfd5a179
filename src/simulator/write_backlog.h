#pragma once

#include "simulator/machine_model.h"

namespace coblob::simulator {

// The writes that wait at their owners because a member cannot replicate the real write rate. The simulated sample is
// too small to fill the append windows, so this stands for the queue of protocol::WriteAdmission: it delays or refuses
// the simulated writes, and reports the wait to the owner as that queue does.
class WriteBacklog {
 public:
  // Gets how long the write has waited, or nullopt if it is refused.
  using Callback = std::function<void(std::optional<Duration>)>;

  WriteBacklog(Cluster& cluster, MachineModel& machines);

  // callback runs at once if shard has no backlog.
  void queue_write(ShardId shard, Callback callback);

 private:
  struct Shard {
    Duration wait{};
    double supply = 1;  // See MachineModel::get_replication_supply.
  };
  struct QueuedWrite {
    ShardId shard{};
    TrueTime start_time{};
    bool is_excess = false;  // It is refused unless the backlog shrinks.
    Callback callback;
  };

  void run_tick();
  void update_shard(ShardId id);

  Cluster& cluster_;
  Context& context_;
  MachineModel& machines_;
  std::vector<Shard> shards_;
  std::vector<QueuedWrite> queued_writes_;
};

}  // namespace coblob::simulator
