#include "protocol/persistence/disk_log_reader.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>

#include "protocol/cluster/lineage.h"
#include "protocol/format/disk_log_format.h"
#include "protocol/format/record_format.h"
#include "protocol/format/replica_format.h"
#include "protocol/quorum/newest_records.h"
#include "protocol/quorum/record_log.h"

namespace coblob::protocol {
namespace {

// Input must leave room for sums and differences of times.
Duration clamp_stored_time(int64_t time, Duration max_time = Duration::max() / 4) {
  return std::clamp(Duration(time), Duration::min() / 8, max_time);
}

// The latest known readings of one incarnation's clocks.
struct ClockReading {
  Duration time{};
  WallTime wall_time{};

  WallTime get_wall_time(Duration other_time) const { return wall_time + (other_time - time); }
};

// A checkpoint with the entries of its stream so far. Its blobs are passed on as LoggedBlobs.
struct ReplayedReplica {
  struct Results {
    uint64_t oldest_pending_sequence = 0;
    std::map<uint64_t, WriteOutcome> outcomes;
  };

  LoadedCheckpoint checkpoint;
  Version commit_version = 0;
  uint64_t stream_id = 0;
  std::shared_ptr<const ClockReading> clock;
  WallTime last_write_time{};
  uint64_t replica_id = 0;
  NodeId writer = kNoNode;
  Duration start_time{};  // Of clock.
  uint64_t record_count = 0;
  std::map<NodeId, Results> results;

  void add_result(const StoredWriteResult& result) {
    if (result.origin == kNoNode) return;
    auto& [oldest_pending_sequence, outcomes] = results[result.origin];
    oldest_pending_sequence = std::max(oldest_pending_sequence, result.oldest_pending_sequence);
    outcomes.erase(outcomes.begin(), outcomes.lower_bound(oldest_pending_sequence));
    if (const std::optional<Status> status = find_coded_status(result.status_code); status && result.sequence != 0)
      outcomes[result.sequence] = {*status, result.version};
  }

  LoggedBlob make_blob_step(StoredBlob stored, Value value, bool keeps_value = false) const {
    const Duration time_to_live =
        stored.expiry_time
            ? std::max(clamp_stored_time(*stored.expiry_time, kDistantFuture.time_since_epoch()) - start_time,
                       Duration(1))
            : Duration::zero();
    const ValueId value_id = value ? ValueId{stored.value_origin, stored.value_sequence} : ValueId();
    return {replica_id,
            checkpoint.shard,
            {std::move(stored.key), stored.version, value_id, std::move(value), time_to_live, stored.is_evictable},
            keeps_value};
  }

  LoggedReplicaEnd make_end_step() const {
    // Ranks by log epoch then agree with those by commit index.
    const Epoch log_epoch =
        std::max(static_cast<Epoch>(commit_version >> kVersionSequenceBits), checkpoint.reset_epoch);
    ReplicaHeader header{.shard = checkpoint.shard,
                         .tail = {log_epoch, {checkpoint.commit_index, commit_version}},
                         .disk_origin = DiskOrigin{checkpoint.reset_epoch, clock->wall_time, last_write_time}};
    for (const auto& [origin, origin_results] : results) {
      header.results.push_back({origin, origin_results.oldest_pending_sequence});
      for (const auto& [sequence, outcome] : origin_results.outcomes)
        header.results.back().results.push_back({sequence, outcome});
    }
    return {replica_id, checkpoint.shard, encode_replica_header(header),
            std::max(clock->time - start_time, Duration::zero())};
  }
};

// Turns the steps of a replay into SavedReplicas, for a node that cannot start without them.
class ReplicaCollector {
 public:
  explicit ReplicaCollector(std::vector<SavedReplica>& replicas) : replicas_(replicas) {}

  void add_step(LoadStep step) {
    if (auto* logged = std::get_if<LoggedBlob>(&step)) add_blob(*logged);
    auto* end = std::get_if<LoggedReplicaEnd>(&step);
    if (end == nullptr) return;
    Blobs blobs = std::exchange(blobs_[end->replica_id], {});
    if (end->header.empty()) return;
    replicas_.push_back({std::move(end->header)});
    for (auto& [key, blob] : blobs) {
      if (blob.time_to_live != Duration::zero())
        blob.time_to_live = std::max(blob.time_to_live - end->elapsed_time, Duration(1));
      replicas_.back().blobs.push_back(std::move(blob));
    }
  }

 private:
  using Blobs = absl::btree_map<std::string, SavedBlob>;

  void add_blob(const LoggedBlob& step) {
    Blobs& blobs = blobs_[step.replica_id];
    if (step.blob.value) {
      blobs.insert_or_assign(step.blob.key, step.blob);
    } else if (!step.keeps_value) {
      blobs.erase(step.blob.key);
    } else if (const auto found = blobs.find(step.blob.key); found != blobs.end()) {
      found->second.version = step.blob.version;
      found->second.time_to_live = step.blob.time_to_live;
    }
  }

  std::vector<SavedReplica>& replicas_;
  std::map<uint64_t, Blobs> blobs_;  // By replica_id.
};

class LogReplay {
 public:
  // Without add_step, it finds only the positions of the checkpoints.
  LogReplay(SegmentSource& source, NodeId file_writer, uint64_t newest_segment, const SegmentHeader& manifest,
            LoadScope scope, LoadStepSink add_step)
      : source_(source),
        file_writer_(file_writer),
        newest_segment_(newest_segment),
        manifest_(manifest),
        scope_(scope),
        add_step_(std::move(add_step)) {}

  void replay_segment(uint64_t segment, ByteSpan bytes) {
    segment_ = segment;
    SegmentDecoder decoder(bytes);
    std::optional<DiskRecord> record = decoder.decode_record();
    if (!record || !std::holds_alternative<SegmentHeader>(*record)) return;
    for (; record; record = decoder.decode_record())
      std::visit([&](auto& alternative) { apply_record(alternative, decoder.get_value()); }, *record);
  }

  // Returns the warnings.
  std::vector<std::string> finish_replay(SavedState& state) {
    if (scope_ == LoadScope::kIdentity && (has_skipped_checkpoint_ || !manifest_.checkpoints.empty()))
      state.has_unloaded_replicas = true;
    for (auto& [id, shard] : shards_) {
      discard_replica(shard.partial);
      if (!shard.complete) continue;
      state.disk_log.checkpoints.push_back(shard.complete->checkpoint);
      if (add_step_) add_step_(shard.complete->make_end_step());
    }
    if (!add_step_) return std::move(warnings_);
    if (scope_ == LoadScope::kAll && file_writer_ != kNoNode && file_writer_ < manifest_.node_id)
      supersede_saved_replicas(NodeSet(state.incarnations));
    if (record_log_.get_cluster_id() != 0 && state.node_id == manifest_.node_id)
      state.record_log = encode_log_image(record_log_.make_image());
    if (state.save_time == WallTime::zero()) state.save_time = clock_->wall_time;
    return std::move(warnings_);
  }

 private:
  struct ShardReplay {
    std::unique_ptr<ReplayedReplica> complete;
    std::unique_ptr<ReplayedReplica> partial;
  };

  void discard_replica(std::unique_ptr<ReplayedReplica>& replica) {
    if (replica && add_step_) add_step_(LoggedReplicaEnd{replica->replica_id, replica->checkpoint.shard});
    replica.reset();
  }

  // The later incarnations had freed these replicas of the saved file, or their values, and used the memory for others.
  void supersede_saved_replicas(const NodeSet& incarnations) {
    for (const auto& [id, shard] : shards_) {
      if (!shard.complete || shard.complete->writer <= file_writer_) continue;
      const LoadedCheckpoint& checkpoint = shard.complete->checkpoint;
      add_step_(Supersession{id, checkpoint.reset_epoch, checkpoint.commit_index, shard.complete->commit_version});
    }
    if (record_log_.get_cluster_id() == 0) return;
    const ClusterMap map = build_newest_map(record_log_);
    for (const ShardUpdate& update : map.get_shards()) {
      if ((NodeSet(update.record.get_data_holders()) & incarnations).empty())
        add_step_(Supersession{update.shard, update.record.get_oldest_needed_epoch()});
    }
  }

  void apply_record(SegmentHeader& header, ByteSpan /*value*/) {
    if (std::exchange(writer_, header.node_id) != header.node_id) {
      streams_.clear();
      partial_checkpoints_.clear();
      clock_ = std::make_shared<ClockReading>();
      for (auto& [id, shard] : shards_) discard_replica(shard.partial);
    }
    if (segment_ != manifest_.record_log_segment) return;
    if (std::optional<RecordLogImage> image = decode_log_image(header.record_log))
      record_log_.adopt_image(std::move(*image));
  }

  void apply_record(const StoredRecordEntry& stored, ByteSpan /*value*/) {
    const RecordPosition start = record_log_.get_newest_position();
    std::optional<RecordEntry> entry = start.index != 0 ? decode_entry(stored.entry) : std::nullopt;
    if (!entry || entry->position.index != start.index + 1) return;
    const RecordPosition position = entry->position;
    record_log_.adopt_segment({start, {std::move(*entry)}, position});
  }

  void apply_record(const StoredClock& clock, ByteSpan /*value*/) {
    *clock_ = {clamp_stored_time(clock.time), clamp_stored_time(clock.wall_time)};
  }

  void apply_record(const CheckpointStart& start, ByteSpan /*value*/) {
    const CheckpointName name{segment_, start.checkpoint_id};
    if (segment_ != newest_segment_ && std::ranges::count(manifest_.checkpoints, name) == 0) return;
    has_skipped_checkpoint_ = scope_ == LoadScope::kIdentity;
    if (has_skipped_checkpoint_) return;
    ShardReplay& shard = shards_[start.shard];
    discard_replica(shard.partial);
    shard.partial = std::make_unique<ReplayedReplica>(ReplayedReplica{
        {start.shard, name.id, segment_, segment_, start.reset_epoch, start.commit_index, start.stream_id},
        start.commit_version,
        start.stream_id,
        clock_,
        clock_->get_wall_time(clamp_stored_time(start.last_write_time)),
        ++replica_count_,
        writer_,
        clock_->time});
    partial_checkpoints_[name.id] = streams_[start.stream_id] = &shard;
  }

  // Returns null unless the checkpoint is being loaded.
  ShardReplay* find_partial_checkpoint(uint64_t id) {
    const auto found = partial_checkpoints_.find(id);
    ShardReplay* shard = found != partial_checkpoints_.end() ? found->second : nullptr;
    return shard != nullptr && shard->partial && shard->partial->checkpoint.id == id ? shard : nullptr;
  }

  void apply_record(CheckpointBlob& stored, ByteSpan value) {
    ShardReplay* shard = find_partial_checkpoint(stored.checkpoint_id);
    if (shard == nullptr) return;
    ++shard->partial->record_count;
    if (add_step_) add_step_(shard->partial->make_blob_step(std::move(stored.blob), source_.copy_value(value)));
  }

  void apply_record(const CheckpointResult& stored, ByteSpan /*value*/) {
    ShardReplay* shard = find_partial_checkpoint(stored.checkpoint_id);
    if (shard == nullptr) return;
    ++shard->partial->record_count;
    shard->partial->add_result(stored.result);
  }

  void apply_record(const CheckpointEnd& end, ByteSpan /*value*/) {
    ShardReplay* shard = find_partial_checkpoint(end.checkpoint_id);
    if (shard == nullptr) return;
    std::unique_ptr<ReplayedReplica>& replica = shard->partial;
    if (replica->record_count == end.record_count && replica->checkpoint.commit_index == end.commit_index) {
      replica->checkpoint.last_segment = segment_;
      std::swap(shard->complete, replica);
    } else {
      warnings_.push_back(absl::StrCat("a checkpoint of shard ", replica->checkpoint.shard, " is damaged"));
    }
    discard_replica(replica);
  }

  void apply_record(const StreamEntry& entry, ByteSpan value) {
    const Duration time = clamp_stored_time(entry.time);
    *clock_ = {time, std::clamp(clock_->get_wall_time(time), Duration::zero(), Duration::max() / 4)};
    const auto found = streams_.find(entry.stream_id);
    if (found == streams_.end()) return;
    ShardReplay& shard = *found->second;
    Value copy;
    for (ReplayedReplica* replica : {shard.complete.get(), shard.partial.get()}) {
      if (replica == nullptr || replica->stream_id != entry.stream_id || replica->clock != clock_) continue;
      if (entry.index != replica->checkpoint.commit_index + 1) {
        warnings_.push_back(absl::StrCat("shard ", replica->checkpoint.shard, " lacks the entries after index ",
                                         replica->checkpoint.commit_index));
        replica->stream_id = 0;
        continue;
      }
      replica->checkpoint.commit_index = entry.index;
      replica->checkpoint.last_segment = segment_;
      replica->commit_version = entry.blob.version;
      replica->last_write_time = clock_->wall_time;
      replica->add_result(entry.result);
      if (!add_step_ || find_coded_status(entry.result.status_code) != Status::kOk) continue;
      if (entry.has_value && !entry.keeps_value && !copy) copy = source_.copy_value(value);
      add_step_(replica->make_blob_step(entry.blob, copy, entry.keeps_value));
    }
  }

  SegmentSource& source_;
  const NodeId file_writer_;  // Of the saved file, or kNoNode.
  const uint64_t newest_segment_;
  const SegmentHeader& manifest_;
  const LoadScope scope_;
  const LoadStepSink add_step_;
  bool has_skipped_checkpoint_ = false;
  uint64_t replica_count_ = 0;
  uint64_t segment_ = 0;
  std::map<ShardId, ShardReplay> shards_;
  RecordLog record_log_;
  std::vector<std::string> warnings_;
  // These belong to one incarnation, whose IDs a later one repeats.
  NodeId writer_ = kNoNode;
  std::shared_ptr<ClockReading> clock_ = std::make_shared<ClockReading>();
  absl::flat_hash_map<uint64_t, ShardReplay*> streams_;
  absl::flat_hash_map<uint64_t, ShardReplay*> partial_checkpoints_;
};

// Raises the cluster version of state to that of a valid header.
std::optional<SegmentHeader> read_header(SegmentSource& source, uint64_t segment, ClusterVersion max_version,
                                         SavedState& state) {
  std::optional<SegmentHeader> header;
  source.visit_header(segment, [&](uint64_t number, ByteSpan bytes) {
    const uint32_t version = read_segment_version(bytes).value_or(0);
    if (version > max_version) {
      if (has_damaged_version(number, bytes, max_version)) return;
      throw std::runtime_error(absl::StrCat("segment ", number, " has format version ", version,
                                            ", but this coblobd reads versions up to ", max_version,
                                            "; install the later release that wrote it"));
    }
    std::optional<DiskRecord> record = SegmentDecoder(verify_segment(number, bytes, 1)).decode_record();
    if (!record || !std::holds_alternative<SegmentHeader>(*record)) return;
    header = std::get<SegmentHeader>(std::move(*record));
    state.cluster_version = std::max(state.cluster_version, static_cast<ClusterVersion>(version));
  });
  return header;
}

// A node changes its cluster ID only at the creation of the cluster, and in `coblob repair-etcd --new-cluster`.
void check_cluster(const SavedState& saved_file, const SegmentHeader& header) {
  // A node that has not joined knows its cluster only from the record log.
  RecordLog log;
  if (std::optional<RecordLogImage> image = decode_log_image(saved_file.record_log)) log.adopt_image(std::move(*image));
  const uint64_t cluster_id = saved_file.cluster_id != 0 ? saved_file.cluster_id : log.get_cluster_id();
  if (header.cluster_id == 0 || header.cluster_id == cluster_id || header.cluster_id == log.get_cluster_id()) return;
  const bool is_file_older = saved_file.node_id < header.node_id;
  if (cluster_id == 0 && is_file_older) return;
  std::optional<NodeRecord> earlier = decode_node_record({get_node_key(header.node_name), header.node_record});
  std::optional<NodeRecord> later = find_registration(saved_file, header.node_name);
  if (is_file_older) std::swap(earlier, later);
  if (earlier && later && earlier->token != 0 &&
      check_descent(*later, {earlier->id, earlier->token}) == Descent::kConfirmed)
    return;
  throw std::runtime_error(absl::StrCat("it belongs to cluster ", header.cluster_id, ", but the saved file to cluster ",
                                        cluster_id, "; check persistence.directory"));
}

// True if a later incarnation ran without the log, although the shard records in its saved file still need that.
bool has_missed_log(const SavedState& saved_file, const SegmentHeader& header) {
  const NodeSet missed_incarnations = NodeSet(header.incarnations) - NodeSet(saved_file.incarnations);
  if (!missed_incarnations.contains(header.node_id)) return false;
  RecordLog log;
  if (std::optional<RecordLogImage> image = decode_log_image(saved_file.record_log)) log.adopt_image(std::move(*image));
  const std::string key = get_node_key(header.node_name);
  const std::optional<NodeRecord> writer = decode_node_record({key, header.node_record});
  const std::optional<NodeRecord> successor = decode_node_record({key, log.get_newest_value(key)});
  if (log.get_cluster_id() != header.cluster_id || !writer || !successor ||
      check_descent(*successor, {writer->id, writer->token}) == Descent::kRefuted)
    return false;
  return !(get_shard_nodes(build_newest_map(log)) & missed_incarnations).empty();
}

void add_identity(const SegmentHeader& header, SavedState& state) {
  const NodeSet saved_incarnations(state.incarnations);
  const NodeSet incarnations(header.incarnations);
  state.rolled_back_incarnations =
      (NodeSet(state.rolled_back_incarnations) | (incarnations - saved_incarnations)).to_vector();
  state.incarnations = (saved_incarnations | incarnations).to_vector();
  state.cluster_id = header.cluster_id;
  // The later incarnation stays the node's identity, so its record comes last.
  if (saved_incarnations.empty() || state.node_id < header.node_id) {
    state.node_id = header.node_id;
    state.records.clear();
  }
  state.records.insert(state.records.begin(), {get_node_key(header.node_name), header.node_record});
}

}  // namespace

std::vector<std::string> load_disk_log(SegmentSource& source, const std::string& node_name, SavedState& state,
                                       ClusterVersion max_version, LoadScope scope, const LoadStepSink& add_step) {
  const std::map<uint64_t, uint64_t> sizes = source.list_segments();
  for (const auto& [segment, size] : sizes) state.disk_log.segments.push_back({segment, size});
  // Nothing is deleted before the header that permits it is synced, so a torn one leaves its predecessor intact.
  std::optional<SegmentHeader> manifest;
  uint64_t newest_segment = 0;
  for (auto segment = sizes.rbegin(); segment != sizes.rend() && !manifest; ++segment) {
    manifest = read_header(source, newest_segment = segment->first, max_version, state);
    // The source reports the damage.
    if (!manifest) source.visit_segments({newest_segment}, [](uint64_t /*segment*/, ByteSpan /*bytes*/) {});
  }
  if (!manifest) return {};
  if (manifest->node_name != node_name)
    throw std::runtime_error(absl::StrCat("it belongs to node '", manifest->node_name, "', not to '", node_name, "'"));
  const bool has_saved_file = !state.incarnations.empty();
  if (has_saved_file) check_cluster(state, *manifest);
  const bool is_superseded = has_saved_file && state.node_id >= manifest->node_id && !has_missed_log(state, *manifest);
  // A shard gets no new checkpoint until its loss is accepted, and the file may be on a less durable volume.
  const bool has_unsalvaged_checkpoints =
      !(NodeSet(state.rolled_back_incarnations) & NodeSet(manifest->incarnations)).empty();
  if (is_superseded && (scope == LoadScope::kIdentity || !has_unsalvaged_checkpoints)) return {};

  uint64_t first_segment = std::min(newest_segment, manifest->record_log_segment);
  for (const CheckpointName& name : manifest->checkpoints) {
    if (scope == LoadScope::kAll) first_segment = std::min(first_segment, name.first_segment);
  }
  std::vector<uint64_t> segments;
  for (const auto& [segment, size] : sizes) {
    if (segment >= first_segment && segment <= newest_segment) segments.push_back(segment);
  }
  ReplicaCollector collector(state.replicas);
  LoadStepSink sink;
  if (!is_superseded) sink = add_step ? add_step : std::bind_front(&ReplicaCollector::add_step, &collector);
  LogReplay replay(source, has_saved_file ? state.node_id : kNoNode, newest_segment, *manifest, scope, std::move(sink));
  source.visit_segments(segments, std::bind_front(&LogReplay::replay_segment, &replay));
  if (!is_superseded) add_identity(*manifest, state);
  std::vector<std::string> warnings = replay.finish_replay(state);
  const auto is_missing = [&sizes](const CheckpointName& name) { return !sizes.contains(name.first_segment); };
  if (const auto count = std::ranges::count_if(manifest->checkpoints, is_missing); count > 0)
    warnings.push_back(absl::StrCat("the segments of ", count, " checkpoints are missing"));
  return warnings;
}

}  // namespace coblob::protocol
