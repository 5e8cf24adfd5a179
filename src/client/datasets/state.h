// What the public classes of coblob/dataset.h refer to. A call may destroy these while it holds the mutex of the
// connection, so none of them owns the connection or a Subscription.
#pragma once

#include <map>
#include <mutex>

#include "client/datasets/entry_table.h"
#include "client/single_requests.h"
#include "coblob/dataset.h"

namespace coblob::client {

struct Generation {
  uint64_t dataset_id = 0;
  uint64_t number = 0;
  EntryTable table;
};
using GenerationPointer = std::shared_ptr<const Generation>;

// A head as one read has returned it.
struct HeadState {
  Version version = 0;  // 0 if the dataset has no head. head is then that of an empty dataset.
  dataset::Head head;
};
using HeadPointer = std::shared_ptr<const HeadState>;

struct DatasetState {
  DatasetState(std::string_view name, const DatasetOptions& options) : name(name), keys(name), options(options) {}

  const std::string name;
  const dataset::DatasetKeys keys;
  const DatasetOptions options;

  // The mutex of the connection guards the rest.
  HeadPointer last_head;
  Time last_head_time;
  HistoryId attempt_history_id = 0;   // From before the read of last_head. 0 until a commit has read it.
  GenerationPointer last_generation;  // The last generation of last_generation_head.
  HeadPointer last_generation_head;
  Time next_collection_time;
};
using DatasetPointer = std::shared_ptr<DatasetState>;

struct SnapshotState {
  DatasetPointer dataset;
  GenerationPointer generation;
  std::string pin;  // Empty if the snapshot does not come from a pin.
};
using SnapshotPointer = std::shared_ptr<const SnapshotState>;

struct PendingChange {
  WriteValue value;         // Empty for a delete, and after upload_values.
  uint32_t part_index = 0;  // 0 for a delete.
  uint32_t size = 0;
};

struct TransactionState {
  enum class Phase : uint8_t { kOpen, kRunningCall, kFinished };

  explicit TransactionState(DatasetPointer dataset) : dataset(std::move(dataset)) {}

  const DatasetPointer dataset;
  const uint32_t fork_depth = StagingArea::get_fork_depth();
  std::mutex mutex;
  Phase phase = Phase::kOpen;

  // In kOpen, mutex guards the rest. In kRunningCall, only the call accesses it.
  std::map<std::string, PendingChange, std::less<>> changes;
  bool clears_entries = false;
  uint32_t last_part_index = 0;
  std::optional<dataset::AttemptId> attempt;
  uint64_t dataset_id = 0;           // Of attempt.
  HistoryId history_id = 0;          // The same.
  bool has_released_values = false;  // So no other attempt is possible.
  Duration lease_ttl{};              // If not zero, each write of parts first creates or renews the lease.
  std::string lease_key;             // Empty without a lease.
  Time lease_time;                   // The start of its last write.
};

}  // namespace coblob::client
