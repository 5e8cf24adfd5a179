#include "protocol/metadata/earlier_release_files.h"

#include <absl/strings/str_cat.h>

namespace coblob::protocol {
namespace {

constexpr const char* kSavedFile = "the saved file";
// A rebuild of etcd by release 0.4.0 stored the newest known record of each shard that it reported as lost. The key is
// this prefix, the epoch, a slash and the key of the shard record.
constexpr std::string_view kBaseRecordKeyPrefix = "rebuild/bases/";

MetadataItem get_newest_item(const RecordLog& log, const std::string& key) {
  const std::string& value = log.get_newest_value(key);
  return {key, value, value.empty() ? Revision{0} : Revision{1}};
}

std::string describe_file_fault(const MetadataItem& item, const RecordMark& mark, const char* file) {
  return absl::StrCat(describe_regression(item, mark, file), " on a node that has the record log. If no node has one, ",
                      "rebuild etcd with `coblobd --restore-records` of release 0.4.0. If this node ran on the wrong ",
                      "data, move ", file, " out of node.state_directory");
}

// True if the record log can have deleted record as that of a departed node.
bool is_deletable(const RecordLog& log, const Record& record) {
  const auto* removal = std::get_if<RemovalRecord>(&record);
  const NodeRecord* node = removal != nullptr ? &removal->node : std::get_if<NodeRecord>(&record);
  return node != nullptr && node->id <= log.get_newest_deletion().last_node_id;
}

std::string find_record_fault(const RecordLog& log, const MetadataItem& saved_item, const char* file) {
  const MetadataItem item = get_newest_item(log, saved_item.key);
  if (item.value.empty() && is_deletable(log, decode_record(saved_item))) return "";
  const RecordMark mark = get_record_mark(saved_item);
  return is_plausible_successor(item, mark) ? "" : describe_file_fault(item, mark, file);
}

std::string find_epoch_fault(const RecordLog& log, ShardId shard, Epoch epoch, const char* file) {
  const MetadataItem item = get_newest_item(log, get_shard_key(shard));
  const bool is_older = epoch > std::max<uint64_t>(get_record_mark(item).rank, kFirstEpoch);
  return is_older ? describe_file_fault(item, {item.key, epoch}, file) : "";
}

}  // namespace

std::string describe_other_cluster(uint64_t last_cluster_id, uint64_t cluster_id, std::string_view file) {
  return absl::StrCat(
      "this node last ran in cluster ", last_cluster_id, ", but etcd holds ",
      cluster_id != 0 ? absl::StrCat("cluster ", cluster_id) : "no cluster",
      ". Check etcd.endpoints. If etcd has lost its data, put it back, or run `coblob repair-etcd` on a "
      "node that has the record log. To create or join another cluster, move ",
      std::string(file), " out of node.state_directory");
}

EarlierReleaseFiles::EarlierReleaseFiles(const NodeConfig& config, const SavedState& state,
                                         const std::map<ShardId, Epoch>& log_epochs)
    : config_(config) {
  if (!state.record_log.empty() || state.cluster_id == 0) return;
  saved_cluster_id_ = state.cluster_id;
  log_epochs_ = log_epochs;
  for (const MetadataItem& item : state.records) saved_records_.push_back({item.key, item.value});
}

std::string EarlierReleaseFiles::find_fault(const RecordLog& log) const {
  const std::string fault = find_saved_file_fault(log);
  return fault.empty() ? find_last_record_fault(log) : fault;
}

std::string EarlierReleaseFiles::find_last_record_fault(const RecordLog& log) const {
  if (config_.last_cluster_id == 0) return "";
  // Another cluster would answer not_found for the blobs of the last one.
  if (config_.last_cluster_id != log.get_cluster_id()) {
    return saved_cluster_id_ != 0
               ? ""
               : describe_other_cluster(config_.last_cluster_id, log.get_cluster_id(), kLastRecordFileName);
  }
  const auto& [key, value, revision] = config_.last_record;
  std::string fault = find_record_fault(log, {key, value}, kLastRecordFileName);
  for (ShardId shard{}; fault.empty() && shard < config_.last_epochs.size(); ++shard)
    fault = find_epoch_fault(log, shard, config_.last_epochs[shard], kLastRecordFileName);
  return fault;
}

std::string EarlierReleaseFiles::find_saved_file_fault(const RecordLog& log) const {
  if (saved_cluster_id_ == 0) return "";
  if (saved_cluster_id_ != log.get_cluster_id()) {
    return describe_other_cluster(saved_cluster_id_, log.get_cluster_id(), kSavedFile) +
           ". If no node has a record log, rebuild etcd with `coblobd --restore-records` of release 0.4.0";
  }
  for (const auto& [shard, epoch] : log_epochs_) {
    if (std::string fault = find_epoch_fault(log, shard, epoch, kSavedFile); !fault.empty()) return fault;
  }
  for (const MetadataItem& item : saved_records_) {
    if (std::string fault = find_record_fault(log, item, kSavedFile); !fault.empty()) return fault;
  }
  return find_base_record_fault(log);
}

// A rebuilt record has only new members, and so can follow that of any branch. A salvage takes the longest log of the
// highest epoch, and so must not find the replicas of another branch.
std::string EarlierReleaseFiles::find_base_record_fault(const RecordLog& log) const {
  std::multimap<std::string, RecordMark> base_marks;
  for (const auto& [key, value, revision] : log.get_newest_records()) {
    const size_t separator_index = key.find('/', kBaseRecordKeyPrefix.size());
    if (!key.starts_with(kBaseRecordKeyPrefix) || separator_index == std::string::npos) continue;
    const RecordMark mark = get_record_mark({key.substr(separator_index + 1), value});
    base_marks.emplace(mark.key, mark);
  }
  for (const MetadataItem& item : saved_records_) {
    const RecordMark mark = get_record_mark(item);
    for (auto [base, end] = base_marks.equal_range(mark.key); base != end; ++base) {
      if (base->second.covers(mark) || mark.covers(base->second)) continue;
      return absl::StrCat("record '", mark.key, "' of epoch ", mark.rank,
                          " in the saved file contradicts that of epoch ", base->second.rank,
                          " in the files from which etcd was rebuilt. If this node ran on a restored etcd, move the "
                          "saved file out of node.state_directory");
    }
  }
  return "";
}

}  // namespace coblob::protocol
