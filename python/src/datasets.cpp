// Each method that can wait also has the form _prepare_NAME, whose PreparedCall coblob.asyncio awaits.
#include <nanobind/stl/string.h>

#include "blocking.h"
#include "calls.h"
#include "client/datasets/dataset.h"
#include "client/datasets/maintenance.h"
#include "client/datasets/pins.h"
#include "client/datasets/snapshots.h"
#include "client/datasets/transactions.h"
#include "get_dispatch.h"
#include "results.h"

namespace coblob::python {
namespace {

using namespace nb::literals;
using client::create_task_call;
using client::DatasetAccess;
using OptionalGeneration = std::optional<uint64_t>;

// Each factory keeps the client open.
struct BoundDataset {
  CallFactory factory;
  Dataset dataset;
  nb::object name;

  const client::DatasetPointer& get_state() const { return DatasetAccess::get_state(dataset); }
};

struct BoundSnapshot {
  CallFactory factory;
  DatasetSnapshot snapshot;
};

struct BoundTransaction {
  CallFactory factory;
  Transaction transaction;
  OptionalGeneration if_generation;
  bool is_durable = false;
  Seconds timeout;
  bool has_started_commit = false;
  OptionalGeneration generation;
};

// The result is convert(result of call), or the failure of call, which names key.
template <typename T, typename Convert>
PreparedCall prepare_task(const CallFactory& factory, client::TaskCallPointer<T> call, nb::handle key,
                          Convert convert) {
  return prepare_call(factory, std::move(call), key,
                      [convert](client::TaskCall<T>& finished_call) { return convert(finished_call.take_result()); });
}

nb::object return_none(const Outcome& /*outcome*/) { return nb::none(); }

nb::object run_prepared_call(const PreparedCall& prepared) {
  std::ignore = call_without_gil([&] { return client::run_call(prepared.factory.get_client(), prepared.call); });
  return prepared.take_result();
}

template <typename Class, typename... Arguments, typename... Annotations>
void bind_both_forms(Class& self_class, const std::string& name, PreparedCall (*prepare)(Arguments...),
                     const Annotations&... annotations) {
  self_class.def(("_prepare_" + name).c_str(), prepare, annotations...);
  self_class.def(
      name.c_str(), [prepare](Arguments... arguments) { return run_prepared_call(prepare(arguments...)); },
      annotations...);
}

std::string convert_pin_name(nb::handle pin) { return std::string(Key(pin).get_bytes()); }

Duration convert_ttl(SecondCount ttl) { return *convert_duration(ttl, "ttl"); }

BoundDataset create_dataset(nb::pointer_and_handle<BoundClient> self, nb::handle name,
                            std::optional<uint32_t> retained_generation_count, const Seconds& collection_interval,
                            bool subscribe, const Seconds& timeout) {
  const DatasetOptions options{retained_generation_count, convert_duration(collection_interval, "collection_interval"),
                               subscribe, convert_duration(timeout)};
  Result<Dataset> dataset = DatasetAccess::create_dataset(self.p->client, Key(name).get_bytes(), options);
  check_outcome(dataset, name);
  return {CallFactory(self), std::move(*dataset), nb::borrow(name)};
}

PreparedCall prepare_subscribe(const BoundDataset& self) {
  return prepare_task(self.factory, DatasetAccess::create_subscribe_call(self.dataset), self.name, return_none);
}

BoundDataset open_dataset(nb::pointer_and_handle<BoundClient> self, nb::handle name,
                          std::optional<uint32_t> retained_generation_count, const Seconds& collection_interval,
                          bool subscribe, const Seconds& timeout) {
  BoundDataset dataset = create_dataset(self, name, retained_generation_count, collection_interval, subscribe, timeout);
  if (subscribe) run_prepared_call(prepare_subscribe(dataset));
  return dataset;
}

nb::tuple reduce_dataset(const BoundDataset& self) {
  const DatasetOptions& options = self.get_state()->options;
  Seconds interval;
  if (options.collection_interval) interval = {std::chrono::duration<double>(*options.collection_interval).count()};
  return nb::make_tuple(nb::module_::import_("coblob._datasets").attr("restore_dataset"),
                        nb::make_tuple(self.factory.get_client_object(), self.name, options.retained_generation_count,
                                       interval, options.subscribe));
}

PreparedCall prepare_snapshot(const BoundDataset& self, client::TaskCallPointer<Result<client::SnapshotPointer>> call) {
  return prepare_task(self.factory, std::move(call), nb::none(), [self](Result<client::SnapshotPointer> state) {
    return nb::cast(BoundSnapshot{self.factory, DatasetAccess::create_snapshot(self.dataset, std::move(*state))});
  });
}

PreparedCall prepare_get_snapshot(const BoundDataset& self, nb::handle pin, OptionalGeneration generation,
                                  bool linearizable, const Seconds& timeout) {
  const SnapshotOptions options{pin.is_none() ? "" : convert_pin_name(pin), generation, linearizable};
  if (!pin.is_none() && options.pin.empty()) throw_invalid_argument(nb::str("pin is empty; pass None for no pin"));
  return prepare_snapshot(
      self, create_task_call(convert_duration(timeout), client::get_snapshot, self.get_state(), options, std::nullopt));
}

nb::object restore_snapshot(const BoundDataset& self, nb::handle pin, uint64_t generation, uint64_t dataset_id) {
  const SnapshotOptions options{convert_pin_name(pin), generation};
  return run_prepared_call(
      prepare_snapshot(self, create_task_call({}, client::get_snapshot, self.get_state(), options, dataset_id)));
}

nb::tuple reduce_snapshot(const BoundSnapshot& self) {
  const client::SnapshotState& state = *DatasetAccess::get_state(self.snapshot);
  return nb::make_tuple(
      nb::module_::import_("coblob._datasets").attr("restore_snapshot"),
      nb::make_tuple(self.factory.get_client_object(), decode_key(state.dataset->name, false),
                     decode_key(state.pin, false), state.generation->number, state.generation->dataset_id));
}

PreparedCall prepare_wait_for_change(const BoundDataset& self, uint64_t generation, const Seconds& timeout) {
  return prepare_snapshot(
      self, create_task_call(convert_duration(timeout), client::wait_for_change, self.get_state(), generation));
}

PreparedCall prepare_pin_snapshot(const BoundDataset& self, nb::handle pin, SecondCount ttl,
                                  OptionalGeneration generation, const Seconds& timeout) {
  return prepare_snapshot(self, create_task_call(convert_duration(timeout), client::pin_snapshot, self.get_state(),
                                                 convert_pin_name(pin), convert_ttl(ttl), generation));
}

PreparedCall prepare_renew_pin(const BoundDataset& self, nb::handle pin, SecondCount ttl, const Seconds& timeout) {
  return prepare_task(self.factory,
                      create_task_call(convert_duration(timeout), client::renew_pin, self.get_state(),
                                       convert_pin_name(pin), convert_ttl(ttl)),
                      nb::none(), return_none);
}

PreparedCall prepare_delete_pin(const BoundDataset& self, nb::handle pin, const Seconds& timeout) {
  auto call = create_task_call(convert_duration(timeout), client::delete_pin, self.get_state(), convert_pin_name(pin));
  return prepare_task(self.factory, std::move(call), pin, return_none);
}

PreparedCall prepare_list_pins(const BoundDataset& self, const Seconds& timeout) {
  return prepare_task(self.factory, create_task_call(convert_duration(timeout), client::list_pins, self.get_state()),
                      nb::none(), [](const Result<std::vector<PinInfo>>& pins) {
                        nb::list records;
                        for (const PinInfo& pin : *pins) records.append(convert_pin_info(pin));
                        return records;
                      });
}

PreparedCall prepare_collect_garbage(const BoundDataset& self, const Seconds& timeout) {
  return prepare_task(self.factory,
                      create_task_call(convert_duration(timeout), client::collect_garbage, self.get_state()),
                      nb::none(), [](const Result<uint64_t>& count) { return nb::int_(*count); });
}

// Returns a new reference, or null with the error indicator set. Releases the GIL only on a miss.
PyObject* read_entry(const BoundSnapshot& self, nb::handle key_object, Timeout timeout) {
  const Key key(key_object);
  Result<View> result = DatasetAccess::get_cached_entry(self.snapshot, key.get_bytes());
  if (result.get_status() == Status::kUnavailable) [[unlikely]] {
    result = call_without_gil([&] { return self.snapshot.get(key.get_bytes(), timeout); });
  }
  if (result) return wrap_view(std::move(*result));
  set_error(result, key_object);
  return nullptr;
}

PyObject* read_entry_with_defaults(const BoundSnapshot& self, nb::handle key) { return read_entry(self, key, {}); }

nb::object get_with_timeout(const BoundSnapshot& self, nb::handle key, const Seconds& timeout) {
  return steal_or_throw(read_entry(self, key, convert_duration(timeout)));
}

// Returns None unless the value is cached.
nb::object get_cached_entry(const BoundSnapshot& self, nb::handle key) {
  Result<View> result = DatasetAccess::get_cached_entry(self.snapshot, Key(key).get_bytes());
  return result ? convert_view(std::move(*result)) : nb::none();
}

nb::list get_many_entries(const BoundSnapshot& self, nb::handle iterable, const Seconds& seconds) {
  const KeyList keys(iterable);
  const Timeout timeout = convert_duration(seconds);
  return convert_views(call_without_gil([&] { return self.snapshot.get_many(keys.get_keys(), timeout); }), keys);
}

auto create_read_call(const BoundSnapshot& self, std::span<const std::string_view> keys, const Seconds& timeout) {
  return create_task_call(convert_duration(timeout), client::read_entries, DatasetAccess::get_state(self.snapshot),
                          std::vector<std::string>(keys.begin(), keys.end()), /*bypasses_cache=*/false);
}

PreparedCall prepare_get_entry(const BoundSnapshot& self, nb::handle key, const Seconds& timeout) {
  return prepare_task(self.factory, create_read_call(self, std::array{Key(key).get_bytes()}, timeout), key,
                      [key](Result<std::vector<Result<View>>> results) {
                        check_outcome(results->front(), key);
                        return convert_view(std::move(*results->front()));
                      });
}

PreparedCall prepare_get_many_entries(const BoundSnapshot& self, nb::handle iterable, const Seconds& timeout) {
  const auto keys = std::make_shared<KeyList>(iterable);
  return prepare_task(
      self.factory, create_read_call(self, keys->get_keys(), timeout), nb::none(),
      [keys](Result<std::vector<Result<View>>> results) { return convert_views(std::move(*results), *keys); });
}

nb::list list_entries(const BoundSnapshot& self, nb::handle prefix) {
  nb::list entries;
  for (const DatasetEntry& entry : self.snapshot.list(Key(prefix).get_bytes()))
    entries.append(convert_dataset_entry(entry, PyUnicode_Check(prefix.ptr())));
  return entries;
}

BoundTransaction begin_transaction(const BoundDataset& self, OptionalGeneration if_generation, bool is_durable,
                                   const Seconds& timeout) {
  return {self.factory, self.dataset.begin_transaction(), if_generation, is_durable, timeout};
}

void put_entry(const BoundTransaction& self, nb::handle key_object, nb::handle value) {
  const Key key(key_object);
  const BufferExport source(value, BufferExport::Role::kSource);
  const auto put = [&] { return self.transaction.put(key.get_bytes(), source.get_bytes()); };
  check_outcome(call_copying(source.get_bytes().size(), put), key_object);
}

void publish_entry(const BoundTransaction& self, nb::handle key, const Buffer& buffer) {
  check_outcome(self.transaction.publish(Key(key).get_bytes(), buffer), key);
}

void delete_entry(const BoundTransaction& self, nb::handle key) {
  check_outcome(self.transaction.remove(Key(key).get_bytes()), key);
}

// The exit of the process then waits for the maintenance that follows the call.
client::TransactionLock lock_transaction(const BoundTransaction& self) {
  self.factory.get_bound_client().register_for_exit();
  Result<client::TransactionLock> lock =
      client::TransactionLock::lock_transaction(DatasetAccess::get_state(self.transaction));
  check_outcome(lock);
  return std::move(*lock);
}

PreparedCall prepare_upload_values(const BoundTransaction& self, const Seconds& seconds) {
  const Timeout timeout = convert_duration(seconds ? seconds : self.timeout);
  return prepare_task(self.factory, create_task_call(timeout, client::upload_values, lock_transaction(self)),
                      nb::none(), return_none);
}

PreparedCall prepare_commit(nb::pointer_and_handle<BoundTransaction> self, OptionalGeneration if_generation,
                            std::optional<bool> is_durable, const Seconds& seconds) {
  BoundTransaction& transaction = *self.p;
  const nb::ft_object_guard lock(self.h);
  transaction.has_started_commit = true;
  const Timeout timeout = convert_duration(seconds ? seconds : transaction.timeout);
  const CommitOptions options{.if_generation = if_generation ? if_generation : transaction.if_generation,
                              .durable = is_durable.value_or(transaction.is_durable)};
  auto call = create_task_call(timeout, client::commit_transaction, lock_transaction(transaction), options);
  return prepare_task(transaction.factory, std::move(call), nb::none(),
                      [&transaction, owner = nb::borrow(self.h)](const Result<uint64_t>& generation) {
                        const nb::ft_object_guard lock(owner);
                        transaction.generation = *generation;
                        return nb::int_(*generation);
                      });
}

void exit_transaction(nb::pointer_and_handle<BoundTransaction> self, const nb::args& exception) {
  const nb::ft_object_guard lock(self.h);
  if ((exception.empty() || exception[0].is_none()) && !self.p->has_started_commit)
    run_prepared_call(prepare_commit(self, {}, {}, {}));
}

void bind_snapshot(nb::module_& module) {
  const auto timeout = "timeout"_a = nb::none();
  nb::class_<BoundSnapshot> snapshot_class(module, "DatasetSnapshot", "One generation of a dataset.", nb::is_final());
  GetDispatch<BoundSnapshot, read_entry_with_defaults>::bind_get(
      snapshot_class,
      nb::cpp_function(get_with_timeout, nb::name("get"), nb::is_method(), "key"_a, nb::kw_only(), timeout),
      "get($self, /, key, *, timeout=None)\n--\n\n"
      "Return a View of the value in this generation, or raise NotFoundError or SnapshotExpiredError.");
  snapshot_class
      .def_prop_ro(
          "generation", [](const BoundSnapshot& self) { return self.snapshot.generation(); },
          "Its number, which no other contents have.")
      .def("get_many", get_many_entries, "keys"_a, nb::kw_only(), timeout,
           "Return one View per key, or None for an absent key.")
      .def("list", list_entries, "prefix"_a = "",
           "Return a DatasetEntry for each key that starts with prefix, in byte order.")
      .def("__reduce__", reduce_snapshot)
      .def("_get_cached", get_cached_entry)
      .def("_prepare_get", prepare_get_entry, "key"_a, timeout)
      .def("_prepare_get_many", prepare_get_many_entries, "keys"_a, timeout);
}

void bind_transaction(nb::module_& module) {
  const auto timeout = "timeout"_a = nb::none();
  nb::class_<BoundTransaction> transaction_class(
      module, "Transaction",
      "Changes that take effect together. A with block commits them unless it raises or has called commit.",
      nb::is_final());
  transaction_class.def("__enter__", [](nb::handle self) { return nb::borrow(self); })
      .def("__exit__", exit_transaction)
      .def_ro("generation", &BoundTransaction::generation, nb::lock_self(),
              "The result of the commit, or None before it.")
      .def_ro("_has_started_commit", &BoundTransaction::has_started_commit, nb::lock_self())
      .def("put", put_entry, "key"_a, "value"_a, "Copy the bytes of a buffer object as the new value of key.")
      .def("publish", publish_entry, "key"_a, "buffer"_a, "Like put, for a Buffer.")
      .def("delete", delete_entry, "key"_a, "Delete the entry, if it exists at the time of the commit.")
      .def(
          "clear", [](const BoundTransaction& self) { check_outcome(self.transaction.clear()); },
          "Delete all entries that exist at the time of the commit, and discard the changes so far.")
      .def(
          "create_buffer",
          [](const BoundTransaction& self, size_t size) {
            return *call_checked([&] { return self.factory.get_client().create_buffer(size); });
          },
          "size"_a, "Return a Buffer of size zero bytes.");
  bind_both_forms(transaction_class, "upload_values", prepare_upload_values, nb::kw_only(), timeout,
                  "Store the values so far, still invisibly, and free their memory in this process.");
  bind_both_forms(transaction_class, "commit", prepare_commit, nb::kw_only(), "if_generation"_a = nb::none(),
                  "durable"_a = nb::none(), timeout,
                  "Return the new generation. The defaults are the arguments of begin_transaction.");
}

}  // namespace

void bind_datasets(nb::module_& module, nb::class_<BoundClient>& client_class) {
  bind_snapshot(module);
  bind_transaction(module);
  const auto timeout = "timeout"_a = nb::none();
  nb::class_<BoundDataset> dataset_class(module, "Dataset", "The result of Client.open_dataset.", nb::is_final());
  dataset_class.def_ro("name", &BoundDataset::name)
      .def("begin_transaction", begin_transaction, nb::kw_only(), "if_generation"_a = nb::none(), "durable"_a = false,
           timeout,
           "Return a Transaction. With if_generation, its commit raises VersionMismatchError in any other generation.")
      .def("__reduce__", reduce_dataset)
      .def("_prepare_subscribe", prepare_subscribe)
      .def("_restore_snapshot", restore_snapshot);
  bind_both_forms(dataset_class, "get_snapshot", prepare_get_snapshot, "pin"_a = nb::none(), nb::kw_only(),
                  "generation"_a = nb::none(), "linearizable"_a = false, timeout,
                  "Return the current generation, or that of a pin, or a retained one.");
  bind_both_forms(dataset_class, "wait_for_change", prepare_wait_for_change, "generation"_a = 0, timeout,
                  "Return a snapshot of the current generation once it exceeds generation.");
  bind_both_forms(dataset_class, "pin_snapshot", prepare_pin_snapshot, "pin"_a, "ttl"_a, nb::kw_only(),
                  "generation"_a = nb::none(), timeout,
                  "Retain a generation for ttl seconds and return it, or raise VersionMismatchError if pin exists.");
  bind_both_forms(dataset_class, "renew_pin", prepare_renew_pin, "pin"_a, "ttl"_a, nb::kw_only(), timeout,
                  "Restart the time to live of a pin, or raise SnapshotExpiredError.");
  bind_both_forms(dataset_class, "delete_pin", prepare_delete_pin, "pin"_a, nb::kw_only(), timeout,
                  "End a pin, or raise NotFoundError.");
  bind_both_forms(dataset_class, "list_pins", prepare_list_pins, nb::kw_only(), timeout,
                  "Return a PinInfo for each pin, in byte order.");
  bind_both_forms(dataset_class, "collect_garbage", prepare_collect_garbage, nb::kw_only(), timeout,
                  "Delete all that neither a pin nor the retained generations need, and return the number of blobs.");
  for (const auto& [name, function] :
       {std::pair("open_dataset", &open_dataset), {"_create_dataset", &create_dataset}}) {
    client_class.def(name, function, "name"_a, nb::kw_only(), "retained_generation_count"_a = nb::none(),
                     "collection_interval"_a = nb::none(), "subscribe"_a = false, timeout,
                     "Return a Dataset: a map whose entries change together, and whose past states can be pinned.");
  }
}

}  // namespace coblob::python
