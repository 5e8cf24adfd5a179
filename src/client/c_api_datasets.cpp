#include "client/c_api_support.h"
#include "coblob/dataset.h"

struct coblob_dataset {
  coblob::Dataset dataset;
};

struct coblob_dataset_snapshot {
  coblob::DatasetSnapshot snapshot;
};

struct coblob_transaction {
  coblob::Transaction transaction;
};

namespace {

using namespace coblob::client::c_api;
using coblob::Result;

const coblob::Dataset& require_dataset(const coblob_dataset* dataset) {
  return require_object(dataset, "dataset").dataset;
}

const coblob::DatasetSnapshot& require_snapshot(const coblob_dataset_snapshot* snapshot) {
  return require_object(snapshot, "snapshot").snapshot;
}

const coblob::Transaction& require_transaction(const coblob_transaction* transaction) {
  return require_object(transaction, "transaction").transaction;
}

std::optional<uint64_t> convert_generation(const uint64_t* generation) {
  return generation == nullptr ? std::nullopt : std::optional(*generation);
}

coblob::DatasetOptions convert_options(const coblob_dataset_options* options) {
  if (options == nullptr) return {};
  const uint32_t count = options->retained_generation_count;
  return {count == 0 ? std::nullopt : std::optional(count), convert_timeout(options->collection_interval_ns),
          options->subscribe, convert_timeout(options->timeout_ns)};
}

coblob::SnapshotOptions convert_options(const coblob_snapshot_options* options) {
  if (options == nullptr) return {};
  return {std::string(require_text(options->pin.data, options->pin.size, "pin.data")),
          convert_generation(options->generation), options->linearizable, convert_timeout(options->timeout_ns)};
}

coblob::PinOptions convert_options(const coblob_pin_options* options) {
  if (options == nullptr) return {};
  return {convert_generation(options->generation), convert_timeout(options->timeout_ns)};
}

coblob::CommitOptions convert_options(const coblob_commit_options* options) {
  if (options == nullptr) return {};
  return {convert_generation(options->if_generation), convert_timeout(options->timeout_ns), options->durable};
}

coblob_status export_snapshot(Result<coblob::DatasetSnapshot> result, coblob_dataset_snapshot*& output) {
  if (result) output = new coblob_dataset_snapshot{std::move(*result)};
  return report_outcome(result);
}

}  // namespace

coblob_status coblob_open_dataset(coblob_client* client, const char* name, size_t name_size,
                                  const coblob_dataset_options* options, coblob_dataset** dataset) try {
  coblob_dataset*& output = require_output(dataset, "dataset");
  Result<coblob::Dataset> result =
      require_client(client).open_dataset(require_text(name, name_size, "name"), convert_options(options));
  if (result) output = new coblob_dataset{std::move(*result)};
  return report_outcome(result);
} catch (const std::exception&) {
  return report_exception();
}

void coblob_release_dataset(coblob_dataset* dataset) { delete dataset; }

coblob_status coblob_dataset_begin_transaction(coblob_dataset* dataset, coblob_transaction** transaction) try {
  coblob_transaction*& output = require_output(transaction, "transaction");
  output = new coblob_transaction{require_dataset(dataset).begin_transaction()};
  return COBLOB_OK;
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_dataset_get_snapshot(coblob_dataset* dataset, const coblob_snapshot_options* options,
                                          coblob_dataset_snapshot** snapshot) try {
  coblob_dataset_snapshot*& output = require_output(snapshot, "snapshot");
  return export_snapshot(require_dataset(dataset).get_snapshot(convert_options(options)), output);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_dataset_wait_for_change(coblob_dataset* dataset, uint64_t known_generation, uint64_t timeout_ns,
                                             coblob_dataset_snapshot** snapshot) try {
  coblob_dataset_snapshot*& output = require_output(snapshot, "snapshot");
  return export_snapshot(require_dataset(dataset).wait_for_change(known_generation, convert_timeout(timeout_ns)),
                         output);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_dataset_pin_snapshot(coblob_dataset* dataset, const char* pin, size_t pin_size, uint64_t ttl_ns,
                                          const coblob_pin_options* options, coblob_dataset_snapshot** snapshot) try {
  // An allocation that failed afterwards would report a stored pin as absent.
  auto output = std::make_unique<coblob_dataset_snapshot>();
  if (snapshot != nullptr) *snapshot = nullptr;
  Result<coblob::DatasetSnapshot> result = require_dataset(dataset).pin_snapshot(
      require_text(pin, pin_size, "pin"), convert_duration(ttl_ns), convert_options(options));
  output->snapshot = std::move(*result);
  if (result && snapshot != nullptr) *snapshot = output.release();
  return report_outcome(result);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_dataset_renew_pin(coblob_dataset* dataset, const char* pin, size_t pin_size, uint64_t ttl_ns,
                                       uint64_t timeout_ns) try {
  return report_outcome(require_dataset(dataset).renew_pin(require_text(pin, pin_size, "pin"), convert_duration(ttl_ns),
                                                           convert_timeout(timeout_ns)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_dataset_delete_pin(coblob_dataset* dataset, const char* pin, size_t pin_size,
                                        uint64_t timeout_ns) try {
  return report_outcome(
      require_dataset(dataset).delete_pin(require_text(pin, pin_size, "pin"), convert_timeout(timeout_ns)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_dataset_list_pins(coblob_dataset* dataset, uint64_t timeout_ns, coblob_pin_visitor visitor,
                                       void* context) try {
  auto& visit_pin = require_object(visitor, "visitor");
  const Result<std::vector<coblob::PinInfo>> pins = require_dataset(dataset).list_pins(convert_timeout(timeout_ns));
  for (const coblob::PinInfo& pin : *pins)
    visit_pin(context, {pin.name.c_str(), pin.name.size()}, pin.generation, static_cast<uint64_t>(pin.ttl.count()));
  return report_outcome(pins);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_dataset_collect_garbage(coblob_dataset* dataset, uint64_t timeout_ns,
                                             uint64_t* deleted_count) try {
  const Result<uint64_t> count = require_dataset(dataset).collect_garbage(convert_timeout(timeout_ns));
  if (deleted_count != nullptr) *deleted_count = *count;
  return report_outcome(count);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_transaction_put(coblob_transaction* transaction, const char* key, size_t key_size,
                                     const void* data, size_t size) try {
  return report_outcome(require_transaction(transaction).put(require_text(key, key_size), require_value(data, size)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_transaction_publish(coblob_transaction* transaction, const char* key, size_t key_size,
                                         coblob_buffer* buffer) try {
  const coblob::Buffer value = take_buffer(buffer);
  return report_outcome(require_transaction(transaction).publish(require_text(key, key_size), value));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_transaction_delete(coblob_transaction* transaction, const char* key, size_t key_size) try {
  return report_outcome(require_transaction(transaction).remove(require_text(key, key_size)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_transaction_clear(coblob_transaction* transaction) try {
  return report_outcome(require_transaction(transaction).clear());
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_transaction_upload_values(coblob_transaction* transaction, uint64_t timeout_ns) try {
  return report_outcome(require_transaction(transaction).upload_values(convert_timeout(timeout_ns)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_transaction_commit(coblob_transaction* transaction, const coblob_commit_options* options,
                                        uint64_t* generation) try {
  return report_outcome(require_transaction(transaction).commit(convert_options(options)), generation);
} catch (const std::exception&) {
  return report_exception();
}

void coblob_release_transaction(coblob_transaction* transaction) { delete transaction; }

uint64_t coblob_snapshot_get_generation(const coblob_dataset_snapshot* snapshot) {
  return snapshot != nullptr ? snapshot->snapshot.generation() : 0;
}

[[gnu::hot]] coblob_status coblob_snapshot_get(const coblob_dataset_snapshot* snapshot, const char* key,
                                               size_t key_size, uint64_t timeout_ns, coblob_view* view) try {
  coblob_view& output = require_output(view, "view");
  return export_view(require_snapshot(snapshot).get(require_text(key, key_size), convert_timeout(timeout_ns)), output);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_snapshot_get_many(const coblob_dataset_snapshot* snapshot, const coblob_key* keys,
                                       size_t key_count, uint64_t timeout_ns, coblob_view* views,
                                       coblob_status* statuses) {
  return export_batch(views, statuses, key_count, [&] {
    return require_snapshot(snapshot).get_many(require_keys(keys, key_count), convert_timeout(timeout_ns));
  });
}

coblob_status coblob_snapshot_list(const coblob_dataset_snapshot* snapshot, const char* prefix, size_t prefix_size,
                                   coblob_entry_visitor visitor, void* context) try {
  auto& visit_entry = require_object(visitor, "visitor");
  for (const coblob::DatasetEntry& entry : require_snapshot(snapshot).list(require_text(prefix, prefix_size, "prefix")))
    visit_entry(context, {entry.key.c_str(), entry.key.size()}, entry.size);
  return COBLOB_OK;
} catch (const std::exception&) {
  return report_exception();
}

void coblob_release_snapshot(coblob_dataset_snapshot* snapshot) { delete snapshot; }
