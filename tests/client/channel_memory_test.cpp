// The memory that unfinished requests and unread replies take in the daemon.
#include <gtest/gtest.h>

#include <deque>

#include "cluster/temporary_directory.h"
#include "ipc/frame_stream.h"
#include "ipc/unix_socket.h"
#include "mirror/reader.h"
#include "mirror/writer.h"
#include "platform/shared_memory.h"
#include "worker_server/worker_server.h"

namespace coblob::test {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kStagingBytes = 1 << 20;
constexpr size_t kRequestCount = 1000;
constexpr size_t kUnreservedRequestCount = 16;  // Of each channel.

// Holds all operations until the test completes them.
class HoldingService final : public OperationService {
 public:
  void start_read(ReadOperation /*operation*/, Time /*now*/, ReadCallback callback,
                  std::stop_token /*token*/) override {
    reads.push_back(std::move(callback));
  }
  void start_write(WriteOperation /*operation*/, Time /*now*/, WriteCallback callback) override {
    writes.push_back(std::move(callback));
  }
  void start_list(ListOperation operation, Time /*now*/, ListCallback callback, std::stop_token /*token*/) override {
    listed_key_count += operation.limit;
    listings.push_back(std::move(callback));
  }
  HistoryId get_history_id() const override { return 1; }
  SubscriptionId start_subscription(SubscribeOperation, Time, SubscribeCallback, EventCallback) override { return 0; }
  void end_subscription(SubscriptionId /*id*/) override {}

  std::vector<ReadCallback> reads;
  std::vector<WriteCallback> writes;
  std::vector<ListCallback> listings;
  size_t listed_key_count = 0;
};

class ChannelMemoryTest : public testing::Test {
 protected:
  struct TestWorker {
    ipc::FrameStream stream;
    uint64_t last_id = 0;
    bool is_paused = false;
    bool is_attached = false;
    std::map<Status, size_t> reply_counts;
  };

  TestWorker& attach_worker() {
    TestWorker& worker = workers_.emplace_back();
    worker.stream = ipc::FrameStream(ipc::connect_unix_socket(socket_path_), ipc::kMaxReplySize);
    worker.stream.queue_descriptor(mirror::create_worker_region());
    worker.stream.queue_descriptor(create_memory_file("staging", ipc::kStagingFileSize));
    worker.stream.queue_frame(ipc::AttachRequest{});
    run_until([&] { return worker.is_attached; });
    return worker;
  }

  static void queue_requests(TestWorker& worker, const ipc::RequestBody& body, size_t count = kRequestCount) {
    for (; count > 0; --count) worker.stream.queue_frame(ipc::Request{++worker.last_id, body});
  }

  static void receive_replies(TestWorker& worker) {
    worker.stream.receive_input();
    while (worker.stream.take_descriptor()) continue;
    while (const std::optional<ByteSpan> frame = worker.stream.take_frame()) {
      if (std::exchange(worker.is_attached, true))
        ++worker.reply_counts[decode_object<ipc::Reply>(*frame, ipc::kProtocolVersion).value().status];
    }
  }

  void run_step() {
    for (TestWorker& worker : workers_) {
      worker.stream.send_output();
      if (!worker.is_paused) receive_replies(worker);
    }
    io_context_.restart();
    io_context_.poll();
    server_.flush();
  }

  void run_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 20s;
    while (!condition() && std::chrono::steady_clock::now() < deadline) run_step();
    ASSERT_TRUE(condition());
  }

  void complete_reads(const ReadOutcome& outcome) {
    for (auto& callback : std::exchange(service_.reads, {})) callback(outcome);
  }

  // Returns their count.
  size_t complete_listings(const LocalListOutcome& outcome) {
    auto callbacks = std::exchange(service_.listings, {});
    for (auto& callback : callbacks) callback(outcome);
    return callbacks.size();
  }

  const ipc::ReadRequest long_read_{{.key = std::string(kMaxKeySize, 'k'), .timeout = 1min}};
  const ipc::ListRequest full_listing_{{.limit = kMaxListLimit, .timeout = 1min}};
  cluster::TemporaryDirectory directory_;
  const std::string socket_path_ = directory_.get_path() / "daemon.sock";
  asio::io_context io_context_{1};
  HoldingService service_;
  mirror::MirrorWriter mirror_{{.memory_bytes = 64 << 20, .cache_bytes = 8 << 20, .pin_bytes = 8 << 20}};
  worker_server::WorkerServer server_{
      io_context_, {.socket_path = socket_path_, .staging_bytes = kStagingBytes}, service_, mirror_};
  std::deque<TestWorker> workers_;
};

TEST_F(ChannelMemoryTest, StalledReadsStayWithinTheBudgetAndBlockNeitherWritesNorOtherWorkers) {
  TestWorker& worker = attach_worker();
  queue_requests(worker, long_read_);
  queue_requests(worker, ipc::WriteRequest{{.key = "key", .timeout = 1min}}, 1);
  run_until([&] { return service_.reads.size() + worker.reply_counts[Status::kTimeout] == kRequestCount; });
  run_until([&] { return service_.writes.size() == 1; });
  const size_t read_count = service_.reads.size();
  EXPECT_LE(read_count * 2 * kMaxKeySize, kStagingBytes);

  queue_requests(attach_worker(), long_read_, kUnreservedRequestCount);
  run_until([&] { return service_.reads.size() == read_count + kUnreservedRequestCount; });
}

TEST_F(ChannelMemoryTest, CancelledReadsReturnTheirMemory) {
  TestWorker& worker = attach_worker();
  queue_requests(worker, long_read_);
  run_until([&] { return service_.reads.size() + worker.reply_counts[Status::kTimeout] == kRequestCount; });
  const size_t read_count = std::exchange(service_.reads, {}).size();
  for (uint64_t id = 1; id <= read_count; ++id) queue_requests(worker, ipc::CancelRequest{id}, 1);
  run_until([&] { return worker.reply_counts[Status::kTimeout] == kRequestCount; });
  queue_requests(attach_worker(), long_read_, read_count);
  run_until([&] { return service_.reads.size() == read_count; });
}

TEST_F(ChannelMemoryTest, KeysOfStalledDeletesStayWithinTheBudget) {
  TestWorker& worker = attach_worker();
  queue_requests(worker, ipc::WriteRequest{{.key = std::string(kMaxKeySize, 'k'), .timeout = 1min}});
  run_until([&] { return service_.writes.size() + worker.reply_counts[Status::kTimeout] == kRequestCount; });
  EXPECT_LE(service_.writes.size() * 2 * kMaxKeySize, kStagingBytes);
}

TEST_F(ChannelMemoryTest, UnreadValuesStayWithinTheBudget) {
  constexpr size_t kReadCount = 500;
  TestWorker& worker = attach_worker();
  queue_requests(worker, ipc::ReadRequest{{.key = "key", .timeout = 1min}}, kReadCount);
  run_until([&] { return service_.reads.size() == kReadCount; });
  const MutableValue value = HeapAllocator().allocate_value(ipc::kMaxInlineValueSize);
  std::memset(value->data(), 1, value->size());
  complete_reads({.version = 1, .value = value});
  run_until([&] { return worker.reply_counts[Status::kOk] + worker.reply_counts[Status::kTimeout] == kReadCount; });
  EXPECT_GT(worker.reply_counts[Status::kOk], 0U);
  EXPECT_LE(worker.reply_counts[Status::kOk] * ipc::kMaxInlineValueSize, kStagingBytes);
}

TEST_F(ChannelMemoryTest, ListingsOfAPausedWorkerWaitUntilItReadsItsPages) {
  constexpr size_t kListingCount = 20;
  LocalListOutcome page;
  page.keys.resize(kMaxListLimit, {.key = std::string(100, 'k')});
  TestWorker& paused_worker = attach_worker();
  paused_worker.is_paused = true;
  queue_requests(paused_worker, full_listing_, kListingCount);
  size_t page_count = 0;
  for (int step = 0; step < 100; ++step) {
    run_step();
    page_count += complete_listings(page);
  }
  EXPECT_EQ(page_count, 1U);

  for (TestWorker* worker : {&attach_worker(), &paused_worker}) {
    if (!std::exchange(worker->is_paused, false)) queue_requests(*worker, full_listing_, kListingCount);
    run_until([&] {
      complete_listings(page);
      return worker->reply_counts[Status::kOk] == kListingCount;
    });
  }
}

TEST_F(ChannelMemoryTest, ListingsOfManyWorkersGetShorterPages) {
  constexpr size_t kWorkerCount = 40;
  constexpr size_t kBytesPerKey = 192;
  for (size_t count = 0; count < kWorkerCount; ++count) queue_requests(attach_worker(), full_listing_, 1);
  run_until([&] { return service_.listings.size() == kWorkerCount; });
  EXPECT_LE(service_.listed_key_count * kBytesPerKey, kStagingBytes + kWorkerCount * (64 << 10));
}

TEST_F(ChannelMemoryTest, PollOfAVersionReturnsNoEarlierOne) {
  TestWorker& stalled_worker = attach_worker();
  queue_requests(stalled_worker, long_read_);
  run_until([&] { return service_.reads.size() + stalled_worker.reply_counts[Status::kTimeout] == kRequestCount; });
  TestWorker& worker = attach_worker();
  service_.reads.clear();
  const ipc::ReadRequest read{{.key = "key", .min_version = 2, .timeout = 1min}, /*is_prefetch=*/true};
  queue_requests(worker, read, kUnreservedRequestCount + 2);
  run_until([&] { return service_.reads.size() == kUnreservedRequestCount + 2; });
  service_.reads.at(kUnreservedRequestCount)({.version = 1});
  run_until([&] { return worker.reply_counts[Status::kTimeout] == 1; });
  service_.reads.back()({.version = 2});
  run_until([&] { return worker.reply_counts[Status::kOk] == 1; });
}

TEST_F(ChannelMemoryTest, CancelledListingsMakeRoomForTheNextOne) {
  TestWorker& worker = attach_worker();
  queue_requests(worker, full_listing_, 3);
  queue_requests(worker, ipc::CancelRequest{2}, 1);
  queue_requests(worker, ipc::CancelRequest{1}, 1);
  run_until([&] { return worker.reply_counts[Status::kTimeout] == 2 && service_.listings.size() == 2; });
  complete_listings({});
  run_until([&] { return worker.reply_counts[Status::kOk] == 1; });
  EXPECT_TRUE(server_.is_idle());
}

}  // namespace
}  // namespace coblob::test
