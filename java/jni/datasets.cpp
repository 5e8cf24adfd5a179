#include "arguments.h"
#include "coblob/dataset.h"

namespace coblob::java {
namespace {

using DatasetHandle = Handle<Dataset>;
using SnapshotHandle = Handle<DatasetSnapshot>;
using TransactionHandle = Handle<Transaction>;

jlong open_dataset(JNIEnv* /*environment*/, Handle<Client> client, const Text& name,
                   OptionalNumber retained_generation_count, OptionalNumber collection_interval, jboolean subscribe) {
  const DatasetOptions options{retained_generation_count.get_number(), collection_interval.get_duration(),
                               subscribe != JNI_FALSE};
  return DatasetHandle::create_address(take_value(client->open_dataset(*name, options)));
}

jlong export_snapshot(Result<DatasetSnapshot> snapshot) {
  return SnapshotHandle::create_address(take_value(std::move(snapshot)));
}

jlong get_dataset_snapshot(JNIEnv* /*environment*/, DatasetHandle dataset, const Text& pin, OptionalNumber generation,
                           jboolean linearizable) {
  return export_snapshot(dataset->get_snapshot({std::string(*pin), generation.get_number(), linearizable != 0}));
}

jlong wait_for_generation(JNIEnv* /*environment*/, DatasetHandle dataset, jlong generation, OptionalNumber timeout) {
  return export_snapshot(dataset->wait_for_change(generation, timeout.get_duration()));
}

jlong pin_snapshot(JNIEnv* /*environment*/, DatasetHandle dataset, const Text& pin, jlong ttl,
                   OptionalNumber generation) {
  return export_snapshot(dataset->pin_snapshot(*pin, std::chrono::nanoseconds(ttl), {generation.get_number()}));
}

void renew_pin(JNIEnv* /*environment*/, DatasetHandle dataset, const Text& pin, jlong ttl) {
  check_outcome(dataset->renew_pin(*pin, std::chrono::nanoseconds(ttl)));
}

jboolean delete_pin(JNIEnv* /*environment*/, DatasetHandle dataset, const Text& pin) {
  return is_found(dataset->delete_pin(*pin));
}

jobjectArray list_pins(JNIEnv* environment, DatasetHandle dataset) {
  return export_rows(environment, take_value(dataset->list_pins()),
                     [](const PinInfo& pin) { return make_row(pin.name, pin.generation, pin.ttl.count()); });
}

jlong collect_garbage(JNIEnv* /*environment*/, DatasetHandle dataset) {
  return static_cast<jlong>(take_value(dataset->collect_garbage()));
}

jlong get_generation(JNIEnv* /*environment*/, SnapshotHandle snapshot) {
  return static_cast<jlong>(snapshot->generation());
}

jboolean get_entry(JNIEnv* /*environment*/, SnapshotHandle snapshot, ReadFrame frame, jint key_size) {
  return frame.export_result(snapshot->get(frame.get_key(key_size)));
}

void get_entries(JNIEnv* environment, SnapshotHandle snapshot, const TextList& keys, jlongArray output) {
  export_results(environment, snapshot->get_many(*keys), output);
}

jobjectArray list_entries(JNIEnv* environment, SnapshotHandle snapshot, const Text& prefix) {
  return export_rows(environment, snapshot->list(*prefix),
                     [](const DatasetEntry& entry) { return make_row(entry.key, entry.size); });
}

jlong begin_transaction(JNIEnv* /*environment*/, DatasetHandle dataset) {
  return TransactionHandle::create_address(dataset->begin_transaction());
}

void put_entry(JNIEnv* /*environment*/, TransactionHandle transaction, const Text& key, const ValueArgument& value) {
  check_outcome(value.call_with_bytes([&](ByteSpan bytes) { return transaction->put(*key, bytes); }));
}

void delete_entry(JNIEnv* /*environment*/, TransactionHandle transaction, const Text& key) {
  check_outcome(transaction->remove(*key));
}

void clear_entries(JNIEnv* /*environment*/, TransactionHandle transaction) { check_outcome(transaction->clear()); }

void upload_values(JNIEnv* /*environment*/, TransactionHandle transaction) {
  check_outcome(transaction->upload_values());
}

jlong commit_transaction(JNIEnv* /*environment*/, TransactionHandle transaction, OptionalNumber if_generation,
                         OptionalNumber timeout, jboolean durable) {
  return static_cast<jlong>(
      take_value(transaction->commit({if_generation.get_number(), timeout.get_duration(), durable != JNI_FALSE})));
}

}  // namespace

void register_dataset_methods(JNIEnv* environment) {
  register_method<open_dataset>(environment, "openDataset");
  register_method<get_dataset_snapshot>(environment, "getDatasetSnapshot");
  register_method<wait_for_generation>(environment, "waitForGeneration");
  register_method<pin_snapshot>(environment, "pinSnapshot");
  register_method<renew_pin>(environment, "renewPin");
  register_method<delete_pin>(environment, "deletePin");
  register_method<list_pins>(environment, "listPins");
  register_method<collect_garbage>(environment, "collectGarbage");
  register_method<get_generation>(environment, "getGeneration");
  register_method<get_entry>(environment, "getEntry");
  register_method<get_entries>(environment, "getEntries");
  register_method<list_entries>(environment, "listEntries");
  register_method<begin_transaction>(environment, "beginTransaction");
  register_method<put_entry>(environment, "putEntry");
  register_method<delete_entry>(environment, "deleteEntry");
  register_method<clear_entries>(environment, "clearEntries");
  register_method<upload_values>(environment, "uploadValues");
  register_method<commit_transaction>(environment, "commitTransaction");
}

}  // namespace coblob::java
