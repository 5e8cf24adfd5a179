#include "cli/dataset_archive.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <future>
#include <random>
#include <thread>

#include "cli/listing.h"
#include "dataset_format/keys.h"

namespace coblob::cli {
namespace {

constexpr std::chrono::seconds kExportPinTtl{60};
constexpr uint64_t kMaxDatasetBatchSize = 32 << 20;  // A batch can exceed it by one value.
constexpr std::string_view kWithdrawalField = "withdrawn\t";
constexpr std::chrono::seconds kDeletionProgressTimeout{5};
constexpr std::chrono::milliseconds kDeletionPollInterval{200};

template <typename OutcomeType>
OutcomeType check_dataset_outcome(OutcomeType outcome, const std::string& name) {
  if (outcome) return outcome;
  throw StatusError(outcome.get_status(),
                    fmt::format("dataset \"{}\": {}", absl::CHexEscape(name), outcome.get_message()));
}

// Pins the current generation for its lifetime, however long the output blocks.
class ExportPin {
 public:
  explicit ExportPin(const Dataset& dataset)
      : dataset_(dataset),
        name_(fmt::format("export-{:08x}{:08x}", std::random_device()(), std::random_device()())),
        snapshot_(dataset.pin_snapshot(name_, kExportPinTtl)) {
    if (!snapshot_) return;
    renewals_ = std::async(std::launch::async, [this, end = end_.get_future()] {
      while (end.wait_for(kExportPinTtl / 4) == std::future_status::timeout)
        std::ignore = dataset_.renew_pin(name_, kExportPinTtl);
    });
  }
  ExportPin(const ExportPin&) = delete;
  ExportPin& operator=(const ExportPin&) = delete;
  ~ExportPin() {
    if (!snapshot_) return;
    end_.set_value();
    renewals_.wait();
    std::ignore = dataset_.delete_pin(name_);
  }

  const Result<DatasetSnapshot>& get_snapshot() const { return snapshot_; }

 private:
  const Dataset dataset_;
  const std::string name_;
  const Result<DatasetSnapshot> snapshot_;
  std::promise<void> end_;
  std::future<void> renewals_;
};

void write_dataset_batch(const DatasetSnapshot& snapshot, const std::string& name,
                         std::span<const std::string_view> keys, ArchiveWriter& archive) {
  const std::vector<Result<View>> views = snapshot.get_many_uncached(keys);
  std::vector<IndexEntry> entries;
  std::vector<std::string_view> values;
  for (size_t index = 0; index < keys.size(); ++index) {
    std::ignore = check_dataset_outcome(views[index].get_outcome(), name);
    const std::string_view value = values.emplace_back(views[index]->get_text());
    entries.push_back({std::string(keys[index]), {}, value.size(), compute_checksum(value), name});
  }
  archive.write_batch(entries, values);
}

template <typename Integer>
Integer parse_description_field(const std::string& description, absl::string_view name) {
  for (absl::string_view line : absl::StrSplit(description, '\n')) {
    Integer number = 0;
    if (absl::ConsumePrefix(&line, name) && absl::ConsumePrefix(&line, "\t") && absl::SimpleAtoi(line, &number))
      return number;
  }
  throw ArchiveError(fmt::format("the description of a dataset has no valid {}", std::string(name)));
}

void write_dataset_record(const std::string& name, std::string_view text, ArchiveWriter& archive) {
  archive.write_batch(std::array{IndexEntry{"", {}, text.size(), compute_checksum(text), name}}, std::array{text});
}

// Calls visit_batch(keys) for consecutive parts of entries.
void visit_entry_batches(const std::vector<DatasetEntry>& entries, const auto& visit_batch) {
  for (auto next = entries.begin(); next != entries.end();) {
    std::vector<std::string_view> keys;
    for (uint64_t size = 0;
         next != entries.end() && size < kMaxDatasetBatchSize && keys.size() < ArchiveWriter::kMaxBatchLength; ++next) {
      keys.emplace_back(next->key);
      size += next->size;
    }
    visit_batch(keys);
  }
}

bool has_lost_value(const DatasetSnapshot& snapshot, const std::string& name) {
  bool has_loss = false;
  visit_entry_batches(snapshot.list(), [&](std::span<const std::string_view> keys) {
    if (has_loss) return;
    for (const Result<View>& view : snapshot.get_many_uncached(keys)) {
      if (view.get_status() == Status::kDataLost) {
        has_loss = true;
      } else if (view.get_status() != Status::kSnapshotExpired) {
        std::ignore = check_dataset_outcome(view.get_outcome(), name);
      }
    }
  });
  return has_loss;
}

// Fails with kNotFound if the head is absent, and with kInvalidArgument if it has another format.
Result<dataset::Head> read_dataset_head(const Client& client, const std::string& name) {
  const Result<View> view = client.get(dataset::DatasetKeys(name).get_head_key(), {.linearizable = true});
  if (view.get_status() == Status::kNotFound) return view.get_outcome();
  std::ignore = check_dataset_outcome(view.get_outcome(), name);
  std::optional<dataset::Head> head = dataset::decode_stored_object<dataset::Head>(view->get_bytes());
  if (!head) return Outcome(Status::kInvalidArgument, "");
  return *std::move(head);
}

// Returns the number of entries.
uint64_t write_current_generation(const Client& client, const std::string& name, const dataset::Settings& settings,
                                  ArchiveWriter& archive, ProgressMeter& progress) {
  const Dataset dataset = *check_outcome(client.open_dataset(name));
  const ExportPin pin(dataset);
  // A backup must also work without write access, and in a cluster that takes no writes.
  const DatasetSnapshot snapshot =
      pin.get_snapshot() ? *pin.get_snapshot() : *check_dataset_outcome(dataset.get_snapshot(), name);
  if (!pin.get_snapshot()) {
    progress.print_warning(fmt::format("cannot pin dataset \"{}\", so the export fails if its generation expires: {}",
                                       absl::CHexEscape(name), pin.get_snapshot().get_message()));
  }
  if (snapshot.generation() == 0) return 0;
  const std::vector<DatasetEntry> entries = snapshot.list();
  const std::string description = fmt::format(
      "generation\t{}\nentry_count\t{}\nretained_generation_count\t{}\ncollection_interval\t{}\n",
      snapshot.generation(), entries.size(), settings.retained_generation_count, settings.collection_interval.count());
  write_dataset_record(name, description, archive);
  visit_entry_batches(entries, [&](std::span<const std::string_view> keys) {
    write_dataset_batch(snapshot, name, keys, archive);
    progress.report_progress(archive.get_totals());
  });
  return entries.size();
}

void warn_of_missing_dataset(const std::string& name, std::string_view reason, ProgressMeter& progress) {
  progress.print_warning(fmt::format("the archive lacks dataset \"{}\": {}", absl::CHexEscape(name), reason));
}

// Returns 0 if the dataset has a head.
uint64_t count_parts_without_head(const Client& client, const std::string& name) {
  const dataset::DatasetKeys keys(name);
  uint64_t part_count = 0;
  visit_keys(client, keys.get_prefix(),
             [&](const ListEntry& entry) { part_count += keys.parse_part_key(entry.key) ? 1 : 0; });
  return part_count != 0 && read_dataset_head(client, name).get_status() == Status::kNotFound ? part_count : 0;
}

}  // namespace

Outcome check_datasets_without_head(const Client& client, std::vector<std::string> names, ArchiveWriter& archive) {
  uint64_t min_part_count = UINT64_MAX;
  for (Time deadline;; std::this_thread::sleep_for(kDeletionPollInterval)) {
    const Time start_time = read_clock();
    uint64_t total_part_count = 0;
    std::erase_if(names, [&](const std::string& name) {
      const uint64_t part_count = count_parts_without_head(client, name);
      total_part_count += part_count;
      return part_count == 0;
    });
    if (names.empty()) return {};
    if (total_part_count < min_part_count) {
      min_part_count = total_part_count;
      deadline = read_clock() + kDeletionProgressTimeout;
    }
    if (start_time >= deadline) break;
  }
  for (const std::string& name : names)
    write_dataset_record(name, fmt::format("{}it had lost its head\n", kWithdrawalField), archive);
  return {
      Status::kDataLost,
      fmt::format("dataset \"{}\" has values but no head; import it from a backup, or finish its deletion with "
                  "`coblob delete --prefix {}`",
                  absl::CHexEscape(names.front()), absl::CHexEscape(dataset::DatasetKeys(names.front()).get_prefix()))};
}

DatasetExport export_dataset(const Client& client, const std::string& name, ArchiveWriter& archive,
                             ProgressMeter& progress) {
  const Result<dataset::Head> head = read_dataset_head(client, name);
  if (head.get_status() == Status::kNotFound) {
    warn_of_missing_dataset(name, "it has keys but no head, so it was deleted or its head was lost", progress);
    return {.lacks_head = true};
  }
  if (!head) {
    progress.print_warning(
        fmt::format("\"{}\" is not a dataset of format version {}, so its keys are exported as blobs",
                    absl::CHexEscape(name), dataset::kFormatVersion));
    return {.has_other_format = true};
  }
  try {
    return {.entry_count = write_current_generation(client, name, head->settings, archive, progress)};
  } catch (const StatusError& error) {
    if (error.get_status() != Status::kDataLost && error.get_status() != Status::kSnapshotExpired) throw;
    const Result<dataset::Head> later_head = read_dataset_head(client, name);
    const bool is_deleted = !later_head || later_head->dataset_id != head->dataset_id;
    const std::string_view reason = is_deleted ? "it was deleted during the export"
                                    : error.get_status() == Status::kDataLost
                                        ? "it was damaged"
                                        : "its generation expired during the export";
    write_dataset_record(name, fmt::format("{}{}\n", kWithdrawalField, reason), archive);
    warn_of_missing_dataset(name, reason, progress);
    return {.failure = is_deleted ? Outcome() : Outcome(error.get_status(), error.what())};
  }
}

void DatasetImporter::add_record(const IndexEntry& entry, const std::string& value, ProgressMeter& progress) {
  if (entry.key.empty() && value.starts_with(kWithdrawalField)) {
    if (pending_ && pending_->name == entry.dataset) pending_.reset();
    const std::string reason = value.substr(0, value.find('\n')).substr(kWithdrawalField.size());
    return warn_of_missing_dataset(entry.dataset, absl::CHexEscape(reason), progress);
  }
  if (entry.key.empty()) {
    check_completeness();
    start_dataset(entry.dataset, value);
  } else if (pending_ && pending_->name == entry.dataset) {
    add_entry(entry.key, value);
  } else {
    throw ArchiveError(fmt::format("dataset \"{}\" has an unexpected entry", absl::CHexEscape(entry.dataset)));
  }
  pending_->totals.add_blob(value.size());
  if (pending_->totals.blob_count > pending_->entry_count) finish_dataset();
}

void DatasetImporter::check_completeness() const {
  if (pending_) throw ArchiveError(fmt::format("dataset \"{}\" is incomplete", absl::CHexEscape(pending_->name)));
}

// Such a dataset can have newer entries than the archive, so only its user may replace it.
void DatasetImporter::check_kept_datasets() const {
  if (damaged_names_.empty()) return;
  throw StatusError(
      Status::kDataLost,
      fmt::format("these existing datasets are damaged and unchanged: \"{}\"; to restore one, run `coblob "
                  "delete --prefix NAME{}` and repeat the import",
                  absl::StrJoin(damaged_names_, "\", \""), dataset::kKeyInfix));
}

void DatasetImporter::start_dataset(const std::string& name, const std::string& description) {
  const DatasetOptions options{parse_description_field<uint32_t>(description, "retained_generation_count"),
                               Duration(parse_description_field<int64_t>(description, "collection_interval"))};
  const Dataset dataset = *check_dataset_outcome(client_.open_dataset(name, options), name);
  PendingDataset& pending =
      pending_.emplace(PendingDataset{name, parse_description_field<uint64_t>(description, "entry_count")});
  if (policy_ != ExistingKeyPolicy::kOverwrite) {
    const Result<DatasetSnapshot> snapshot = dataset.get_snapshot({.linearizable = true});
    pending.is_damaged = snapshot.get_status() == Status::kDataLost;
    if (pending.is_damaged) return;
    pending.existing_snapshot = *check_dataset_outcome(snapshot, name);
    if (pending.existing_snapshot.generation() > 0) return;
  }
  pending.transaction = dataset.begin_transaction();
  std::ignore = check_outcome(pending.transaction->clear());
}

void DatasetImporter::add_entry(const std::string& key, const std::string& value) {
  PendingDataset& pending = *pending_;
  if (pending.transaction) {
    std::ignore = check_dataset_outcome(pending.transaction->put(key, value), pending.name);
  } else if (policy_ == ExistingKeyPolicy::kCompare && !pending.is_different && !pending.is_damaged) {
    pending.uncompared_entries.emplace_back(key, value);
  }
  pending.buffered_size += value.size();
  if (pending.buffered_size < kMaxDatasetBatchSize &&
      pending.uncompared_entries.size() < ArchiveWriter::kMaxBatchLength)
    return;
  pending.buffered_size = 0;
  if (pending.transaction) {
    std::ignore = check_dataset_outcome(pending.transaction->upload_values(), pending.name);
  } else {
    compare_entries(pending);
  }
}

// An expired snapshot shows that the dataset has changed meanwhile.
void DatasetImporter::compare_entries(PendingDataset& pending) {
  const auto entries = std::exchange(pending.uncompared_entries, {});
  if (entries.empty()) return;
  std::vector<std::string_view> keys;
  keys.reserve(entries.size());
  for (const auto& [key, value] : entries) keys.emplace_back(key);
  const std::vector<Result<View>> views = pending.existing_snapshot.get_many_uncached(keys);
  for (size_t index = 0; index < views.size(); ++index) {
    const Result<View>& view = views[index];
    const Status status = view.get_status();
    if (status != Status::kNotFound && status != Status::kSnapshotExpired && status != Status::kDataLost)
      std::ignore = check_dataset_outcome(view.get_outcome(), pending.name);
    pending.is_different |= !view || view->get_text() != entries[index].second;
  }
}

void DatasetImporter::finish_dataset() {
  PendingDataset pending = *std::exchange(pending_, std::nullopt);
  if (pending.transaction) {
    const CommitOptions options{policy_ == ExistingKeyPolicy::kOverwrite ? std::nullopt : std::optional<uint64_t>(0)};
    const Result<uint64_t> generation = pending.transaction->commit(options);
    pending.is_different = generation.get_status() == Status::kVersionMismatch;
    if (!pending.is_different) {
      std::ignore = check_dataset_outcome(generation, pending.name);
      report_.stored.blob_count += pending.totals.blob_count;
      report_.stored.size += pending.totals.size;
      return;
    }
  } else if (!pending.is_damaged) {
    compare_entries(pending);
    pending.is_different |= pending.existing_snapshot.list().size() != pending.entry_count;
    const bool was_read_whole = policy_ == ExistingKeyPolicy::kCompare && !pending.is_different;
    pending.is_damaged = !was_read_whole && has_lost_value(pending.existing_snapshot, pending.name);
  }
  if (pending.is_damaged) {
    damaged_names_.push_back(absl::CHexEscape(pending.name));
  } else if (!pending.is_different || policy_ == ExistingKeyPolicy::kKeep) {
    report_.kept_count += pending.totals.blob_count;
  } else if (report_.conflict_count++ == 0) {
    report_.first_conflict_key = pending.name;
  }
}

}  // namespace coblob::cli
