#include <gmock/gmock.h>
#include <sys/resource.h>

#include <asio/executor_work_guard.hpp>
#include <csignal>

#include "base/codec.h"
#include "daemon/disk_log_files.h"
#include "daemon/disk_log_writer.h"
#include "directory_fixture.h"
#include "protocol/format/record_format.h"
#include "protocol/format/replica_format.h"

namespace coblob::daemon {
namespace {

using protocol::CheckpointBlob;
using protocol::CheckpointEnd;
using protocol::CheckpointName;
using protocol::CheckpointResult;
using protocol::CheckpointStart;
using protocol::decode_replica_header;
using protocol::DiskBatch;
using protocol::SegmentHeader;
using protocol::StoredClock;
using protocol::StoredRecordEntry;
using protocol::StreamEntry;

constexpr uint64_t kCheckpointId = 5;
constexpr uint64_t kStreamId = 4;
constexpr Version kBaseVersion = make_version(Epoch{2}, 0);

Value make_text_value(const std::string& text) {
  const MutableValue value = HeapAllocator().allocate_value(text.size());
  std::ranges::copy(as_byte_span(text), value->data());
  return value;
}

SegmentHeader make_header(std::vector<CheckpointName> checkpoints = {}) {
  return {"node", 77, NodeId{9}, "record", {NodeId{9}}, std::move(checkpoints), 1, ""};
}

// An empty text deletes key.
void add_entry(DiskBatch& batch, uint64_t index, const std::string& key, const std::string& text) {
  const Version version = kBaseVersion + index;
  batch.add_record(
      StreamEntry{kStreamId, index, 2000, {NodeId{3}, 1, index, 0, version}, {key, version}, !text.empty()},
      text.empty() ? nullptr : make_text_value(text));
}

std::string join_records(DiskBatch& batch) {
  std::string bytes;
  for (const ByteSpan piece : batch.seal_records())
    bytes.append(reinterpret_cast<const char*>(piece.data()), piece.size());
  return bytes;
}

// Has each type of record, and entries before and after the end of its checkpoint.
std::shared_ptr<DiskBatch> make_sample_batch(protocol::ClusterVersion version = protocol::kFirstClusterVersion) {
  auto batch = std::make_shared<DiskBatch>(1, 0, version);
  batch->add_record(make_header());
  batch->add_record(StoredClock{1000, 1'000'000});
  batch->add_record(StoredRecordEntry{"entry"});
  batch->add_record(CheckpointStart{kCheckpointId, kStreamId, ShardId{6}, kFirstEpoch, 10, kBaseVersion + 10, 900});
  batch->add_record(CheckpointBlob{kCheckpointId, {"a", kBaseVersion + 1}}, make_text_value("1"));
  add_entry(*batch, 11, "a", "2");
  batch->add_record(CheckpointBlob{kCheckpointId, {"b", kBaseVersion + 2, NodeId{3}, 8, 5000}},
                    make_text_value(std::string(1024, 'b')));
  batch->add_record(CheckpointResult{kCheckpointId, {NodeId{2}, 1, 7, 2, kBaseVersion + 1}});
  batch->add_record(CheckpointEnd{kCheckpointId, 11, 3});
  add_entry(*batch, 12, "c", "3");
  add_entry(*batch, 13, "a", "");
  return batch;
}

class DiskLogTest : public DirectoryFixture {
 protected:
  // Returns the failure.
  std::string write_batch(const std::shared_ptr<DiskBatch>& batch) {
    if (!writer_) writer_.emplace(io_context_, directory_, directory_);
    std::optional<std::string> failure;
    const auto work = asio::make_work_guard(io_context_);
    io_context_.restart();
    writer_->write_batch(batch, [&failure](std::string cause) { failure = std::move(cause); });
    while (!failure) io_context_.run_one();
    return *failure;
  }

  protocol::SavedState load_log(protocol::SavedState state = {}) {
    load_disk_log_files(directory_, "node", allocator_, state);
    return state;
  }

  // Returns the commit index, and each key with the first byte of its value.
  std::string describe_replica() {
    const protocol::SavedState state = load_log();
    if (state.replicas.empty()) return "none";
    std::string text = std::to_string(decode_replica_header(state.replicas.at(0).header)->tail.commit.index);
    for (const protocol::SavedBlob& blob : state.replicas[0].blobs)
      text += " " + blob.key + static_cast<char>(blob.value->data()[0]);
    return text;
  }

  void store_segment(uint64_t segment, const std::string& bytes) const {
    std::filesystem::remove(get_segment_path(directory_, segment));  // ext4 flushes a file that was truncated.
    std::ofstream(get_segment_path(directory_, segment), std::ios::binary) << bytes;
  }

  // Returns the contents of the damaged segments that were kept, and deletes them.
  std::vector<std::string> take_damaged_files() const {
    std::vector<std::string> contents;
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      const std::filesystem::path& path = entry.path();
      if (!path.extension().string().starts_with(".damaged-")) continue;
      contents.push_back(read_file(path));
      std::filesystem::remove(path);
    }
    return contents;
  }

  const std::string golden_bytes_ = read_file(GOLDEN_SEGMENT);

  HeapAllocator allocator_;
  asio::io_context io_context_;
  std::optional<DiskLogWriter> writer_;
};

TEST_F(DiskLogTest, WritesTheBytesOfVersion1) {
  ASSERT_EQ(write_batch(make_sample_batch()), "");
  const std::string bytes = read_file(get_segment_path(directory_, 1));
  EXPECT_EQ(bytes.substr(0, golden_bytes_.size()), golden_bytes_);
  EXPECT_EQ(bytes.find_first_not_of('\0', golden_bytes_.size()), std::string::npos);
  EXPECT_EQ(describe_replica(), "13 bb c3");
}

TEST_F(DiskLogTest, LoadsVersion1AsARolledBackIncarnation) {
  store_segment(1, golden_bytes_);
  EXPECT_EQ(describe_replica(), "13 bb c3");
  const protocol::SavedState state = load_log();
  EXPECT_EQ(state.cluster_id, 77);
  EXPECT_EQ(state.rolled_back_incarnations, std::vector{NodeId{9}});
  const protocol::SavedBlob& blob = state.replicas.at(0).blobs.at(0);
  EXPECT_EQ(blob.value->size(), 1024);
  EXPECT_EQ(blob.value_id, (ValueId{NodeId{3}, 8}));
  EXPECT_EQ(blob.time_to_live, Duration(3000));
  const protocol::ReplicaHeader header = *decode_replica_header(state.replicas[0].header);
  EXPECT_EQ(header.shard, 6);
  EXPECT_EQ(header.disk_origin->last_write_time, WallTime(1'001'000));
  EXPECT_EQ(header.results.at(0).results.at(0).outcome.status, Status::kVersionMismatch);
  EXPECT_EQ(header.results.at(1).results.size(), 3);
}

TEST_F(DiskLogTest, TruncatedOrDamagedSegmentGivesAPrefix) {
  std::vector<std::string> states;
  for (size_t size = 0; size <= golden_bytes_.size(); size += size > 400 && size < 1300 ? 100 : 1) {
    store_segment(1, golden_bytes_.substr(0, size));
    if (const std::string state = describe_replica(); states.empty() || states.back() != state) states.push_back(state);
    if (size == golden_bytes_.size()) continue;
    std::string bytes = golden_bytes_;
    bytes[size] ^= 1;
    store_segment(1, bytes);
    EXPECT_EQ(describe_replica(), states.back()) << "offset " << size;
  }
  EXPECT_EQ(states, (std::vector<std::string>{"none", "11 a2 bb", "12 a2 bb c3", "13 bb c3"}));
}

TEST_F(DiskLogTest, SegmentWithAFlippedBitIsKeptAndOneWithAnInterruptedWriteIsNot) {
  for (const protocol::ClusterVersion version : {protocol::kFirstClusterVersion, protocol::kMaxClusterVersion}) {
    const std::string first_batch = join_records(*make_sample_batch(version));
    DiskBatch second_batch(1, first_batch.size(), version);
    second_batch.add_record(StoredClock{3000, 1'002'000});
    const std::string intact_bytes = first_batch + join_records(second_batch);
    for (size_t offset = 0; offset < first_batch.size(); offset += offset < 40 ? 1 : 37) {
      for (const int mask : {1, 8, 128}) {
        std::string bytes = intact_bytes;
        bytes[offset] ^= static_cast<char>(mask);
        store_segment(1, bytes);
        load_log();
        load_log();
        EXPECT_EQ(take_damaged_files(), std::vector{bytes}) << "offset " << offset << ", mask " << mask;
      }
      store_segment(1, intact_bytes.substr(0, offset) + std::string(4096, '\0'));
      load_log();
      EXPECT_TRUE(take_damaged_files().empty()) << "offset " << offset;
    }
  }
}

TEST_F(DiskLogTest, LogOfAnotherClusterIsRefusedUnlessItsWriterSharesTheLineageOfTheSavedFile) {
  const protocol::NodeRecord writer{.id = NodeId{9}, .name = "node", .token = 90, .ancestors = {{NodeId{8}, 80}}};
  SegmentHeader header = make_header();
  header.node_record = protocol::encode_record(writer).value;
  DiskBatch batch(1, 0);
  batch.add_record(header);
  store_segment(1, join_records(batch));
  const auto load_beside_file = [this](NodeId id, uint64_t token, uint64_t ancestor_token) {
    protocol::NodeRecord record{.id = id, .name = "node", .token = token};
    if (id > NodeId{9}) record.ancestors.push_back({NodeId{9}, ancestor_token});
    load_log({.cluster_id = 78, .incarnations = {id}, .node_id = id, .records = {protocol::encode_record(record)}});
  };
  const auto throws_cluster_error =
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("to cluster 77, but the saved file to cluster 78"));
  EXPECT_THAT([&] { load_beside_file(NodeId{8}, 81, 0); }, throws_cluster_error);
  EXPECT_THAT([&] { load_beside_file(NodeId{9}, 91, 0); }, throws_cluster_error);
  EXPECT_THAT([&] { load_beside_file(NodeId{10}, 100, 91); }, throws_cluster_error);
  EXPECT_NO_THROW(load_beside_file(NodeId{8}, 80, 0));
  EXPECT_NO_THROW(load_beside_file(NodeId{10}, 100, 90));
}

TEST_F(DiskLogTest, EntriesAfterAGapAndUnlistedCheckpointsAreIgnored) {
  store_segment(1, golden_bytes_);
  const auto second_batch = std::make_shared<DiskBatch>(2, 0);
  second_batch->add_record(make_header({{1, kCheckpointId}}));
  add_entry(*second_batch, 14, "d", std::string(40 << 20, 'd'));
  ASSERT_EQ(write_batch(second_batch), "");
  EXPECT_EQ(describe_replica(), "14 bb c3 dd");
  store_segment(1, golden_bytes_.substr(0, golden_bytes_.size() - 1));
  EXPECT_EQ(describe_replica(), "12 a2 bb c3");

  const auto third_batch = std::make_shared<DiskBatch>(3, 0);
  third_batch->add_record(make_header());
  ASSERT_EQ(write_batch(third_batch), "");
  EXPECT_EQ(describe_replica(), "none");
}

TEST_F(DiskLogTest, EntryWithoutAValueChangesOnlyABlobThatTheCheckpointHas) {
  const auto batch = std::make_shared<DiskBatch>(1, 0);
  const auto add_ttl_change = [&](uint64_t index, const std::string& key) {
    const protocol::StoredBlob blob{
        .key = key, .version = kBaseVersion + index, .expiry_time = 9000, .is_evictable = true};
    batch->add_record(StreamEntry{kStreamId, index, 2000, {}, blob, /*has_value=*/true, /*keeps_value=*/true});
  };
  batch->add_record(make_header());
  batch->add_record(CheckpointStart{kCheckpointId, kStreamId, ShardId{}, kFirstEpoch, 10, kBaseVersion + 10});
  batch->add_record(CheckpointBlob{kCheckpointId, {.key = "a", .version = kBaseVersion + 1, .is_evictable = true}},
                    make_text_value("1"));
  add_ttl_change(11, "a");
  add_ttl_change(12, "b");
  batch->add_record(CheckpointBlob{kCheckpointId, {"b", kBaseVersion + 12}}, make_text_value("2"));
  batch->add_record(CheckpointEnd{kCheckpointId, 12, 2});
  ASSERT_EQ(write_batch(batch), "");
  EXPECT_EQ(describe_replica(), "12 a1 b2");
  const protocol::SavedBlob blob = load_log().replicas.at(0).blobs.at(0);
  EXPECT_EQ(std::tuple(blob.version, blob.time_to_live, blob.is_evictable),
            std::tuple(kBaseVersion + 11, Duration(7000), true));
}

TEST_F(DiskLogTest, CheckpointThatLacksARecordIsIgnored) {
  const auto batch = std::make_shared<DiskBatch>(1, 0);
  batch->add_record(make_header());
  batch->add_record(CheckpointStart{kCheckpointId, kStreamId, ShardId{}, kFirstEpoch, 10, kBaseVersion});
  batch->add_record(CheckpointEnd{kCheckpointId, 10, 1});
  ASSERT_EQ(write_batch(batch), "");
  EXPECT_EQ(describe_replica(), "none");
}

TEST_F(DiskLogTest, SegmentUnderAnotherNumberIsInvalidAndALaterVersionIsRefused) {
  store_segment(2, golden_bytes_);
  EXPECT_EQ(describe_replica(), "none");
  store_segment(3, "COBLOBDL" + encode_object(uint32_t{protocol::kMaxClusterVersion + 1}));
  EXPECT_THROW(load_log(), std::runtime_error);
}

// As when its volume is mounted after the start of the daemon.
TEST_F(DiskLogTest, LogThatReplacesTheDirectoryIsNeitherExtendedNorDeleted) {
  ASSERT_EQ(write_batch(make_sample_batch()), "");
  std::filesystem::remove(get_log_lock_path(directory_));
  std::ofstream(get_log_lock_path(directory_)).flush();
  store_segment(1, golden_bytes_);
  const auto batch = std::make_shared<DiskBatch>(2, 0);
  batch->add_record(make_header());
  batch->obsolete_segments = {1};
  EXPECT_NE(write_batch(batch).find("restart the daemon"), std::string::npos);
  writer_->delete_segments();
  EXPECT_EQ(describe_replica(), "13 bb c3");
}

TEST_F(DiskLogTest, EmptyDirectoryThatReplacesTheLogFailsOneBatchAndTakesTheNextSegment) {
  ASSERT_EQ(write_batch(make_sample_batch()), "");
  std::filesystem::remove(get_log_lock_path(directory_));
  EXPECT_EQ(write_batch(std::make_shared<DiskBatch>()), "");
  std::filesystem::remove_all(directory_);
  EXPECT_THAT(write_batch(std::make_shared<DiskBatch>()), testing::HasSubstr("empty directory or volume"));
  EXPECT_EQ(write_batch(make_sample_batch()), "");
  EXPECT_EQ(describe_replica(), "13 bb c3");
  EXPECT_TRUE(std::filesystem::exists(get_log_lock_path(directory_)));
}

TEST_F(DiskLogTest, CompactionDropsOnlyTheRecordsOfOtherCheckpoints) {
  const std::shared_ptr<DiskBatch> first_batch = make_sample_batch(protocol::kMaxClusterVersion);
  const uint64_t needed_bytes = first_batch->get_size();
  first_batch->add_record(CheckpointStart{kCheckpointId + 1, kStreamId + 1, ShardId{7}});
  first_batch->add_record(CheckpointBlob{kCheckpointId + 1, {"x"}}, make_text_value(std::string(9000, 'x')));
  first_batch->add_record(StreamEntry{kStreamId + 1, 1}, make_text_value(std::string(9000, 'y')));
  const uint64_t garbage_bytes = first_batch->get_size() - needed_bytes;
  add_entry(*first_batch, 14, "d", "4");
  ASSERT_EQ(write_batch(first_batch), "");
  const auto second_batch = std::make_shared<DiskBatch>(2, 0);
  second_batch->add_record(make_header({{1, kCheckpointId}}));
  add_entry(*second_batch, 15, "e", "5");
  ASSERT_EQ(write_batch(second_batch), "");

  const auto batch = std::make_shared<DiskBatch>();
  batch->compaction = {1, {kCheckpointId}, {kStreamId}};
  ASSERT_EQ(write_batch(batch), "");
  EXPECT_EQ(batch->compacted_bytes, first_batch->get_size() - garbage_bytes);
  EXPECT_EQ(batch->compacted_bytes, std::filesystem::file_size(get_segment_path(directory_, 1)));
  EXPECT_EQ(describe_replica(), "15 bb c3 d4 e5");
  EXPECT_EQ(write_batch(std::make_shared<DiskBatch>()), "");
}

TEST_F(DiskLogTest, BatchesThatEndAtAnyOffsetOfABlockOrOfTheBufferAreContiguous) {
  std::string expected_bytes;
  const auto make_batch = [&expected_bytes](size_t value_size) {
    auto batch = std::make_shared<DiskBatch>(1, expected_bytes.size());
    add_entry(*batch, 1, "a", std::string(value_size, static_cast<char>('a' + value_size % 26)));
    return batch;
  };
  constexpr size_t kBufferSize = 4 << 20;
  for (const size_t end : std::array<size_t, 9>{1000, 4095, 8192, 8500, 12289, 1 << 20, (1 << 20) + kBufferSize,
                                                (1 << 20) + 3 * kBufferSize + 1, (1 << 20) + 3 * kBufferSize + 500}) {
    const auto batch = make_batch(end - expected_bytes.size() - (make_batch(1)->get_size() - 1));
    ASSERT_EQ(write_batch(batch), "");
    expected_bytes += join_records(*batch);
    ASSERT_EQ(expected_bytes.size(), end);
    const std::string bytes = read_file(get_segment_path(directory_, 1));
    EXPECT_TRUE(bytes.starts_with(expected_bytes)) << "end " << end;
    EXPECT_EQ(bytes.find_first_not_of('\0', end), std::string::npos) << "end " << end;
  }
}

// O_DIRECT refuses the part of the write that is below an unaligned limit.
TEST_F(DiskLogTest, WriteThatEndsInsideABlockReportsItsCauseAndKeepsEarlierBatches) {
  const std::shared_ptr<DiskBatch> first_batch = make_sample_batch();
  ASSERT_EQ(write_batch(first_batch), "");
  const auto batch = std::make_shared<DiskBatch>(1, first_batch->get_size());
  add_entry(*batch, 14, "d", std::string(2 << 20, 'd'));
  rlimit previous_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &previous_limit), 0);
  const rlimit limit{(1 << 20) + 1, previous_limit.rlim_max};
  const auto previous_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  const std::string failure = write_batch(batch);
  setrlimit(RLIMIT_FSIZE, &previous_limit);
  std::signal(SIGXFSZ, previous_handler);
  EXPECT_NE(failure.find("File too large"), std::string::npos) << failure;
  EXPECT_EQ(read_file(get_segment_path(directory_, 1)), golden_bytes_);
}

TEST_F(DiskLogTest, DeletedSegmentFailsTheWrite) {
  const std::shared_ptr<DiskBatch> first_batch = make_sample_batch();
  ASSERT_EQ(write_batch(first_batch), "");
  std::filesystem::remove(get_segment_path(directory_, 1));
  const auto batch = std::make_shared<DiskBatch>(1, first_batch->get_size());
  add_entry(*batch, 14, "d", "4");
  EXPECT_NE(write_batch(batch).find("has been deleted"), std::string::npos);
}

TEST_F(DiskLogTest, TruncatedOrReplacedSegmentFailsOneBatch) {
  const std::filesystem::path path = get_segment_path(directory_, 1);
  const std::function<void()> changes[] = {[&] { std::filesystem::resize_file(path, 100); },
                                           [&] {  // As a write leaves it that races with the truncation.
                                             const uint64_t size = std::filesystem::file_size(path);
                                             std::filesystem::resize_file(path, 0);
                                             std::filesystem::resize_file(path, size);
                                           },
                                           [&] {
                                             std::filesystem::rename(path, directory_ / "rotated");
                                             std::filesystem::copy_file(directory_ / "rotated", path);
                                           }};
  for (const auto& change_segment : changes) {
    ASSERT_EQ(write_batch(make_sample_batch()), "");
    change_segment();
    EXPECT_THAT(write_batch(std::make_shared<DiskBatch>()), testing::HasSubstr("truncated or replaced"));
    EXPECT_EQ(write_batch(std::make_shared<DiskBatch>()), "");
    std::filesystem::remove(path);
  }
}

TEST_F(DiskLogTest, TruncationOfTheCurrentSegmentFailsItsNextWrite) {
  const std::shared_ptr<DiskBatch> first_batch = make_sample_batch();
  ASSERT_EQ(write_batch(first_batch), "");
  const auto second_batch = std::make_shared<DiskBatch>(1, first_batch->get_size());
  add_entry(*second_batch, 14, "d", "4");
  ASSERT_EQ(write_batch(second_batch), "");
  std::filesystem::resize_file(get_segment_path(directory_, 1), 100);
  const auto batch = std::make_shared<DiskBatch>(1, first_batch->get_size() + second_batch->get_size());
  add_entry(*batch, 15, "e", std::string(1 << 20, 'e'));
  EXPECT_THAT(write_batch(batch), testing::HasSubstr("truncated or replaced"));
}

TEST_F(DiskLogTest, WriterRefusesAnyLogButTheLastOneAtTheSamePath) {
  const std::filesystem::path path = directory_ / "log";
  const auto start_writer = [this](const std::filesystem::path& log_directory) {
    writer_.emplace(io_context_, log_directory, directory_);
    return write_batch(std::make_shared<DiskBatch>());
  };
  const auto is_refusal = testing::HasSubstr("lacks the log that this node last wrote");
  ASSERT_EQ(start_writer(path), "");
  std::filesystem::rename(path, directory_ / "first");
  EXPECT_THAT(start_writer(path / ""), is_refusal);
  std::filesystem::remove_all(path);
  EXPECT_THAT(write_batch(std::make_shared<DiskBatch>()), testing::HasSubstr("empty directory or volume"));
  EXPECT_THAT(write_batch(make_sample_batch()), is_refusal);
  EXPECT_TRUE(list_segment_files(path).empty());

  std::filesystem::remove(directory_ / "expected-log.id");
  EXPECT_EQ(write_batch(make_sample_batch()), "");
  // A directory that replaces the log of a running daemon gets all checkpoints, and becomes the expected one.
  std::filesystem::remove_all(path);
  EXPECT_THAT(write_batch(std::make_shared<DiskBatch>()), testing::HasSubstr("empty directory or volume"));
  EXPECT_EQ(write_batch(make_sample_batch()), "");
  EXPECT_EQ(start_writer(path), "");

  std::filesystem::remove_all(path);
  std::filesystem::rename(directory_ / "first", path);
  EXPECT_THAT(start_writer(path), is_refusal);
  EXPECT_EQ(start_writer(directory_ / "other"), "");
}

}  // namespace
}  // namespace coblob::daemon
