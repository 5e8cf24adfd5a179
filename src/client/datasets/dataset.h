#pragma once

#include "client/datasets/state.h"
#include "client/task_call.h"

namespace coblob::client {

// The parts of the public classes that the bindings need for calls without a thread.
struct DatasetAccess {
  // With DatasetOptions::subscribe, the result is ready once the call of create_subscribe_call has given kOk.
  static Result<Dataset> create_dataset(const Client& client, std::string_view name, const DatasetOptions& options);
  static TaskCallPointer<Outcome> create_subscribe_call(const Dataset& dataset);
  static DatasetSnapshot create_snapshot(const Dataset& dataset, SnapshotPointer state);
  static Transaction create_transaction(const Dataset& dataset);
  // Never blocks: returns kUnavailable if shared memory cannot answer.
  static Result<View> get_cached_entry(const DatasetSnapshot& snapshot, std::string_view name);

  static DaemonConnection& get_connection(const auto& object) { return *object.connection_; }
  static const auto& get_state(const auto& object) { return object.state_; }
};

}  // namespace coblob::client
