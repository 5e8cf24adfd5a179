// Finds which of two sets of shard records has forked from the other. Agreement with etcd cannot tell, because an
// operator may have put the current data back. But a restore loses only records from before it, and a fork begins after
// it, so the original branch has the earlier first record of its own.
#pragma once

#include <optional>
#include <vector>

#include "protocol/format/record_format.h"

namespace coblob::protocol {

// Returns the last epoch for which two marks of one shard list the same proposal time.
std::optional<uint64_t> find_common_epoch(const RecordMark& first, const RecordMark& second);

// original and fork each have all shard records of one branch of a cluster; other marks are ignored.
// Returns the key of a shard with which the members of original can have acknowledged writes that fork lacks, if the
// proposal times prove that fork began later. They prove nothing unless each shard has a common ancestor among them.
std::optional<std::string> find_forked_shard(const std::vector<RecordMark>& original,
                                             const std::vector<RecordMark>& fork);

std::vector<RecordMark> get_record_marks(const std::vector<MetadataItem>& items);

}  // namespace coblob::protocol
