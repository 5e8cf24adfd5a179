#include "protocol/persistence/disk_log.h"

#include "protocol/format/record_format.h"
#include "protocol/format/replica_format.h"

namespace coblob::protocol {
namespace {

// One step of a scan delays the control thread about as much as a write does. Large values are not copied.
constexpr uint32_t kScanPageBytes = 32 << 10;
constexpr uint64_t kScanStepRecordCount = 64;
constexpr uint64_t kMaxScanStepCount = 16;  // In one event, while the checkpoints are behind the commits.
// A checkpoint adds about an eighth of a segment to a batch, and far less while operations wait for the disk.
constexpr uint64_t kScanBatchesPerSegment = 8;
constexpr uint64_t kAwaitedScanBatchesPerSegment = 256;
// A starting daemon reads at most this many segments before it serves its workers.
constexpr uint64_t kSegmentsPerRecordLog = 4;
constexpr Duration kAwaitedPeriod = 50ms;
constexpr Duration kIdleCheckInterval = 1s;
constexpr Duration kFirstDiskRetryDelay = 500ms;
constexpr uint32_t kMaxDiskRetryDoublings = 4;
constexpr char kNoSpaceForCommits[] = "No space left on device, or in three times memory.replicas, for further commits";

int64_t to_stored_time(Time time) { return time.time_since_epoch().count(); }

StoredBlob to_stored_blob(std::string key, Version version, const Payload& payload, Time expiry) {
  return {std::move(key),
          version,
          payload.id.origin,
          payload.id.sequence,
          expiry == kDistantFuture ? std::nullopt : std::optional(to_stored_time(expiry)),
          payload.is_evictable};
}

StoredWriteResult to_stored_result(const RequestId& request, const WriteOutcome& outcome) {
  return {request.origin, request.oldest_pending_sequence, request.sequence, get_status_code(outcome.status),
          outcome.version};
}

}  // namespace

DiskLog::Stream::Stream(DiskLog& log, ShardId shard, Replica& replica, Epoch reset_epoch)
    : id(log.context_.allocate_id()),
      shard(shard),
      reset_epoch(reset_epoch),
      replica(replica),
      last_write_time(log.context_.now),
      log_(log) {
  replica.set_observer(this);
}

void DiskLog::Stream::record_commit(const LogEntry& entry, Time expiry) {
  last_write_time = log_.context_.now;
  log_.append_entry(*this,
                    StreamEntry{id, replica.get_commit().index, to_stored_time(last_write_time),
                                to_stored_result(entry.request, entry.outcome),
                                to_stored_blob(entry.key, entry.version, entry.payload, expiry),
                                entry.payload.is_present(), entry.value_version.has_value()},
                    entry.value_version ? nullptr : entry.payload.value);
}

DiskLog::DiskLog(Context& context, ShardTable& table, const DiskLogContents& contents)
    : context_(context),
      table_(table),
      queue_(context, contents.segments,
             {std::bind_front(&DiskLog::start_segment, this), std::bind_front(&DiskLog::close_batch, this),
              std::bind_front(&DiskLog::handle_failure, this)}) {
  adopt_checkpoints(contents.checkpoints);
}

void DiskLog::adopt_checkpoints(const std::vector<LoadedCheckpoint>& checkpoints) {
  for (const LoadedCheckpoint& loaded : checkpoints) {
    shards_[loaded.shard].stored = {.name = {loaded.first_segment, loaded.id},
                                    .stream_id = loaded.stream_id,
                                    .last_segment = loaded.last_segment,
                                    .reset_epoch = loaded.reset_epoch,
                                    .commit_index = loaded.commit_index,
                                    .scan_bytes = queue_.get_log_bytes() / checkpoints.size()};
  }
}

void DiskLog::mark_changed(Stream& stream) {
  if (!std::exchange(stream.is_changed, true)) changed_shards_.push_back(stream.shard);
}

// An entry before the first checkpoint of its stream needs no reserve, because it is garbage if that fails.
void DiskLog::append_entry(Stream& stream, const StreamEntry& entry, const Value& value) {
  const uint64_t limit_bytes = queue_.get_limits().hard_bytes;
  const uint64_t free_bytes = limit_bytes - std::min(limit_bytes, value ? value->size() : uint64_t{0});
  const bool is_full = queue_.get_log_bytes() > free_bytes;
  if (stream.has_checkpoint ? is_full || lacks_reserve(free_bytes) : is_full && !scan_->is_oversized) {
    return interrupt_stream(stream);
  }
  mark_changed(stream);
  const uint64_t size = queue_.add_record(entry, value);
  auto& [unused_stream, stored, next] = shards_.at(stream.shard);
  if (next) next->entry_bytes += size;
  if (stored && stored->is_open()) {
    stored->entry_bytes += size;
    space_.needed_bytes += size;
  }
  scan_debt_bytes_ += static_cast<uint64_t>(static_cast<double>(size) * space_.scan_ratio);
}

// A failure would exempt the member from durable writes, which are what gives its checkpoints the time to catch up.
void DiskLog::interrupt_stream(const Stream& stream) {
  const ShardId id = stream.shard;
  if (is_limited_by_disk() || !failure_.empty()) {
    record_failure(kNoSpaceForCommits);
  } else if (find_interruption(id) == nullptr) {
    interruptions_[id] = {context_.now, context_.map.get_record(id).epoch, stream.flushed_index};
  }
  end_stream(id);
}

const DiskLog::Interruption* DiskLog::find_interruption(ShardId id) const {
  const auto found = interruptions_.find(id);
  const bool is_current = found != interruptions_.end() && found->second.epoch == context_.map.get_record(id).epoch;
  return is_current ? &found->second : nullptr;
}

void DiskLog::expire_interruptions() {
  std::erase_if(interruptions_, [this](const auto& entry) {
    const LocalShard* shard = table_.find_shard(entry.first);
    return shard == nullptr || shard->get_replica() == nullptr || find_interruption(entry.first) == nullptr;
  });
  const auto is_overdue = [this](const auto& entry) {
    return context_.now - entry.second.start_time > get_settings().max_lag;
  };
  if (std::ranges::any_of(interruptions_, is_overdue)) record_failure(kNoSpaceForCommits);
}

void DiskLog::record_removal() {
  has_removed_checkpoint_ = true;
  ++removal_count_;
}

void DiskLog::end_stream(ShardId id) {
  ShardState& state = shards_.at(id);
  if (is_scanned(id)) {
    scan_.reset();
    state.next.reset();
    record_removal();
  }
  for (std::optional<Checkpoint>* checkpoint : {&state.stored, &state.next}) {
    if (!*checkpoint || !(*checkpoint)->is_open()) continue;
    (*checkpoint)->last_segment = queue_.get_segment();
    (*checkpoint)->commit_index = state.stream->replica.get_commit().index;
  }
  state.stream.reset();
}

FlushReport DiskLog::make_report(ShardId id) const {
  const Replica& replica = *table_.find_shard(id)->get_replica();
  FlushReport report{.shard = id,
                     .commit_index = replica.get_commit().index,
                     .is_backlogged = queue_.is_backlogged() || is_short_of_space()};
  const auto found = shards_.find(id);
  const Stream* stream = found != shards_.end() ? found->second.stream.get() : nullptr;
  if (stream != nullptr && &stream->replica == &replica && stream->has_checkpoint) {
    report.state = DiskState::kCounted;
    report.flushed_index = stream->flushed_index;
  }
  if (const Interruption* interruption = find_interruption(id); interruption != nullptr && !is_failing()) {
    report.is_backlogged = true;
    report.flushed_index = interruption->flushed_index;
    if (report.flushed_index) report.state = DiskState::kCounted;
  }
  if (!get_settings().is_enabled || exceeds_max_lag() || (is_failing() && !report.flushed_index)) {
    report.state = DiskState::kFailed;
  }
  return report;
}

void DiskLog::request_flush(ShardId id, uint64_t index) {
  const auto found = shards_.find(id);
  const Stream* stream = found != shards_.end() ? found->second.stream.get() : nullptr;
  if (stream == nullptr || !stream->has_checkpoint || stream->closed_index >= index) return;
  last_flush_request_time_ = context_.now;
  queue_.request_flush();
}

bool DiskLog::send_batches() {
  has_stalled_ = has_stalled_ || exceeds_max_lag();
  if (!get_settings().is_enabled || !can_write()) return false;
  if (!is_short_of_space()) last_space_progress_time_ = context_.now;
  is_scan_paused_ = exceeds_soft_limit(0) && reclaim_space();
  for (uint64_t step = 0; step < (scan_debt_bytes_ > 0 ? kMaxScanStepCount : 1); ++step) {
    if (!scan_ && std::exchange(needs_planning_, false)) start_next_checkpoint();
    const uint64_t end_count = scan_ ? scan_->record_count + kScanStepRecordCount : 0;
    while (scan_ && scan_->record_count < end_count && has_room_for_scan()) continue_scan();
  }
  queue_.submit_due_batch();
  return scan_ ? has_room_for_scan() : needs_planning_;
}

void DiskLog::run_timers() {
  if (!get_settings().is_enabled || is_loading()) return;
  queue_.check_memory();
  expire_interruptions();
  // The record keeps the replicas of a former member until the disks of the members have all that its disk has.
  const auto is_unneeded = [this](const auto& entry) {
    const LocalShard* shard = table_.find_shard(entry.first);
    return !entry.second.stream &&
           (shard == nullptr || (shard->get_replica() == nullptr && shard->get_retired_replicas().empty()));
  };
  if (std::erase_if(shards_, is_unneeded) != 0) record_removal();
  if (!can_write()) return;
  find_unlogged_shards();
  measure_space();
  needs_planning_ = true;
  append_record_entries();
  check_idle_disk();
  if (!std::exchange(has_removed_checkpoint_, false)) return;
  uint64_t obsolete_bytes = 0;
  for (const uint64_t segment : find_obsolete_segments()) obsolete_bytes += queue_.get_segment_sizes().at(segment);
  if (obsolete_bytes >= queue_.get_limits().segment_bytes) queue_.request_segment();
}

// Another volume may have been mounted over the log, or the free space may have changed.
void DiskLog::check_idle_disk() {
  if (queue_.is_empty() && context_.now >= queue_.get_last_write_time() + kIdleCheckInterval)
    queue_.submit_empty_batch(std::make_shared<DiskBatch>(), std::bind_front(&DiskLog::finish_empty_batch, this));
}

// A forced repair of etcd finds the checkpoints only if its records name their nodes.
void DiskLog::append_record_entries() {
  if (!record_log_segment_) return queue_.request_segment();
  while (logged_record_index_ < context_.log.get_effective_position().index) {
    queue_.prepare_record();
    if (logged_record_index_ >= context_.log.get_effective_position().index) return;
    const RecordEntry* entry = context_.log.find_entry(logged_record_index_ + 1);
    if (entry == nullptr) {
      record_log_segment_.reset();
      return queue_.request_segment();
    }
    ++logged_record_index_;
    queue_.add_record(StoredRecordEntry{encode_entry(*entry)});
  }
}

bool DiskLog::can_start_stream(ShardId id, const LocalShard& shard) const {
  const Replica* replica = shard.get_replica();
  const ShardRecord& record = context_.map.get_record(id);
  // The reset of a salvage will change all versions.
  if (replica == nullptr || !replica->is_exact() || (record.is_loss_accepted && record.reset_epoch != record.term))
    return false;
  const auto found = shards_.find(id);
  if (found == shards_.end()) return true;
  const auto& [stream, stored, next] = found->second;
  if (next || (stream && &stream->replica == replica)) return false;
  // A former owner can know of commits that the new one has yet to repeat.
  const uint64_t stored_index = stream ? stream->replica.get_commit().index : stored ? stored->commit_index : 0;
  return !stored || stored->reset_epoch != record.reset_epoch || replica->get_commit().index >= stored_index;
}

// Writes wait for the first checkpoint of their shard, so the owned shards go first. In a log that may be full, those
// that free the oldest segments do.
void DiskLog::find_unlogged_shards() {
  unlogged_shards_.clear();
  for (const auto& [id, shard] : table_.get_shards()) {
    if (!can_start_stream(id, shard)) continue;
    uint64_t rank = table_.is_owner(id) ? 0 : 1;
    if (const auto found = shards_.find(id); !failure_.empty() || !interruptions_.empty())
      rank = found != shards_.end() && found->second.stored ? found->second.stored->name.first_segment : UINT64_MAX;
    unlogged_shards_.emplace_back(rank, id);
  }
  std::ranges::sort(unlogged_shards_, std::greater());
}

void DiskLog::measure_space() {
  space_ = {};
  for (const auto& [id, shard] : table_.get_shards()) {
    const uint64_t byte_count = shard.get_replica() != nullptr ? shard.get_replica()->get_blob_bytes() : 0;
    space_.live_bytes += byte_count;
    space_.max_checkpoint_bytes = std::max(space_.max_checkpoint_bytes, byte_count);
  }
  std::optional<std::pair<uint64_t, ShardId>> oldest;
  uint64_t first_segment = queue_.get_segment();
  uint64_t logged_bytes = 0;
  for (const auto& [id, state] : shards_) {
    const auto& [stream, stored, next] = state;
    if (stored) space_.needed_bytes += stored->scan_bytes + stored->entry_bytes;
    if (!stream) continue;
    const Checkpoint& checkpoint = stored && stored->is_open() && (!next || is_scanned(id)) ? *stored : *next;
    logged_bytes += stream->replica.get_blob_bytes() + checkpoint.overhead_bytes;
    first_segment = std::min(first_segment, checkpoint.name.first_segment);
    if (!next && (!oldest || stored->name.first_segment < oldest->first)) oldest = {stored->name.first_segment, id};
  }
  const auto& sizes = queue_.get_segment_sizes();
  uint64_t log_bytes = 0;
  for (auto segment = sizes.lower_bound(first_segment); segment != sizes.end(); ++segment) log_bytes += segment->second;
  // The segments that only await their deletion are not pinned.
  uint64_t pinned_end = 0;
  for (const auto& [id, state] : shards_) {
    if (state.stored && !state.stored->is_open()) pinned_end = std::max(pinned_end, state.stored->last_segment + 1);
  }
  uint64_t pinned_bytes = 0;
  for (const auto& [segment, size] : sizes) pinned_bytes += segment < std::min(pinned_end, first_segment) ? size : 0;
  const uint64_t live_bytes = std::max(space_.live_bytes, logged_bytes);
  const uint64_t allowance = queue_.get_limits().compute_garbage_allowance(live_bytes, pinned_bytes);
  if (log_bytes <= logged_bytes + allowance) {
    scan_debt_bytes_ = 0;
    return;
  }
  space_.scan_ratio = static_cast<double>(live_bytes) / static_cast<double>(allowance);
  scan_debt_bytes_ = std::min(scan_debt_bytes_, live_bytes);
  if (oldest && oldest->first == first_segment && first_segment < queue_.get_segment())
    space_.outdated_shard = oldest->second;
}

bool DiskLog::exceeds_soft_limit(uint64_t byte_count) const {
  return queue_.get_log_bytes() + byte_count > queue_.get_limits().soft_bytes;
}

bool DiskLog::is_limited_by_disk() const {
  return queue_.get_limits().hard_bytes < SpaceLimits(context_.config, UINT64_MAX).hard_bytes;
}

// A replaced checkpoint shares its segments with others, so only their compaction may free its space.
bool DiskLog::reclaim_space() {
  if (queued_removal_count_ != removal_count_) queue_.request_segment();
  if (synced_removal_count_ != removal_count_) {
    queue_.request_flush();
    return true;
  }
  const auto& compaction = compaction_planner_.find_compaction(queue_.get_segment_sizes());
  if (!compaction) {
    return std::ranges::any_of(shards_,
                               [this](const auto& entry) { return entry.second.next && !is_scanned(entry.first); });
  }
  if (!queue_.can_submit_empty_batch()) return true;
  const auto batch = std::make_shared<DiskBatch>();
  batch->compaction = compaction;
  queue_.submit_empty_batch(batch, [this, batch] {
    compaction_planner_.record_compaction(*batch->compaction, batch->compacted_bytes.has_value());
    needs_planning_ = true;
    finish_empty_batch();
  });
  return true;
}

// Without room, the entries of any shard may be what fills the disk.
std::optional<ShardId> DiskLog::find_shard_to_rewrite() const {
  if (space_.outdated_shard || !is_short_of_space()) return space_.outdated_shard;
  std::optional<ShardId> shard;
  uint64_t max_entry_bytes = 0;
  for (const auto& [id, state] : shards_) {
    if (!state.stream || state.next || state.stored->entry_bytes <= max_entry_bytes) continue;
    max_entry_bytes = state.stored->entry_bytes;
    shard = id;
  }
  return shard;
}

void DiskLog::start_next_checkpoint() {
  const auto awaits_space = [this](const Replica& replica) {
    return exceeds_soft_limit(replica.get_blob_bytes()) && reclaim_space();
  };
  for (; !unlogged_shards_.empty(); unlogged_shards_.pop_back()) {
    const ShardId id = unlogged_shards_.back().second;
    const LocalShard* shard = table_.find_shard(id);
    if (shard == nullptr || !can_start_stream(id, *shard)) continue;
    if (awaits_space(*shard->get_replica())) return;
    ShardState& state = shards_[id];
    if (state.stream) end_stream(id);
    state.stream = std::make_unique<Stream>(*this, id, *shard->get_replica(), context_.map.get_record(id).reset_epoch);
    return start_checkpoint(id);
  }
  measure_space();
  const std::optional<ShardId> id = find_shard_to_rewrite();
  if (id && !awaits_space(shards_.at(*id).stream->replica)) start_checkpoint(*id);
}

void DiskLog::start_checkpoint(ShardId id) {
  const uint64_t segment = queue_.prepare_record();
  ShardState& state = shards_.at(id);
  const Stream& stream = *state.stream;
  state.next = {{segment, context_.allocate_id()}, stream.id, UINT64_MAX, stream.reset_epoch};
  scan_ = {.cursor = {.shard = id, .max_bytes = kScanPageBytes},
           .is_oversized = queue_.get_log_bytes() + stream.replica.get_blob_bytes() > queue_.get_limits().hard_bytes};
  const LogPosition commit = stream.replica.get_commit();
  queue_.add_record(CheckpointStart{state.next->name.id, stream.id, id, stream.reset_epoch, commit.index,
                                    commit.version, to_stored_time(stream.last_write_time)});
}

bool DiskLog::has_room_for_scan() const {
  if (is_scan_paused_) return false;
  if (scan_debt_bytes_ > 0 && queue_.get_copied_bytes() <= get_settings().max_queue_bytes / 4) return true;
  const bool is_awaited = context_.now < last_flush_request_time_ + kAwaitedPeriod;
  return queue_.get_waiting_bytes() <=
         get_settings().segment_bytes / (is_awaited ? kAwaitedScanBatchesPerSegment : kScanBatchesPerSegment);
}

void DiskLog::continue_scan() {
  BackfillRequest& cursor = scan_->cursor;
  const ShardId id = cursor.shard;
  ShardState& state = shards_.at(id);
  const uint64_t checkpoint_id = state.next->name.id;
  const uint64_t previous_log_bytes = queue_.get_log_bytes();
  BackfillPage page = state.stream->replica.read_page(cursor);
  if (!page.blobs.empty()) cursor.start_after = page.blobs.back().key;
  if (page.next_result) cursor.first_result = *page.next_result;
  scan_->record_count += page.blobs.size();
  for (BlobState& blob : page.blobs) {
    const Time expiry = context_.get_expiry(blob.time_to_live);
    queue_.add_record(
        CheckpointBlob{checkpoint_id, to_stored_blob(std::move(blob.key), blob.version, blob.payload, expiry)},
        blob.payload.value);
  }
  for (const auto& [origin, oldest_pending_sequence, results] : page.results) {
    queue_.add_record(CheckpointResult{checkpoint_id, {origin, oldest_pending_sequence}});
    for (const auto& [sequence, outcome] : results)
      queue_.add_record(
          CheckpointResult{checkpoint_id, to_stored_result({origin, sequence, oldest_pending_sequence}, outcome)});
    scan_->record_count += 1 + results.size();
    state.next->overhead_bytes += (1 + results.size()) * 2 * sizeof(CheckpointResult);
  }
  const uint64_t page_bytes = queue_.get_log_bytes() - previous_log_bytes;
  state.next->scan_bytes += page_bytes;
  scan_debt_bytes_ -= std::min(scan_debt_bytes_, page_bytes);
  if (page.is_last) {
    state.stream->has_checkpoint = true;
    mark_changed(*state.stream);
    ended_checkpoints_.emplace_back(id, checkpoint_id);
    queue_.add_record(CheckpointEnd{checkpoint_id, state.stream->replica.get_commit().index, scan_->record_count});
    scan_.reset();
    needs_planning_ = true;
  }
  if (page.is_last || !has_room_for_scan()) queue_.request_flush();
}

std::vector<const DiskLog::Checkpoint*> DiskLog::get_checkpoints() const {
  std::vector<const Checkpoint*> checkpoints;
  for (const auto& [id, state] : shards_) {
    if (state.stored) checkpoints.push_back(&*state.stored);
    if (state.next) checkpoints.push_back(&*state.next);
  }
  return checkpoints;
}

std::vector<uint64_t> DiskLog::find_obsolete_segments() const {
  std::vector<std::pair<uint64_t, uint64_t>> ranges{{queue_.get_segment(), UINT64_MAX}};
  for (const Checkpoint* checkpoint : get_checkpoints())
    ranges.emplace_back(checkpoint->name.first_segment, checkpoint->last_segment);
  std::ranges::sort(ranges);
  std::vector<uint64_t> segments;
  auto range = ranges.begin();
  for (const auto& [segment, size] : queue_.get_segment_sizes()) {
    while (range->second < segment) ++range;
    if (segment < range->first) segments.push_back(segment);
  }
  return segments;
}

void DiskLog::start_segment(DiskBatch& batch) {
  const NodeConfig& config = context_.config;
  if (const NodeRecord* record = context_.map.find_node(config.id)) node_record_ = encode_record(*record).value;
  NodeSet incarnations = table_.get_needed_incarnations();
  incarnations.insert(config.id);
  SegmentHeader header{config.name, context_.map.get_cluster_id(), config.id, node_record_, incarnations.to_vector()};
  open_header_ = {batch.get_segment(), queued_removal_count_ = removal_count_};
  for (const Checkpoint* checkpoint : get_checkpoints()) {
    header.checkpoints.push_back(checkpoint->name);
    open_header_->checkpoints.push_back({checkpoint->name, checkpoint->last_segment, checkpoint->stream_id});
  }
  needs_planning_ = true;
  batch.obsolete_segments = find_obsolete_segments();
  if (!record_log_segment_ || batch.get_segment() >= *record_log_segment_ + kSegmentsPerRecordLog ||
      (!batch.obsolete_segments.empty() && batch.obsolete_segments.back() >= *record_log_segment_)) {
    logged_record_index_ = context_.log.get_effective_position().index;
    RecordLogImage image = context_.log.make_image(logged_record_index_);
    std::erase_if(image.entries,
                  [this](const RecordEntry& entry) { return entry.position.index > logged_record_index_; });
    header.record_log = encode_log_image(image);
    record_log_segment_ = batch.get_segment();
  }
  header.record_log_segment = *record_log_segment_;
  batch.add_record(std::move(header));
}

std::function<void()> DiskLog::close_batch() {
  std::vector<Progress> progress;
  for (const ShardId id : std::exchange(changed_shards_, {})) {
    const auto found = shards_.find(id);
    Stream* stream = found != shards_.end() ? found->second.stream.get() : nullptr;
    if (stream == nullptr) continue;
    stream->is_changed = false;
    if (!stream->has_checkpoint) continue;
    stream->closed_index = stream->replica.get_commit().index;
    progress.push_back({id, stream->id, *stream->closed_index});
  }
  return std::bind_front(&DiskLog::finish_batch, this, std::move(progress), std::exchange(ended_checkpoints_, {}),
                         std::exchange(open_header_, std::nullopt));
}

void DiskLog::finish_batch(const std::vector<Progress>& progress, const std::vector<std::pair<ShardId, uint64_t>>& ends,
                           const std::optional<Header>& header) {
  if (header) {
    synced_removal_count_ = header->removal_count;
    compaction_planner_.record_header(header->segment, header->checkpoints);
  }
  for (const auto& [id, checkpoint_id] : ends) {
    const auto found = shards_.find(id);
    if (found == shards_.end() || !found->second.next || found->second.next->name.id != checkpoint_id) continue;
    if (found->second.stored) record_removal();
    found->second.stored = std::exchange(found->second.next, std::nullopt);
    last_space_progress_time_ = context_.now;
  }
  if (header || !ends.empty()) {
    measure_space();
    needs_planning_ = true;
  }
  for (const auto& [id, stream_id, index] : progress) {
    const auto found = shards_.find(id);
    if (found == shards_.end() || !found->second.stream || found->second.stream->id != stream_id) continue;
    found->second.stream->flushed_index = index;
    interruptions_.erase(id);
  }
  clear_stall_if_recovered();
  if (!failure_.empty() && get_status().unlogged_replica_count == 0) {
    context_.write_log(LogLevel::kInfo, "the disk log has all replicas again");
    failure_.clear();
    failure_count_ = 0;
    // Its header makes the earlier segments obsolete, which a mount may have hidden.
    queue_.request_segment();
  }
  listener_();
}

void DiskLog::finish_empty_batch() {
  clear_stall_if_recovered();
  listener_();
}

void DiskLog::clear_stall_if_recovered() {
  if (has_stalled_ && get_status().unlogged_replica_count == 0) has_stalled_ = false;
}

void DiskLog::record_failure(const std::string& cause) {
  interruptions_.clear();
  if (std::exchange(failure_, cause) != cause) {
    context_.write_log(LogLevel::kWarning, "cannot write the disk log: ", cause,
                       "; the replicas stay in memory, and their checkpoints are repeated until they succeed");
  }
  ++total_failure_count_;
}

// The streams now have a gap, so each replica needs a new checkpoint. The stored ones stay until then.
void DiskLog::handle_failure(const std::string& cause) {
  record_failure(cause);
  retry_time_ = context_.now + kFirstDiskRetryDelay * (1 << std::min(failure_count_++, kMaxDiskRetryDoublings));
  for (auto& [id, state] : shards_) {
    if (state.stream) end_stream(id);
    state.next.reset();
  }
  changed_shards_.clear();
  ended_checkpoints_.clear();
  open_header_.reset();
  record_removal();
  compaction_planner_.retry_failed_compactions();
  record_log_segment_.reset();
  listener_();
}

PersistenceStatus DiskLog::get_status() const {
  if (!get_settings().is_enabled) return {};
  PersistenceStatus status{.is_enabled = true,
                           .failure = failure_,
                           .lag = queue_.get_lag(),
                           .written_bytes = queue_.get_written_bytes(),
                           .failure_count = total_failure_count_};
  status.disk_bytes = queue_.get_log_bytes();
  for (const auto& [id, shard] : table_.get_shards())
    status.unlogged_replica_count += shard.is_complete() && !make_report(id).flushed_index ? 1 : 0;
  if (status.failure.empty() && status.lag > get_settings().max_lag)
    status.failure = absl::StrCat("the disk has not finished a write for ", status.lag / 1s, " s");
  if (status.failure.empty() && has_stalled_)
    status.failure =
        absl::StrCat("the disk has stalled, and ", status.unlogged_replica_count, " replicas have no checkpoint yet");
  const bool is_idle = !scan_ && !is_scan_paused_ && queue_.get_waiting_bytes() == 0;
  const bool has_recent_progress = context_.now <= last_space_progress_time_ + get_settings().max_lag;
  if (status.failure.empty() && is_short_of_space() && is_idle && (is_limited_by_disk() || !has_recent_progress)) {
    status.failure =
        absl::StrCat("No space left on device for a checkpoint of ", space_.max_checkpoint_bytes, " bytes");
  }
  return status;
}

}  // namespace coblob::protocol
