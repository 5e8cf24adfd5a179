#include "simulator/durability_checks.h"

namespace coblob::simulator {
namespace {

Version get_newest_version(const WriteRecord& write) { return std::max(write.version, write.salvaged_version); }

}  // namespace

std::map<KeyIndex, VersionFloor> find_durable_floors(Cluster& cluster, bool has_all_disks) {
  const Context& context = cluster.context;
  const std::deque<WriteRecord>& writes = cluster.checker.get_writes();
  std::map<ShardId, TrueTime> last_start_times;
  std::map<ShardId, TrueTime> sync_start_times;
  for (const WriteRecord& write : writes) {
    const ShardId shard = context.get_shard(write.request.key);
    if (write.status == Status::kOk) last_start_times[shard] = write.start_time;
    // Before cluster version 7, an owner that inherits a failed condition does not wait for the disks.
    const bool has_failed_condition = write.status == Status::kVersionMismatch || write.status == Status::kNotFound;
    if (write.request.is_durable && has_failed_condition && context.config.old_host_count == 0)
      sync_start_times[shard] = write.start_time;
  }
  std::map<ShardId, Version> durable_versions;
  for (const WriteRecord& write : writes) {
    const ShardId shard = context.get_shard(write.request.key);
    const bool exceeds_lag =
        has_all_disks && write.end_time + context.config.node.persistence.max_lag < last_start_times[shard];
    const bool is_synced = write.end_time < std::max(sync_start_times[shard], cluster.checker.get_last_sync_start());
    const bool is_durable = write.status == Status::kOk && (write.request.is_durable || exceeds_lag || is_synced);
    durable_versions[shard] =
        std::max({durable_versions[shard], is_durable ? write.version : 0, write.salvaged_version});
  }
  std::map<KeyIndex, VersionFloor> floors;
  for (const WriteRecord& write : writes) {
    const Version version = get_newest_version(write);
    if (version != 0 && version <= durable_versions[context.get_shard(write.request.key)])
      floors[write.request.key].include_state(version, write.request.value_size.has_value());
  }
  return floors;
}

PrefixCheck::PrefixCheck(Cluster& cluster)
    : cluster_(cluster), writes_(cluster.checker.get_writes().begin(), cluster.checker.get_writes().end()) {}

bool PrefixCheck::may_be_absent(KeyIndex key, Version first_version) const {
  return std::ranges::any_of(writes_, [&](const WriteRecord& write) {
    const bool removes_key =
        !write.request.value_size || write.request.time_to_live != Duration::zero() || write.may_be_evicted;
    const bool is_undecided = write.status == Status::kOutcomeUnknown && !write.has_version();
    return write.request.key == key && removes_key && (is_undecided || get_newest_version(write) >= first_version);
  });
}

void PrefixCheck::check_prefixes(const std::vector<ReadOutcome>& outcomes) const {
  Context& context = cluster_.context;
  std::vector<const WriteRecord*> recovered_writes(outcomes.size());
  std::map<ShardId, Version> last_versions;
  for (KeyIndex key = 0; key < outcomes.size(); ++key) {
    const WriteRecord* write = outcomes[key].value ? cluster_.checker.find_write(key, *outcomes[key].value) : nullptr;
    if (write == nullptr) continue;
    recovered_writes[key] = &writes_.at(write->id);
    Version& last_version = last_versions[context.get_shard(key)];
    last_version = std::max(last_version, get_newest_version(*recovered_writes[key]));
  }
  for (const WriteRecord& write : writes_) {
    const KeyIndex key = write.request.key;
    const Version version = get_newest_version(write);
    if (version == 0 || version > last_versions[context.get_shard(key)] || !is_answered(outcomes[key].status)) continue;
    const WriteRecord* recovered = recovered_writes[key];
    if (recovered != nullptr ? !recovered->has_version() || get_newest_version(*recovered) >= version
                             : may_be_absent(key, version))
      continue;
    context.report_violation("not_a_prefix",
                             "shard={} has the write of version {}, but key={:?} lacks w{} of version {}",
                             context.get_shard(key), format_version(last_versions[context.get_shard(key)]),
                             context.config.keys[key], write.id, format_version(version));
  }
}

}  // namespace coblob::simulator
