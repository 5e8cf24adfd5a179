#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <asio/executor_work_guard.hpp>
#include <csignal>

#include "base/codec.h"
#include "base/key_hash.h"
#include "daemon/background_load.h"
#include "daemon/state_directory.h"
#include "directory_fixture.h"

namespace coblob::daemon {
namespace {

using namespace std::chrono_literals;

constexpr size_t kVersionOffset = 8;

Value make_value(size_t size) {
  MutableValue value = HeapAllocator().allocate_value(size);
  for (size_t index = 0; index < size; ++index) value->data()[index] = static_cast<std::byte>(index % 251);
  return value;
}

SavedFile make_saved_file(size_t value_size) {
  const protocol::SavedReplica replica{
      "header",
      {{"a", 1, {NodeId{2}, 3}, make_value(value_size), 10s}, {"empty", 4, {}, make_value(0), 1s}, {"null", 5}}};
  return {"cluster",
          "node",
          {77, {NodeId{8}, NodeId{9}}, {replica, {"no blobs"}}, 100s, NodeId{9}, {{"key", "value"}}, {}, "log"}};
}

class SavedFileTest : public DirectoryFixture {
 protected:
  StateDirectory open_directory() const { return {directory_, "cluster", "node"}; }
  std::filesystem::path get_file_path() const { return directory_ / "replicas.bin"; }

  std::string save_sample_file() const {
    open_directory().save_file(make_saved_file(40));
    return read_file(get_file_path());
  }

  void parse_bytes(const std::string& bytes) {
    const FileDescriptor file(memfd_create("saved-file", MFD_CLOEXEC));
    ASSERT_EQ(write(file.get(), bytes.data(), bytes.size()), bytes.size());
    read_saved_file(MappedFile("/proc/self/fd/" + std::to_string(file.get())), allocator_);
  }

  std::vector<std::string> list_file_names() const {
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) names.push_back(entry.path().filename());
    std::ranges::sort(names);
    return names;
  }

  HeapAllocator allocator_;
};

TEST_F(SavedFileTest, LoadsWhatWasSaved) {
  const SavedFile expected = make_saved_file(3 << 20);
  open_directory().save_file(expected);
  const SavedFile actual = open_directory().load_file(allocator_);
  EXPECT_TRUE(encode_object(actual.state) == encode_object(expected.state));

  EXPECT_EQ(std::filesystem::status(get_file_path()).permissions(), std::filesystem::perms(0600));
}

TEST_F(SavedFileTest, ReplicasShareTheBufferOfAValueThatIsRepeatedOrReferenced) {
  constexpr size_t kValueSize = 1 << 20;
  SavedFile file = make_saved_file(kValueSize);
  const protocol::SavedBlob blob = file.state.replicas[0].blobs[0];
  file.state.replicas[1].blobs = {blob};
  const std::vector<protocol::ReplicaSource> sources{{"", 1, [&](const auto& visitor) { visitor(blob, true); }}};
  open_directory().save_file(file, sources);
  EXPECT_EQ(std::filesystem::file_size(get_file_path()) / kValueSize, 2U);

  const std::vector<protocol::SavedReplica> replicas = open_directory().load_file(allocator_).state.replicas;
  ASSERT_EQ(replicas.size(), 3U);
  for (const protocol::SavedReplica& replica : replicas) {
    EXPECT_TRUE(encode_object(replica.blobs.at(0)) == encode_object(blob));
    EXPECT_EQ(replica.blobs[0].value, replicas[0].blobs[0].value);
  }
}

BackgroundLoad::Load make_load(StateDirectory& directory) {
  return [&directory](ValueAllocator& allocator, const protocol::LoadStepSink& add_step) {
    directory.load_deferred_replicas(allocator, add_step);
    return std::vector<protocol::LoadedCheckpoint>();
  };
}

TEST_F(SavedFileTest, LoadsTheReplicasOnAnotherThread) {
  const SavedFile expected = make_saved_file(5 << 20);
  open_directory().save_file(expected);
  StateDirectory directory = open_directory();
  const protocol::SavedState identity = directory.load_file(allocator_, /*may_defer_replicas=*/true).state;
  EXPECT_TRUE(identity.has_unloaded_replicas && identity.replicas.empty());
  EXPECT_EQ(identity.record_log, expected.state.record_log);

  asio::io_context io_context;
  const auto work_guard = asio::make_work_guard(io_context);
  std::vector<protocol::SavedReplica> replicas;
  const auto apply_step = [&](protocol::LoadStep step) {
    if (auto* start = std::get_if<protocol::FileReplicaStart>(&step)) return replicas.push_back({start->header});
    replicas.back().blobs.push_back(std::get<protocol::FileBlob>(step).blob);
  };
  BackgroundLoad load(io_context, allocator_, apply_step, make_load(directory));
  while (!load.is_finished()) io_context.run_one();
  load.wait_for_result();
  EXPECT_TRUE(encode_object(replicas) == encode_object(expected.state.replicas));
  EXPECT_NE(dynamic_cast<const HeapBuffer*>(replicas.at(0).blobs.at(0).value.get()), nullptr);
}

TEST_F(SavedFileTest, BackgroundLoadEndsWithoutTheEventLoop) {
  std::string bytes = save_sample_file();
  bytes[bytes.find("header") + 80] ^= 1;
  write_file(get_file_path(), bytes);
  asio::io_context io_context;
  for (const bool is_cancelled : {true, false}) {
    StateDirectory directory = open_directory();
    ASSERT_TRUE(directory.load_file(allocator_, /*may_defer_replicas=*/true).state.has_unloaded_replicas);
    BackgroundLoad load(
        io_context, allocator_, [](const protocol::LoadStep& /*step*/) {}, make_load(directory));
    if (is_cancelled) continue;
    EXPECT_THROW(load.wait_for_result(), DamagedFileError);
  }
}

TEST_F(SavedFileTest, SaveUsesTheReplicasThatWereWrittenAheadUnlessThereAreMore) {
  for (const size_t final_count : {1, 2}) {
    int visit_count = 0;
    const protocol::ReplicaSource source{"", 0, [&](const auto& /*visitor*/) { ++visit_count; }};
    SavedFile file = make_saved_file(0);
    file.state.replicas.clear();
    {
      StateDirectory directory = open_directory();
      directory.write_replicas(std::vector(1, source), file.state.cluster_version, 7s);
      directory.save_file(file, std::vector(final_count, source));
    }
    const protocol::SavedState state = open_directory().load_file(allocator_).state;
    EXPECT_EQ(state.replicas.size(), final_count);
    EXPECT_EQ(state.save_time, final_count == 1 ? 7s : file.state.save_time);
    EXPECT_EQ(visit_count, final_count == 1 ? 1 : 3);
  }
}

TEST_F(SavedFileTest, RejectsAReferenceToAMissingValue) {
  const protocol::SavedBlob blob{"a", 2, {}, make_value(1)};
  const std::vector<protocol::ReplicaSource> sources{{"", 1, [&](const auto& visitor) { visitor(blob, true); }}};
  open_directory().save_file(make_saved_file(1), sources);
  EXPECT_THROW(parse_bytes(read_file(get_file_path())), DamagedFileError);
}

TEST_F(SavedFileTest, WritesAndLoadsTheBytesOfVersion6) {
  SavedFile expected = make_saved_file(40);
  expected.state.replicas[0].blobs[0].is_evictable = true;
  open_directory().save_file(expected);
  EXPECT_EQ(read_file(get_file_path()), read_file(GOLDEN_SAVED_FILE));
  EXPECT_TRUE(encode_object(read_saved_file(MappedFile(GOLDEN_SAVED_FILE), allocator_).state) ==
              encode_object(expected.state));
}

TEST_F(SavedFileTest, DetectsEveryFlippedBitAndTruncation) {
  const std::string bytes = save_sample_file();
  EXPECT_NO_THROW(parse_bytes(bytes));
  EXPECT_THROW(parse_bytes(bytes + '\0'), DamagedFileError);
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_THROW(parse_bytes(bytes.substr(0, offset)), DamagedFileError) << offset;
    for (int bit = 0; bit < 8; ++bit) {
      std::string damaged_bytes = bytes;
      damaged_bytes[offset] ^= static_cast<char>(1 << bit);
      EXPECT_THROW(parse_bytes(damaged_bytes), DamagedFileError) << offset;
    }
  }
}

TEST_F(SavedFileTest, DetectsADamagedVersionInAFileWithoutAFooter) {
  std::string bytes = "COBLOBRF" + encode_object(uint32_t{3}) + "contents";
  bytes += encode_object(uint64_t{XXH3_64bits(bytes.data(), bytes.size())});
  bytes[kVersionOffset] ^= 8;
  EXPECT_THAT([&] { parse_bytes(bytes); }, throws_error_with("damaged format version"));
}

TEST_F(SavedFileTest, KeepsADamagedFileUnderAnotherName) {
  std::string bytes = save_sample_file();
  bytes.pop_back();
  write_file(get_file_path(), bytes);
  StateDirectory directory = open_directory();
  EXPECT_TRUE(directory.load_file(allocator_).state.replicas.empty());
  EXPECT_FALSE(directory.is_file_in_use());
  ASSERT_THAT(list_file_names(), testing::ElementsAre("lock", testing::StartsWith("replicas.bin.damaged-")));
  EXPECT_EQ(read_file(directory_ / list_file_names().back()), bytes);
}

TEST_F(SavedFileTest, RefusesAndKeepsForeignFiles) {
  save_sample_file();
  EXPECT_THAT([&] { StateDirectory(directory_, "other", "node").load_file(allocator_); },
              throws_error_with(R"(of cluster "cluster", but this is node "node" of cluster "other")"));
  EXPECT_THAT([&] { StateDirectory(directory_, "cluster", "other").load_file(allocator_); },
              throws_error_with(R"(but this is node "other")"));
  SavedFile later_file = make_saved_file(1);
  later_file.state.cluster_version = 99;
  open_directory().save_file(later_file);
  const std::string bytes = read_file(get_file_path());
  EXPECT_THAT([&] { open_directory().load_file(allocator_); },
              throws_error_with("format version 99, but this coblobd reads versions 1 to " +
                                std::to_string(protocol::kMaxClusterVersion)));
  EXPECT_EQ(read_file(get_file_path()), bytes);
}

TEST_F(SavedFileTest, FailedSaveKeepsThePreviousFile) {
  const std::string bytes = save_sample_file();
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit small_limit{1 << 20, original_limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small_limit);
  EXPECT_THAT([&] { open_directory().save_file(make_saved_file(1 << 20)); }, throws_error_with("File too large"));
  setrlimit(RLIMIT_FSIZE, &original_limit);
  EXPECT_THAT(list_file_names(), testing::ElementsAre("lock", "replicas.bin"));
  EXPECT_EQ(read_file(get_file_path()), bytes);
}

TEST_F(SavedFileTest, RemovalDoesNotDeleteALaterSave) {
  save_sample_file();
  {
    StateDirectory directory = open_directory();
    directory.load_file(allocator_);
    directory.start_removal();
    directory.save_file(make_saved_file(1));
  }
  EXPECT_TRUE(std::filesystem::exists(get_file_path()));
  {
    StateDirectory directory = open_directory();
    directory.load_file(allocator_);
    directory.start_removal();
  }
  EXPECT_FALSE(std::filesystem::exists(get_file_path()));
}

TEST_F(SavedFileTest, FileThatWasNotLoadedIsNeitherReplacedNorRemoved) {
  StateDirectory directory = open_directory();
  directory.load_file(allocator_);
  write_file(get_file_path(), "restored by an operator");
  directory.start_removal();
  directory.save_file(make_saved_file(1));
  const std::vector<std::string> names = list_file_names();
  ASSERT_THAT(names, testing::ElementsAre("lock", "replicas.bin", testing::StartsWith("replicas.bin.unloaded-")));
  EXPECT_EQ(read_file(directory_ / names.back()), "restored by an operator");
}

TEST_F(SavedFileTest, LoadedFileThatWasOverwrittenIsNeitherReplacedNorRemoved) {
  SavedFile other_file = make_saved_file(40);
  ++other_file.state.cluster_id;
  open_directory().save_file(other_file);
  const std::string other_bytes = read_file(get_file_path());
  for (const bool starts_removal : {true, false}) {
    std::filesystem::remove(get_file_path());
    ASSERT_EQ(save_sample_file().size(), other_bytes.size());
    StateDirectory directory = open_directory();
    directory.load_file(allocator_);
    const auto write_time = std::filesystem::last_write_time(get_file_path());
    write_file(get_file_path(), other_bytes);
    std::filesystem::last_write_time(get_file_path(), write_time);
    if (starts_removal) directory.start_removal();
    directory.save_file(make_saved_file(1));
    const std::vector<std::string> names = list_file_names();
    ASSERT_THAT(names, testing::ElementsAre("lock", "replicas.bin", testing::StartsWith("replicas.bin.unloaded-")));
    EXPECT_EQ(read_file(directory_ / names.back()), other_bytes);
    std::filesystem::remove(directory_ / names.back());
  }
}

TEST_F(SavedFileTest, FileOfAnInterruptedSaveIsKeptOnlyIfComplete) {
  const std::string bytes = save_sample_file();
  write_file(directory_ / "replicas.tmp", bytes.substr(0, bytes.size() - 1));
  open_directory();
  EXPECT_THAT(list_file_names(), testing::ElementsAre("lock", "replicas.bin"));
  write_file(directory_ / "replicas.tmp", bytes);
  open_directory();
  ASSERT_THAT(list_file_names(),
              testing::ElementsAre("lock", "replicas.bin", testing::StartsWith("replicas.bin.interrupted-")));
  EXPECT_EQ(read_file(directory_ / list_file_names().back()), bytes);
}

// Calls a function for each log message.
class CallbackSink : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit CallbackSink(std::function<void()> callback) : callback_(std::move(callback)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& /*message*/) override { callback_(); }
  void flush_() override {}

  std::function<void()> callback_;
};

TEST_F(SavedFileTest, CrashAfterTheRenameOfTheOutdatedFileLeavesTheNewOne) {
  const std::filesystem::path crash_directory = directory_ / "crash";
  const SavedFile expected = make_saved_file(7);
  save_sample_file();
  StateDirectory directory = open_directory();
  directory.load_file(allocator_);
  // The only message of the save follows that rename.
  std::vector<spdlog::sink_ptr>& sinks = spdlog::default_logger()->sinks();
  sinks.push_back(std::make_shared<CallbackSink>([&] {
    const std::vector<std::string> names = list_file_names();
    std::filesystem::create_directory(crash_directory);
    for (const std::string& name : names) std::filesystem::copy_file(directory_ / name, crash_directory / name);
  }));
  directory.save_file(expected, {}, {}, /*keeps_loaded_file=*/true);
  sinks.pop_back();
  ASSERT_TRUE(std::filesystem::exists(crash_directory));
  ASSERT_FALSE(std::filesystem::exists(get_saved_file_path(crash_directory)));

  const SavedFile actual = StateDirectory(crash_directory, "cluster", "node").load_file(allocator_);
  EXPECT_TRUE(encode_object(actual.state) == encode_object(expected.state));
}

TEST_F(SavedFileTest, SaveRecreatesARemovedDirectory) {
  StateDirectory directory = open_directory();
  std::filesystem::remove_all(directory_);
  directory.save_file(make_saved_file(1));
  EXPECT_TRUE(std::filesystem::exists(get_file_path()));
}

TEST_F(SavedFileTest, RepeatedSaveReplacesItsOwnFile) {
  StateDirectory directory = open_directory();
  directory.save_file(make_saved_file(1));
  directory.save_file(make_saved_file(1));
  EXPECT_THAT(list_file_names(), testing::ElementsAre("lock", "replicas.bin"));
}

// With fs.protected_hardlinks, a file of another user cannot get a second name. Neither can a directory, for any user.
TEST_F(SavedFileTest, UnloadedFileIsKeptWithoutAHardLink) {
  StateDirectory directory = open_directory();
  std::filesystem::create_directory(get_file_path());
  directory.save_file(make_saved_file(1));
  EXPECT_THAT(list_file_names(),
              testing::ElementsAre("lock", "replicas.bin", testing::StartsWith("replicas.bin.unloaded-")));
}

}  // namespace
}  // namespace coblob::daemon
