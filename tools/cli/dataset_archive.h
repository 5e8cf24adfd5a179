// A dataset in an archive: a record without a key that describes it, and then the entries of one generation. A
// further record without a key can withdraw it.
#pragma once

#include "cli/blob_uploader.h"
#include "cli/progress_meter.h"
#include "coblob/dataset.h"

namespace coblob::cli {

struct DatasetExport {
  bool has_other_format = false;  // Nothing was written, and the keys of that name are to be exported as blobs.
  bool lacks_head = false;        // See check_datasets_without_head.
  uint64_t entry_count = 0;
  Outcome failure;  // The dataset exists, but is damaged or has expired, so the archive lacks it.
};

DatasetExport export_dataset(const Client& client, const std::string& name, ArchiveWriter& archive,
                             ProgressMeter& progress);

// A deletion removes the head before the parts, so this waits while parts of the datasets in names vanish. Returns
// kDataLost if some remain without a head, and records those datasets as withdrawn.
Outcome check_datasets_without_head(const Client& client, std::vector<std::string> names, ArchiveWriter& archive);

// Commits each dataset of an archive as one generation, once its last record has arrived.
class DatasetImporter {
 public:
  DatasetImporter(const Client& client, ExistingKeyPolicy policy) : client_(client), policy_(policy) {}

  // Throws StatusError or ArchiveError.
  void add_record(const IndexEntry& entry, const std::string& value, ProgressMeter& progress);
  // Throws ArchiveError if a dataset lacks an entry.
  void check_completeness() const;
  // Counts each record as a blob, and each dataset that differs as one conflict.
  const BlobUploader::Report& get_report() const { return report_; }
  // Throws StatusError if an existing dataset was kept although it is damaged.
  void check_kept_datasets() const;

 private:
  struct PendingDataset {
    std::string name;
    uint64_t entry_count = 0;
    DatasetSnapshot existing_snapshot;
    std::optional<Transaction> transaction;  // Unset if the existing dataset is kept.
    BlobTotals totals;
    uint64_t buffered_size = 0;
    std::vector<std::pair<std::string, std::string>> uncompared_entries;
    bool is_different = false;
    bool is_damaged = false;  // The existing dataset is.
  };

  void start_dataset(const std::string& name, const std::string& description);
  void add_entry(const std::string& key, const std::string& value);
  static void compare_entries(PendingDataset& pending);
  void finish_dataset();

  const Client& client_;
  const ExistingKeyPolicy policy_;
  std::optional<PendingDataset> pending_;
  BlobUploader::Report report_;
  std::vector<std::string> damaged_names_;
};

}  // namespace coblob::cli
