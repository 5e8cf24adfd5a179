#pragma once

#include "protocol/common/write_wait.h"
#include "protocol/shards/write_admission.h"

namespace coblob::protocol {

// Logs for which nodes the slow writes to this node's shards wait. It decides nothing.
class WriteWaitLog {
 public:
  WriteWaitLog(Context& context, ShardTable& table, const WriteAdmission& admission)
      : context_(context), table_(table), admission_(admission) {}

  void run_timers();

 private:
  Context& context_;
  ShardTable& table_;
  const WriteAdmission& admission_;
  Time next_check_time_ = kDistantPast;
  std::map<WriteStage, SlowWriteLogLimit> limits_;
};

}  // namespace coblob::protocol
