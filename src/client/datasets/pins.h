// A pin is a blob with a time to live that lists the entries of one generation.
//
// A garbage collection raises the head's min_generation and then lists the pins. A pin is stored and then compared with
// min_generation. So either the collection finds the pin, or the pin is never confirmed.
#pragma once

#include "client/datasets/storage.h"

namespace coblob::client {

// Fails with kSnapshotExpired unless the pin exists and is confirmed.
Task<Result<dataset::Pin>> read_confirmed_pin(TaskContext& context, const DatasetState& state, std::string name,
                                              bool is_linearizable);
SnapshotPointer create_pinned_snapshot(const DatasetPointer& state, std::string name, dataset::Pin pin);

struct StoredPin {
  std::string name;
  std::optional<Duration> time_to_live;  // Unset if the pin has changed since its listing.
  dataset::Pin pin;
};

// Reads the pins among listed_keys, also the unconfirmed ones. Omits those that have ended since.
Task<Result<std::vector<StoredPin>>> read_listed_pins(TaskContext& context, const DatasetState& state,
                                                      const std::vector<ListedKey>& listed_keys);

// The methods of Dataset with these names.
Task<Result<SnapshotPointer>> pin_snapshot(TaskContext& context, DatasetPointer state, std::string name, Duration ttl,
                                           std::optional<uint64_t> number);
Task<Outcome> renew_pin(TaskContext& context, DatasetPointer state, std::string name, Duration ttl);
Task<Outcome> delete_pin(TaskContext& context, DatasetPointer state, std::string name);
Task<Result<std::vector<PinInfo>>> list_pins(TaskContext& context, DatasetPointer state);

}  // namespace coblob::client
