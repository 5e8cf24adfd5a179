#include "daemon/last_record.h"

#include <asio/executor_work_guard.hpp>

#include "base/codec.h"
#include "daemon/state_directory.h"
#include "directory_fixture.h"

namespace coblob::daemon {
namespace {

class LastRecordTest : public DirectoryFixture {
 protected:
  // Returns the error text.
  std::string store_last_run(const std::string& last_run) {
    asio::io_context io_context;
    const auto work_guard = asio::make_work_guard(io_context);
    LastRecordFile file(io_context, directory_, "cluster", "node");
    std::optional<std::string> result;
    file.store_last_run(last_run, [&](std::string error) { result = std::move(error); });
    EXPECT_FALSE(result) << "the callback ran synchronously";
    while (!result) io_context.run_one();
    return *result;
  }

  protocol::NodeConfig load_last_run(const std::string& cluster_name = "cluster") const {
    asio::io_context io_context;
    protocol::NodeConfig config;
    LastRecordFile(io_context, directory_, cluster_name, "node").load_last_run(config);
    return config;
  }

  std::filesystem::path get_path() const { return directory_ / protocol::kLastRecordFileName; }
};

TEST_F(LastRecordTest, LoadsTheLastValueOfItsOwnCluster) {
  EXPECT_FALSE(load_last_run().is_last_run_unreadable);
  const std::string last_run("\0\xff", 2);
  EXPECT_EQ(store_last_run("first"), "");
  EXPECT_EQ(store_last_run(last_run), "");
  EXPECT_EQ(load_last_run().last_run, last_run);
  EXPECT_EQ(load_last_run("other").last_run, "");
}

TEST_F(LastRecordTest, FailedWriteNamesTheFileAndKeepsThePreviousValue) {
  EXPECT_EQ(store_last_run("first"), "");
  std::filesystem::remove(directory_ / "last-record.tmp");
  std::filesystem::create_directory(directory_ / "last-record.tmp");
  EXPECT_THAT(store_last_run("second"), testing::HasSubstr("cannot write " + get_path().string()));
  EXPECT_EQ(load_last_run().last_run, "first");
}

TEST_F(LastRecordTest, TornSpareFileDoesNotAffectAnyValue) {
  EXPECT_EQ(store_last_run("first"), "");
  write_file(directory_ / "last-record.tmp", std::string(100'000, 'x'));
  EXPECT_EQ(load_last_run().last_run, "first");
  for (const std::string& last_run :
       {std::string("second"), std::string(50'000, 'y'), std::string(), std::string("5")}) {
    EXPECT_EQ(store_last_run(last_run), "");
    EXPECT_EQ(load_last_run().last_run, last_run);
  }
}

TEST_F(LastRecordTest, LinkedBackupIsNotOverwritten) {
  EXPECT_EQ(store_last_run("first"), "");
  const std::string bytes = read_file(get_path());
  std::filesystem::create_hard_link(get_path(), directory_ / "backup");
  for (const char* last_run : {"second", "third"}) EXPECT_EQ(store_last_run(last_run), "");
  EXPECT_TRUE(read_file(directory_ / "backup") == bytes);
}

TEST_F(LastRecordTest, DamagedFileDiffersFromNone) {
  EXPECT_EQ(store_last_run("value"), "");
  write_file(get_path(), read_file(get_path()) + "x");
  EXPECT_TRUE(load_last_run().is_last_run_unreadable);
}

TEST_F(LastRecordTest, LoadsTheFourRecordsOfThePreviousFormat) {
  const std::vector<Epoch> epochs = {Epoch{3}, Epoch{5}};
  const MetadataItem record{"nodes/node", "record"};
  const std::vector<MetadataItem> records = {{"history"}, record, {"epochs", encode_object(epochs)}, {"destroyed"}};
  StateDirectory(directory_, "cluster", "node").save_file({"cluster", "node", {.cluster_id = 7, .records = records}});
  std::filesystem::rename(get_saved_file_path(directory_), get_path());
  const protocol::NodeConfig config = load_last_run();
  EXPECT_EQ(config.last_record, record);
  EXPECT_EQ(config.last_cluster_id, 7U);
  EXPECT_EQ(config.last_epochs, epochs);
}

}  // namespace
}  // namespace coblob::daemon
