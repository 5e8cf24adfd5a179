#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "cli/blob_archive.h"
#include "cli/commands.h"
#include "cli/dataset_archive.h"
#include "cli/listing.h"
#include "cli/options.h"
#include "cli/output_file.h"
#include "cli/progress_meter.h"
#include "dataset_format/keys.h"

namespace coblob::cli {
namespace {

// journal/export.md has the measurements behind these values. One batch can exceed the sizes by one blob.
constexpr uint64_t kMaxBatchSize = 8 << 20;
constexpr size_t kMaxPendingBatchCount = 4;
constexpr uint64_t kMaxPendingSize = 256 << 20;
constexpr int kMaxRereadCount = 8;
constexpr uint64_t kMaxPrintedKeyCount = 20;

struct ExportArguments {
  std::string prefix;
  std::string output_path;
  bool is_quiet = false;
};

struct ExportBatch {
  std::vector<IndexEntry> entries;
  std::vector<View> views;
  std::vector<std::string> absent_keys;
};

bool is_blob_present(const Outcome& outcome, const std::string& key) {
  if (outcome || outcome.get_status() == Status::kNotFound) return outcome.is_ok();
  throw StatusError(outcome.get_status(),
                    fmt::format("cannot read key \"{}\": {}", absl::CHexEscape(key), outcome.get_message()));
}

std::chrono::nanoseconds select_longer_ttl(std::chrono::nanoseconds first, std::chrono::nanoseconds second) {
  return first.count() == 0 || second.count() == 0 ? std::chrono::nanoseconds() : std::max(first, second);
}

// A read does not return the time to live, so for a blob that has changed since its listing, this reads again until
// the value and the time to live have one version. If the blob changes too often, it takes the longest time that it has
// seen. Returns nullopt if the blob is absent. The result counts from start_time, as listed.ttl does.
// listed.is_evictable stays set only if it holds for the value.
std::optional<std::chrono::nanoseconds> match_ttl(const Client& client, ListEntry& listed, Result<View>& view,
                                                  Time start_time) {
  std::chrono::nanoseconds longest_ttl = listed.ttl;
  for (int reread_count = 0; is_blob_present(view, listed.key); ++reread_count) {
    if (view->version() == listed.version || reread_count == kMaxRereadCount) return longest_ttl;
    const Result<BlobInfo> info = client.stat(listed.key);
    const Duration elapsed = read_clock() - start_time;
    if (!is_blob_present(info, listed.key)) break;
    if (info->version != view->version()) view = read_uncached_blob(client, listed.key);
    listed.is_evictable = view && info->version == view->version() && info->is_evictable;
    if (view && info->version == view->version()) return extend_ttl(info->ttl, elapsed);
    longest_ttl = select_longer_ttl(longest_ttl, extend_ttl(info->ttl, elapsed));
  }
  return std::nullopt;
}

ExportBatch fetch_batch(const Client& client, std::vector<ListEntry> listing, Time start_time) {
  std::vector<std::string_view> keys;
  keys.reserve(listing.size());
  for (const ListEntry& listed : listing) keys.push_back(listed.key);
  std::vector<Result<View>> views = client.get_many_uncached(keys);
  ExportBatch batch;
  for (size_t index = 0; index < listing.size(); ++index) {
    const std::optional<std::chrono::nanoseconds> ttl = match_ttl(client, listing[index], views[index], start_time);
    if (!ttl) {
      batch.absent_keys.push_back(std::move(listing[index].key));
      continue;
    }
    const View& view = batch.views.emplace_back(std::move(*views[index]));
    batch.entries.push_back({std::move(listing[index].key), *ttl, view.size(), compute_checksum(view.get_text()), "",
                             listing[index].is_evictable});
  }
  return batch;
}

// Fetches and hashes several batches at once, and writes them in order.
class ExportPipeline {
 public:
  ExportPipeline(const Client& client, ArchiveWriter& archive, ProgressMeter& progress, Time start_time)
      : client_(client), archive_(archive), progress_(progress), start_time_(start_time) {}

  void add_blob(ListEntry& entry) {
    listing_size_ += entry.size;
    listing_.push_back(std::move(entry));
    if (listing_.size() == ArchiveWriter::kMaxBatchLength || listing_size_ >= kMaxBatchSize) start_batch();
  }

  void write_all_batches() {
    start_batch();
    while (!pending_batches_.empty()) write_oldest_batch();
  }

  void finish_batches() {
    write_all_batches();
    if (absent_count_ == 0) return;
    progress_.print_warning(
        fmt::format("the archive lacks {} keys that vanished during the export; repeat it if other blobs refer to them",
                    absent_count_));
  }

  uint64_t get_blob_count() const { return blob_count_; }

 private:
  void start_batch() {
    while (pending_batches_.size() == kMaxPendingBatchCount ||
           (pending_batches_.size() > 1 && pending_size_ + listing_size_ > kMaxPendingSize)) {
      write_oldest_batch();
    }
    pending_size_ += listing_size_;
    pending_batches_.emplace_back(
        std::exchange(listing_size_, 0),
        std::async(std::launch::async, fetch_batch, std::cref(client_), std::exchange(listing_, {}), start_time_));
  }

  void write_oldest_batch() {
    const ExportBatch batch = pending_batches_.front().second.get();
    pending_size_ -= pending_batches_.front().first;
    pending_batches_.pop_front();
    std::vector<std::string_view> values;
    for (const View& view : batch.views) values.push_back(view.get_text());
    archive_.write_batch(batch.entries, values);
    blob_count_ += values.size();
    for (const std::string& key : batch.absent_keys) {
      if (++absent_count_ > kMaxPrintedKeyCount) continue;
      progress_.print_warning(
          fmt::format("key \"{}\" was deleted or expired before it was read", absl::CHexEscape(key)));
    }
    progress_.report_progress(archive_.get_totals());
  }

  const Client& client_;
  ArchiveWriter& archive_;
  ProgressMeter& progress_;
  Time start_time_;
  uint64_t blob_count_ = 0;
  uint64_t absent_count_ = 0;
  std::vector<ListEntry> listing_;
  uint64_t listing_size_ = 0;
  std::deque<std::pair<uint64_t, std::future<ExportBatch>>> pending_batches_;  // With their listed sizes.
  uint64_t pending_size_ = 0;
};

void export_blobs(const Client& client, const ExportArguments& arguments) {
  OutputFile output(arguments.output_path);
  std::vector<PolicyInfo> policies = *check_outcome(client.list_policies());
  std::erase_if(policies, [&](const PolicyInfo& info) { return !info.prefix.starts_with(arguments.prefix); });
  const Time start_time = read_clock();  // Not after the time in the archive's header, so no blob expires early.
  ArchiveWriter archive(std::bind_front(&OutputFile::write_bytes, &output), arguments.prefix, policies);
  ProgressMeter progress("Exported", arguments.is_quiet);
  ExportPipeline pipeline(client, archive, progress, start_time);
  std::string last_dataset_name;
  DatasetExport last_dataset;
  uint64_t entry_count = 0;
  Outcome dataset_failure;
  std::vector<std::string> names_without_head;
  const auto export_key = [&](ListEntry& entry) {
    const std::optional<std::string_view> name = dataset::find_dataset_name(entry.key);
    if (!name || !dataset::DatasetKeys(*name).contains_key(entry.key) ||
        !dataset::DatasetKeys(*name).get_prefix().starts_with(arguments.prefix)) {
      return pipeline.add_blob(entry);
    }
    if (name != last_dataset_name) {
      last_dataset_name = *name;
      pipeline.write_all_batches();
      last_dataset = export_dataset(client, last_dataset_name, archive, progress);
      entry_count += last_dataset.entry_count;
      if (last_dataset.lacks_head) names_without_head.push_back(last_dataset_name);
      if (dataset_failure.is_ok()) dataset_failure = last_dataset.failure;
    }
    if (last_dataset.has_other_format) pipeline.add_blob(entry);
  };
  visit_keys(client, arguments.prefix, export_key, start_time);
  pipeline.finish_batches();
  // A scheduled export after the loss of all blobs must not replace the last backup.
  if (pipeline.get_blob_count() + entry_count == 0 && dataset_failure.is_ok() && output.has_previous_contents()) {
    throw StatusError(
        Status::kNotFound,
        fmt::format("no key starts with \"{}\" but those of empty or deleted datasets, so {} is not replaced",
                    absl::CHexEscape(arguments.prefix), arguments.output_path));
  }
  if (dataset_failure.is_ok())
    dataset_failure = check_datasets_without_head(client, std::move(names_without_head), archive);
  archive.finish_archive();
  // The last backup may have the only whole copy of a damaged dataset.
  if (!dataset_failure.is_ok()) output.append_to_name(".incomplete");
  output.commit_file();
  progress.report_completion(archive.get_totals());
  if (dataset_failure.is_ok()) return;
  throw StatusError(dataset_failure.get_status(),
                    fmt::format("{}; all else is in {}", dataset_failure.get_message(), output.get_name()));
}

}  // namespace

void add_export_command(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& command = add_client_command(app, "export", "Write the blobs with a prefix to a tar archive", connection);
  ExportArguments& arguments = bind_action(command, connection, export_blobs);
  command.add_option("PREFIX", arguments.prefix, "[default: all keys]");
  command.add_option("-o,--output", arguments.output_path, "The archive, or - for standard output")
      ->type_name("FILE")
      ->required();
  command.add_flag("-q,--quiet", arguments.is_quiet, "Print no progress");
}

}  // namespace coblob::cli
