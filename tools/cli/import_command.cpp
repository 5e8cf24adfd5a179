#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <future>

#include "cli/blob_archive.h"
#include "cli/blob_uploader.h"
#include "cli/commands.h"
#include "cli/dataset_archive.h"
#include "cli/options.h"
#include "cli/progress_meter.h"
#include "platform/file_descriptor.h"
#include "platform/system_error.h"

namespace coblob::cli {
namespace {

constexpr uint64_t kMaxImportBatchSize = 4 << 20;  // A batch can exceed it by one blob.
// Verifying a file before the first write makes an import take 1.5 to 3 times as long. See journal/export.md.
constexpr uint64_t kMaxVerifiedFileSize = 256 << 20;
// Release 0.2.0 measured each time to live at an unrecorded time during the export, which is assumed to end within
// this.
constexpr std::chrono::hours kMaxExportDuration{24};

struct ImportArguments {
  std::string input_path;
  ExistingKeyPolicy policy = ExistingKeyPolicy::kCompare;
  bool is_check_only = false;
  bool is_quiet = false;
};

struct ArchiveInput {
  std::string name;
  FileDescriptor file;
  uint64_t size = 0;  // Zero if it can be read only once.

  std::optional<double> get_fraction(const ArchiveReader& archive) const {
    return size == 0 ? std::nullopt : std::optional(static_cast<double>(archive.get_offset()) / size);
  }
};

ArchiveInput open_archive_input(const std::string& path) {
  ArchiveInput input{path == "-" ? "standard input" : path};
  const int descriptor = path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOCTTY);
  input.file = FileDescriptor(check_system_call(descriptor, "cannot open " + input.name));
  if (isatty(descriptor) != 0) throw std::runtime_error(input.name + " is a terminal; give a file or a pipe");
  struct stat attributes {};
  check_system_call(fstat(descriptor, &attributes), "cannot open " + input.name);
  if (path != "-" && S_ISREG(attributes.st_mode)) input.size = attributes.st_size;
  return input;
}

void verify_archive(const ArchiveInput& input, bool is_quiet) {
  ProgressMeter progress("Verified", is_quiet);
  ArchiveReader archive(input.file.get());
  while (archive.read_blob(nullptr)) progress.report_progress(archive.get_totals(), input.get_fraction(archive));
  progress.report_completion(archive.get_totals());
}

struct ImportBatch {
  std::vector<std::pair<IndexEntry, std::string>> blobs;
  bool is_last = false;
  std::exception_ptr error;  // It follows the blobs.
};

ImportBatch read_batch(ArchiveReader& archive) {
  ImportBatch batch;
  try {
    for (uint64_t size = 0; size < kMaxImportBatchSize && batch.blobs.size() < ArchiveWriter::kMaxBatchLength;) {
      std::string value;
      std::optional<IndexEntry> entry = archive.read_blob(&value);
      batch.is_last = !entry;
      if (batch.is_last) break;
      size += value.size();
      batch.blobs.emplace_back(std::move(*entry), std::move(value));
    }
  } catch (const ArchiveError&) {
    batch.is_last = true;
    batch.error = std::current_exception();
  }
  return batch;
}

BlobUploader::Report add_reports(BlobUploader::Report blobs, const BlobUploader::Report& datasets) {
  blobs.stored = {blobs.stored.blob_count + datasets.stored.blob_count, blobs.stored.size + datasets.stored.size};
  blobs.kept_count += datasets.kept_count;
  if (blobs.conflict_count == 0) blobs.first_conflict_key = datasets.first_conflict_key;
  blobs.conflict_count += datasets.conflict_count;
  return blobs;
}

// It follows the blobs, which may have exceeded a quota when they were exported.
void store_policies(const Client& client, const std::vector<PolicyInfo>& policies, bool overwrites,
                    ProgressMeter& progress) {
  const std::vector<PolicyInfo> existing_policies = *check_outcome(client.list_policies());
  for (const PolicyInfo& info : policies) {
    const auto existing = std::ranges::find(existing_policies, info.prefix, &PolicyInfo::prefix);
    const bool exists = existing != existing_policies.end();
    if (exists && existing->policy == info.policy) continue;
    const Outcome outcome =
        exists && !overwrites
            ? Outcome(Status::kVersionMismatch, "the prefix has another one; pass --overwrite to replace it")
            : client.set_policy(info.prefix, info.policy);
    if (outcome) continue;
    const std::string message =
        fmt::format("cannot store the policy of \"{}\": {}", absl::CHexEscape(info.prefix), outcome.get_message());
    if (outcome.get_status() != Status::kVersionMismatch && outcome.get_status() != Status::kPermissionDenied)
      throw StatusError(outcome.get_status(), message);
    progress.print_warning(message);
  }
}

// Another thread reads ahead. Writes that start in bursts share system calls, here and in the daemons.
void store_archive(const Client& client, const ImportArguments& arguments, const ArchiveInput& input,
                   BlobUploader& uploader, DatasetImporter& datasets) {
  ProgressMeter progress("Imported", arguments.is_quiet);
  ArchiveReader archive(input.file.get());
  // A clock behind that of the export extends no time to live.
  const auto start_time = std::chrono::system_clock::now();
  const ExportTime export_time = archive.get_export_time();
  const Duration ttl_delay = export_time.is_ttl_start ? Duration() : kMaxExportDuration;
  const auto ttl_start_time = std::min(export_time.time, start_time - ttl_delay) + ttl_delay;
  uint64_t restarted_ttl_count = 0;
  std::future<ImportBatch> next_batch = std::async(std::launch::async, read_batch, std::ref(archive));
  while (next_batch.valid()) {
    ImportBatch batch = next_batch.get();
    progress.report_progress(archive.get_totals(), input.get_fraction(archive));
    if (!batch.is_last) next_batch = std::async(std::launch::async, read_batch, std::ref(archive));
    for (auto& [entry, value] : batch.blobs) {
      if (!entry.dataset.empty()) {
        datasets.add_record(entry, value, progress);
        continue;
      }
      if (entry.ttl.count() != 0 && !export_time.is_ttl_start) ++restarted_ttl_count;
      uploader.start_write(std::move(entry), std::move(value), ttl_start_time);
    }
    if (batch.error) std::rethrow_exception(batch.error);
  }
  datasets.check_completeness();
  const BlobUploader::Report report = add_reports(uploader.finish_writes(), datasets.get_report());
  std::ignore = check_outcome(report.first_failure);
  if (const std::vector<PolicyInfo>& policies = archive.get_policies(); !policies.empty())
    store_policies(client, policies, arguments.policy == ExistingKeyPolicy::kOverwrite, progress);
  if (restarted_ttl_count > 0) {
    progress.print_warning(fmt::format(
        "the times to live of {} blobs count from this import, at most a day after the export, because an archive of "
        "release 0.2.0 does not record when they were measured",
        restarted_ttl_count));
  }
  std::string details;
  if (report.kept_count > 0) details += fmt::format("; kept {} existing blobs", report.kept_count);
  if (report.expired_count > 0) details += fmt::format("; skipped {} expired blobs", report.expired_count);
  progress.report_completion(report.stored, details);
  datasets.check_kept_datasets();
  if (report.conflict_count == 0) return;
  throw StatusError(Status::kVersionMismatch,
                    fmt::format("{} keys, such as \"{}\", have another value than in the archive and are unchanged; "
                                "pass --overwrite to replace them or --if-absent to keep them",
                                report.conflict_count, absl::CHexEscape(report.first_conflict_key)));
}

void import_blobs(const ConnectionOptions& connection, const ImportArguments& arguments) {
  const ArchiveInput input = open_archive_input(arguments.input_path);
  std::optional<BlobUploader> uploader;
  if (!arguments.is_check_only) uploader.emplace(connection, arguments.policy);
  // A connection fails while the daemon restarts, but the calls of an existing client wait.
  const Client client = uploader ? connect_client(connection) : Client();
  DatasetImporter datasets(client, arguments.policy);
  const auto describe_effect = [&]() -> std::string {
    if (!uploader) return "";
    return fmt::format("; {} blobs were stored",
                       add_reports(uploader->finish_writes(), datasets.get_report()).stored.blob_count);
  };
  try {
    if (!uploader) return verify_archive(input, arguments.is_quiet);
    if (input.size > 0 && (input.size <= kMaxVerifiedFileSize || !has_end_marker(input.file.get(), input.size))) {
      verify_archive(input, arguments.is_quiet);
      check_system_call(lseek(input.file.get(), 0, SEEK_SET), "cannot rewind " + input.name);
    }
    store_archive(client, arguments, input, *uploader, datasets);
  } catch (const ArchiveError& error) {
    throw std::runtime_error(fmt::format("{}: {}{}", input.name, error.what(), describe_effect()));
  } catch (const StatusError& error) {
    throw StatusError(error.get_status(), error.what() + describe_effect());
  }
}

}  // namespace

void add_import_command(CLI::App& app, ConnectionOptions& connection) {
  const auto arguments = std::make_shared<ImportArguments>();
  CLI::App& command = add_client_command(app, "import", "Store the blobs of an archive from export", connection);
  command.add_option("FILE", arguments->input_path, "The archive, or - for standard input")->required();
  const auto add_policy_flag = [&](const char* name, ExistingKeyPolicy policy, const char* description) {
    return command.add_flag_callback(
        name, [arguments, policy] { arguments->policy = policy; }, description);
  };
  add_policy_flag("--overwrite", ExistingKeyPolicy::kOverwrite, "Replace existing blobs")
      ->excludes(add_policy_flag("--if-absent", ExistingKeyPolicy::kKeep,
                                 "Keep existing blobs, and succeed even if they differ"));
  command.add_flag("--check", arguments->is_check_only, "Only verify the archive, which needs no cluster");
  command.add_flag("-q,--quiet", arguments->is_quiet, "Print no progress");
  command.callback([arguments, &connection] { import_blobs(connection, *arguments); });
}

}  // namespace coblob::cli
