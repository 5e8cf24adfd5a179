#include "client/datasets/pins.h"

#include "client/datasets/generations.h"

namespace coblob::client {
namespace {

// Limits how long a client that fails before the confirmation retains a generation.
constexpr Duration kUnconfirmedPinTtl = std::chrono::minutes(1);

Outcome validate_pin_name(const std::string& name) {
  if (!name.empty() && name.size() <= dataset::kMaxPinNameSize) return {};
  return {Status::kInvalidArgument, "the pin name has " + std::to_string(name.size()) + " bytes; it must have 1 to " +
                                        std::to_string(dataset::kMaxPinNameSize)};
}

Outcome validate_pin(const std::string& name, Duration ttl) {
  if (ttl > Duration::zero()) return validate_pin_name(name);
  return {Status::kInvalidArgument, "the ttl of a pin must be above 0, but is " + std::to_string(ttl.count()) + " ns"};
}

std::string describe_pin(const DatasetState& state, const std::string& name) {
  return "pin " + name + " of dataset " + state.name;
}

Task<Result<dataset::Pin>> read_pin(TaskContext& context, std::string key, bool is_linearizable) {
  const Result<View> view = co_await read_blob(context, key, is_linearizable);
  co_return decode_blob<dataset::Pin>(view, key);
}

// version is that of the blob to replace, or 0 if the key must be absent.
Task<Outcome> write_pin(TaskContext& context, std::string key, const dataset::Pin& pin, Version version, Duration ttl) {
  WriteOptions options{.if_absent = version == 0, .ttl = ttl};
  if (version != 0) options.if_version = version;
  co_return co_await write_blob(context, std::move(key), dataset::encode_stored_object(pin), options);
}

Task<Result<GenerationPointer>> select_generation(TaskContext& context, DatasetState& state,
                                                  std::optional<uint64_t> number) {
  const Result<HeadPointer> head = co_await read_or_create_head(context, state);
  if (!head) co_return head.get_outcome();
  co_return co_await read_generation(context, state, number);
}

// Returns a stored, unconfirmed pin of generation or, without is_exact, of a later one. That can be the pin of a
// concurrent or failed call: replacing every such pin could keep concurrent calls from ever finishing.
Task<Result<dataset::Pin>> prepare_pin(TaskContext& context, const DatasetState& state, const std::string& name,
                                       const Generation& generation, bool is_exact) {
  const std::string key = state.keys.get_pin_key(name);
  while (true) {
    Result<dataset::Pin> stored = co_await read_pin(context, key, /*is_linearizable=*/true);
    if (is_failure(stored)) co_return stored;
    if (stored->is_confirmed) {
      co_return Outcome(Status::kVersionMismatch,
                        describe_pin(state, name) + " exists, for generation " + std::to_string(stored->generation),
                        stored->generation);
    }
    const bool is_suitable =
        is_exact ? stored->generation == generation.number : stored->generation >= generation.number;
    if (stored && stored->dataset_id == generation.dataset_id && is_suitable) co_return stored;
    dataset::Pin pin{generation.dataset_id, generation.number, false, generation.table.to_stored_entries()};
    const Version version = stored ? stored.get_version() : 0;
    const Outcome outcome = co_await write_pin(context, key, pin, version, kUnconfirmedPinTtl);
    if (outcome) co_return Result<dataset::Pin>(std::move(pin), outcome.get_version());
    if (outcome.get_status() != Status::kVersionMismatch) co_return to_definite_failure(outcome);
  }
}

}  // namespace

Task<Result<dataset::Pin>> read_confirmed_pin(TaskContext& context, const DatasetState& state, std::string name,
                                              bool is_linearizable) {
  if (Outcome outcome = validate_pin_name(name); !outcome) co_return outcome;
  Result<dataset::Pin> pin = co_await read_pin(context, state.keys.get_pin_key(name), is_linearizable);
  if (is_failure(pin) || pin->is_confirmed) co_return pin;
  co_return Outcome(Status::kSnapshotExpired, describe_pin(state, name) + " has expired, was deleted or never existed");
}

SnapshotPointer create_pinned_snapshot(const DatasetPointer& state, std::string name, dataset::Pin pin) {
  const auto generation = std::make_shared<Generation>(Generation{pin.dataset_id, pin.generation});
  generation->table.add_entries(state->keys, std::move(pin.entries));
  return std::make_shared<SnapshotState>(SnapshotState{state, generation, std::move(name)});
}

Task<Result<std::vector<StoredPin>>> read_listed_pins(TaskContext& context, const DatasetState& state,
                                                      const std::vector<ListedKey>& listed_keys) {
  const std::string prefix = state.keys.get_pin_prefix();
  std::vector<const ListedKey*> listed_pins;
  std::vector<std::string_view> keys;
  for (const ListedKey& listed : listed_keys) {
    if (!listed.key.starts_with(prefix)) continue;
    listed_pins.push_back(&listed);
    keys.emplace_back(listed.key);
  }
  const std::vector<Result<View>> views = co_await read_blobs(context, keys, /*is_linearizable=*/true);
  std::vector<StoredPin> pins;
  for (size_t index = 0; index < keys.size(); ++index) {
    Result<dataset::Pin> pin = decode_blob<dataset::Pin>(views[index], keys[index]);
    if (is_failure(pin)) co_return pin.get_outcome();
    if (!pin) continue;
    std::optional<Duration> time_to_live;
    if (listed_pins[index]->version == pin.get_version()) time_to_live = listed_pins[index]->time_to_live;
    pins.push_back({std::string(keys[index].substr(prefix.size())), time_to_live, std::move(*pin)});
  }
  co_return std::move(pins);
}

Task<Result<SnapshotPointer>> pin_snapshot(TaskContext& context, DatasetPointer state, std::string name, Duration ttl,
                                           std::optional<uint64_t> number) {
  if (Outcome outcome = validate_pin(name, ttl); !outcome) co_return outcome;
  const std::string key = state->keys.get_pin_key(name);
  Result<GenerationPointer> generation = co_await select_generation(context, *state, number);
  while (generation) {
    Result<dataset::Pin> pin = co_await prepare_pin(context, *state, name, **generation, number.has_value());
    if (!pin) co_return pin.get_outcome();
    const Result<HeadPointer> head = co_await read_head(context, *state, /*is_linearizable=*/true);
    if (!head) co_return head.get_outcome();
    if ((*head)->head.dataset_id != pin->dataset_id || !dataset::find_retained_index((*head)->head, pin->generation)) {
      const WriteOptions options{.if_version = pin.get_version()};
      std::ignore = co_await delete_blob(context, key, options);
      generation = co_await select_generation(context, *state, number);
      continue;
    }
    pin->is_confirmed = true;
    const Outcome outcome = co_await write_pin(context, key, *pin, pin.get_version(), ttl);
    if (outcome) co_return create_pinned_snapshot(state, name, std::move(*pin));
    if (outcome.get_status() != Status::kVersionMismatch) co_return outcome;
  }
  co_return generation.get_outcome();
}

Task<Outcome> renew_pin(TaskContext& context, DatasetPointer state, std::string name, Duration ttl) {
  if (Outcome outcome = validate_pin(name, ttl); !outcome) co_return outcome;
  while (true) {
    const Result<dataset::Pin> pin = co_await read_confirmed_pin(context, *state, name, /*is_linearizable=*/true);
    if (!pin) co_return pin.get_outcome();
    const Outcome outcome = co_await write_pin(context, state->keys.get_pin_key(name), *pin, pin.get_version(), ttl);
    if (outcome) co_return Outcome();
    if (outcome.get_status() != Status::kVersionMismatch) co_return outcome;
  }
}

Task<Outcome> delete_pin(TaskContext& context, DatasetPointer state, std::string name) {
  if (Outcome outcome = validate_pin_name(name); !outcome) co_return outcome;
  const WriteOptions options;
  const Outcome outcome = co_await delete_blob(context, state->keys.get_pin_key(name), options);
  if (outcome.get_status() != Status::kNotFound) co_return outcome;
  co_return Outcome(Status::kNotFound, describe_pin(*state, name) + " does not exist");
}

Task<Result<std::vector<PinInfo>>> list_pins(TaskContext& context, DatasetPointer state) {
  Result<std::vector<ListedKey>> keys = co_await list_blobs(context, state->keys.get_pin_prefix());
  if (!keys) co_return keys.get_outcome();
  std::vector<PinInfo> infos;
  // A listing has the time to live and a read the generation. Both are repeated for the pins that changed in between.
  while (!keys->empty()) {
    const Result<std::vector<StoredPin>> pins = co_await read_listed_pins(context, *state, *keys);
    if (!pins) co_return pins.get_outcome();
    keys->clear();
    for (const StoredPin& stored : *pins) {
      if (!stored.pin.is_confirmed) continue;
      if (stored.time_to_live) {
        infos.push_back({stored.name, stored.pin.generation, *stored.time_to_live});
        continue;
      }
      std::string key = state->keys.get_pin_key(stored.name);
      const Result<BlobInfo> info = co_await stat_blob(context, key);
      if (is_failure(info)) co_return info.get_outcome();
      if (info) keys->push_back({std::move(key), info->version, info->size, info->ttl});
    }
  }
  std::ranges::sort(infos, {}, &PinInfo::name);
  co_return std::move(infos);
}

}  // namespace coblob::client
