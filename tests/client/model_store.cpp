#include "model_store.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>

#include "base/codec.h"
#include "dataset_format/head_update.h"
#include "dataset_format/keys.h"
#include "platform/clock.h"

namespace coblob::test {
namespace {

Value copy_to_heap(ByteSpan bytes) {
  const MutableValue copy = HeapAllocator().allocate_value(bytes.size());
  std::ranges::copy(bytes, copy->data());
  return copy;
}

}  // namespace

ModelStore::Shard ModelStore::get_shard(std::string_view key) {
  if (dataset::is_head_key(key)) return Shard::kHeads;
  return key.find("/pin/") != std::string_view::npos ? Shard::kPins : Shard::kOthers;
}

ReadOutcome ModelStore::read_blob(const std::string& key) const {
  const auto& blobs = shards_.at(static_cast<size_t>(get_shard(key))).blobs;
  const auto found = blobs.find(key);
  if (found == blobs.end()) return {Status::kNotFound, last_version_};
  return {Status::kOk, found->second.version, found->second.value};
}

WriteOutcome ModelStore::write_blob(const WriteOperation& operation) {
  const Shard shard = get_shard(operation.key);
  const WriteOutcome outcome = apply_write(operation, shards_.at(static_cast<size_t>(shard)));
  if (operation.is_durable.value) flush_shard(shard);
  return outcome;
}

WriteOutcome ModelStore::apply_write(const WriteOperation& operation, ShardState& shard) {
  const std::string& key = operation.key;
  const Blob current = shard.blobs.contains(key) ? shard.blobs.at(key) : Blob();
  const bool needs_blob =
      operation.condition == WriteCondition::kIfVersion || operation.condition == WriteCondition::kDatasetUpdate;
  if ((needs_blob && !current.value) || (operation.condition == WriteCondition::kIfAbsent && current.value) ||
      (operation.condition == WriteCondition::kIfVersion && current.version != operation.expected_version))
    return {Status::kVersionMismatch, current.version};
  const Version version = ++last_version_;
  if (operation.condition == WriteCondition::kDatasetUpdate) {
    const dataset::UpdateContext context{
        .sender_history_id = operation.expected_version,
        .history_id = get_history_id(),
        .reset_version = reset_epoch_ > 1 ? make_version(Epoch{reset_epoch_}, 0) : 0,
        .get_recreation_version = [&] { return shard.has_deletion_marker ? version : 0; },
        .allows_gaps = true};
    const dataset::UpdatedHead head =
        dataset::apply_head_update(current.value->get_bytes(), operation.value->get_bytes(), context);
    if (head.refusal != dataset::Refusal::kNone)
      return {Status::kVersionMismatch, head.refusal == dataset::Refusal::kOtherHistory ? 0 : current.version};
    shard.blobs[key] = {version, copy_to_heap(as_byte_span(head.bytes))};
    return {.version = version, .generation = head.generation};
  }
  if (operation.value) {
    shard.blobs[key] = {version, copy_to_heap(operation.value->get_bytes()), operation.time_to_live};
  } else {
    if (shard.blobs.erase(key) == 0) return {Status::kNotFound};
    shard.has_deletion_marker = true;
  }
  return {Status::kOk, version};
}

LocalListOutcome ModelStore::list_blobs(const ListOperation& operation) {
  LocalListOutcome outcome;
  if (operation.is_sync.value) {
    const HistoryId history_id = operation.history_id.value;
    if (history_id != 0 && history_id != get_history_id()) return {{Status::kDataLost}};
    if (operation.is_exact) {
      flush_shard(get_shard(operation.prefix));
    } else {
      disks_ = shards_;
    }
    return outcome;
  }
  for (const ShardState& shard : shards_) {
    for (const auto& [key, blob] : shard.blobs) {
      if (operation.is_exact ? key == operation.prefix : key.starts_with(operation.prefix))
        outcome.keys.push_back({key, blob.version, blob.value->size(), blob.time_to_live});
    }
  }
  std::ranges::sort(outcome.keys, {}, &ListedKey::key);
  return outcome;
}

void ModelStore::salvage_shards() {
  last_version_ = make_version(Epoch{++reset_epoch_}, 0);
  for (ShardState& disk : disks_) {
    for (auto& [key, blob] : disk.blobs) blob.version = last_version_;
  }
  shards_ = disks_;
}

ModelNode::ModelNode(asio::io_context& io_context, const std::string& socket_path, ModelStore& store)
    : socket_path(socket_path),
      store_(store),
      mirror_({.memory_bytes = 64 << 20, .cache_bytes = 8 << 20, .pin_bytes = 8 << 20}),
      server_(io_context, {socket_path}, *this, mirror_) {}

void ModelNode::start_read(ReadOperation operation, Time /*now*/, ReadCallback callback, std::stop_token /*token*/) {
  run_or_hold([=, this] {
    callback(stale_copies.contains(operation.key) ? stale_copies.at(operation.key) : store_.read_blob(operation.key));
  });
}

void ModelNode::start_write(WriteOperation operation, Time /*now*/, WriteCallback callback) {
  run_or_hold([=, this] {
    callback(refused_keys.contains(operation.key) ? WriteOutcome{Status::kOutOfMemory} : store_.write_blob(operation));
  });
}

void ModelNode::start_list(ListOperation operation, Time /*now*/, ListCallback callback, std::stop_token /*token*/) {
  run_or_hold([=, this] {
    stale_copies.erase(operation.prefix);
    LocalListOutcome outcome = store_.list_blobs(operation);
    std::erase_if(outcome.keys, [this](const ListedKey& listed) { return unlisted_keys.contains(listed.key); });
    callback(outcome);
  });
}

void ModelNode::allow_operations(size_t count) {
  allowed_count_ = count;
  has_held_operations = false;
  for (auto& operation : std::exchange(held_operations_, {})) run_or_hold(std::move(operation));
}

void ModelNode::send_replies() {
  mirror_.run_maintenance(read_clock());
  server_.flush();
}

void ModelNode::run_or_hold(std::function<void()> operation) {
  if (allowed_count_ == 0) {
    held_operations_.push_back(std::move(operation));
    has_held_operations = true;
    return;
  }
  --allowed_count_;
  operation();
}

ModelCluster::ModelCluster()
    : paused_node(io_context_, directory_.get_path() / "paused.sock", store),
      other_node(io_context_, directory_.get_path() / "other.sock", store),
      thread_([this] {
        while (io_context_.run_one() > 0) {
          paused_node.send_replies();
          other_node.send_replies();
        }
      }) {
  spdlog::set_level(spdlog::level::warn);
}

ModelCluster::~ModelCluster() { io_context_.stop(); }

void ModelCluster::run_change(std::function<void()> change) {
  std::packaged_task<void()> task(std::move(change));
  std::future<void> result = task.get_future();
  asio::post(io_context_, [task = std::move(task)]() mutable { task(); });
  result.get();
}

}  // namespace coblob::test
