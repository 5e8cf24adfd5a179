// The files of releases before 0.5.0 have no position in the record log, so their records are compared one by one.
#pragma once

#include <map>

#include "protocol/common/config.h"
#include "protocol/format/saved_state.h"
#include "protocol/quorum/record_log.h"

namespace coblob::protocol {

class EarlierReleaseFiles {
 public:
  // log_epochs are those of the saved replicas. Ignores a state with a record log.
  EarlierReleaseFiles(const NodeConfig& config, const SavedState& state, const std::map<ShardId, Epoch>& log_epochs);

  // Returns why the newest records of log cannot follow what the files know, or an empty string.
  std::string find_fault(const RecordLog& log) const;

 private:
  std::string find_last_record_fault(const RecordLog& log) const;
  std::string find_saved_file_fault(const RecordLog& log) const;
  std::string find_base_record_fault(const RecordLog& log) const;

  const NodeConfig& config_;
  uint64_t saved_cluster_id_ = 0;
  std::vector<MetadataItem> saved_records_;
  std::map<ShardId, Epoch> log_epochs_;
};

// Returns why a node that last ran in last_cluster_id does not start in cluster_id, which is 0 for none.
std::string describe_other_cluster(uint64_t last_cluster_id, uint64_t cluster_id, std::string_view file);

}  // namespace coblob::protocol
