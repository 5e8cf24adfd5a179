// CacheNode::receive_frame on a child with pending operations: malformed frames, and well-formed items with arbitrary
// fields. It looks for failed checks, crashes, hangs, memory errors and operations that do not end exactly once.
#include <map>

#include "fuzz_input.h"
#include "protocol/cache_node/cache_node.h"
#include "protocol/format/child_messages.h"

namespace coblob::fuzz {
namespace {

using namespace protocol;

constexpr uint32_t kShardCount = 4;

struct Delivery {
  uint8_t next_event = 0;
  uint8_t stream_age = 0;  // 0 selects the newest stream.
  ParentItem item;
};

class Child final : CacheEnvironment, CacheStore {
 public:
  Child() {
    node_.advance(now_);
    deliver_item(0, AdmissionReply{.parent = NodeId{1}, .cluster_id = 1, .shard_count = kShardCount});
    deliver_item(0, ServiceStart());
    deliver_item(0, LeaseDelegation{now_.time_since_epoch() + 300ms});
    deliver_item(0, CopyUpdate{.key = "a", .version = 1, .is_push = true});
    require(entries_.contains("a"), "the child serves before the input arrives");
    start_operations();
  }

  void deliver_item(uint8_t stream_age, const ParentItem& item) {
    deliver_frame(stream_age, as_byte_span(encode_all_fields(ParentFrame{1, UINT64_MAX, {item}})));
  }

  void deliver_frame(uint8_t stream_age, ByteSpan frame) {
    if (streams_.empty()) return;
    const StreamId stream = streams_.rbegin()[static_cast<ptrdiff_t>(stream_age % streams_.size())];
    if (!node_.receive_frame(stream, frame, now_)) report_closed_stream(stream);
    node_.advance(now_);
  }

  void run_event(uint8_t event) {
    if (event == 1) now_ += 40ms;
    if (event == 2) now_ += 1s;
    if (event == 3) start_operations();
    if (event == 4 && !streams_.empty()) report_closed_stream(streams_.front());
    if (event == 5) node_.report_clock_disruption(now_);
    if ((event == 6 || event == 7) && !pulls_.empty()) {
      const auto [size, callback] = pulls_.extract(pulls_.begin()).mapped();
      callback(event == 6 && size <= 1 << 20 ? std::make_shared<HeapBuffer>(size) : nullptr, now_);
    }
    node_.advance(now_);
  }

  void stop_node() {
    node_.get_status(now_);
    node_.stop(now_);
    require(pending_count_ == 0, "each operation ends exactly once");
    node_.advance(now_ += 10s);
  }

 private:
  void start_operations() {
    const auto make_callback = [this] {
      ++pending_count_;
      return [this](const auto&) { --pending_count_; };
    };
    for (const char* key : {"a", "b"})
      node_.start_read({.key = key, .is_linearizable = true, .timeout = 2s}, now_, make_callback(), {});
    for (const size_t size : {0, 100})
      node_.start_write({.key = "a", .value = std::make_shared<HeapBuffer>(size), .timeout = 2s}, now_,
                        make_callback());
    node_.start_list({.limit = 2, .timeout = 2s}, now_, make_callback(), {});
    node_.start_subscription({"a", 2s}, now_, make_callback(), [](const auto&) {});
    node_.advance(now_);
  }

  void report_closed_stream(StreamId stream) {
    close_stream(stream);
    node_.report_stream_closed(stream, "closed", /*is_rejection=*/false, now_);
  }

  void open_stream(StreamId stream, const std::string&) override { streams_.push_back(stream); }
  void send_frame(StreamId, ByteSpan frame) override {
    require(decode_object<ChildFrame>(frame, allocator_).has_value(), "the child sends well-formed frames");
  }
  void close_stream(StreamId stream) override { std::erase(streams_, stream); }
  void set_parent(NodeId, const std::string&) override {}
  void pull_value(ValueId id, size_t size, std::function<void(Value, Time)> callback) override {
    pulls_[id] = {size, std::move(callback)};
  }
  void cancel_pull(ValueId id) override { pulls_.erase(id); }
  Status make_room(size_t size) override { return size < 1 << 30 ? Status::kOk : Status::kOutOfMemory; }
  void write_log(LogLevel, std::string_view) override {}

  std::optional<CacheEntry> find_entry(std::string_view key) override {
    const auto found = entries_.find(std::string(key));
    return found != entries_.end() ? std::optional(found->second) : std::nullopt;
  }
  bool store_entry(std::string_view key, const CacheEntry& entry) override {
    entries_[std::string(key)] = entry;
    return true;
  }
  void erase_entry(std::string_view key) override { entries_.erase(std::string(key)); }
  Time get_earliest_expiry() const override { return kDistantFuture; }
  void erase_earliest_entry() override {}
  void mark_shard_entries(ShardId) override {}
  std::vector<KeyedEntry> take_marked_entries(ShardId, size_t) override {
    std::vector<KeyedEntry> entries;
    for (const auto& [key, entry] : entries_) entries.push_back({key, entry});
    return entries;
  }
  bool should_refill(std::string_view) override { return true; }
  void extend_all_leases(Time) override {}
  void shorten_leases(Time /*max_deadline*/) override {}
  void cancel_leases() override {}
  void extend_shard_lease(ShardId shard, Time) override { require(shard < kShardCount, "a leased shard exists"); }

  static NodeConfig make_config() {
    NodeConfig config{.name = "child", .cluster = {.shard_count = kShardCount}};
    config.seed_addresses = {"seed"};
    config.max_inline_value_size = 64;
    return config;
  }

  Time now_{std::chrono::hours(1)};
  int pending_count_ = 0;
  std::vector<StreamId> streams_;
  std::map<ValueId, std::pair<size_t, std::function<void(Value, Time)>>> pulls_;
  std::map<std::string, CacheEntry> entries_;
  HeapAllocator allocator_;
  CacheNode node_{make_config(), *this, *this, allocator_, now_};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, size_t size) {
  constexpr size_t kMaxDeliveryCount = 16;
  Child child;
  for (const Delivery& delivery : decode_padded_objects<Delivery>({data, size}, kMaxDeliveryCount)) {
    child.deliver_item(delivery.stream_age, delivery.item);
    child.run_event(delivery.next_event % 8);
  }
  child.deliver_frame(0, {data, size});
  child.stop_node();
  return 0;
}

}  // namespace coblob::fuzz
