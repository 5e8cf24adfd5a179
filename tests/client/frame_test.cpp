// Malformed input on the worker socket.
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <random>

#include "client_fixture.h"
#include "ipc/frame_stream.h"
#include "ipc/messages.h"
#include "ipc/unix_socket.h"
#include "mirror/reader.h"

namespace coblob::test {
namespace {

class FrameTest : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    std::signal(SIGPIPE, SIG_IGN);
    ASSERT_OK(client_.put("unrelated", "value"));
    descriptor_count_ = count_descriptors(daemon_->get_process_id());
  }

  void TearDown() override {
    EXPECT_EQ(client_.get("unrelated")->get_text(), "value");
    EXPECT_TRUE(wait_until([this] { return count_descriptors(daemon_->get_process_id()) <= descriptor_count_; }));
    ClientFixture::TearDown();
  }

  // Returns nullopt if the daemon ends the connection instead.
  template <typename Reply>
  static std::optional<Reply> receive_reply(ipc::FrameStream& stream) {
    stream.send_output();
    while (true) {
      if (const std::optional<ByteSpan> frame = stream.take_frame())
        return decode_object<Reply>(*frame, stream.get_encoding_version()).value();
      pollfd request{stream.get_socket(), POLLIN};
      if (poll(&request, 1, 60'000) != 1) throw std::runtime_error("the daemon neither replied nor hung up");
      if (!stream.receive_input()) return std::nullopt;
    }
  }

  static void send_bytes(ipc::FrameStream& stream, std::string_view bytes) {
    ASSERT_EQ(write(stream.get_socket(), bytes.data(), bytes.size()), std::ssize(bytes));
  }

  ipc::FrameStream connect_stream() const { return {ipc::connect_unix_socket(socket_path_), ipc::kMaxReplySize}; }

  ipc::FrameStream attach_stream(EncodingVersion version = ipc::kProtocolVersion) const {
    ipc::FrameStream stream = connect_stream();
    stream.queue_descriptor(mirror::create_worker_region());
    stream.queue_descriptor(create_memory_file("staging", ipc::kStagingFileSize));
    stream.queue_frame(ipc::AttachRequest{version});
    EXPECT_EQ(receive_reply<ipc::AttachReply>(stream).value().status, Status::kOk);
    stream.set_encoding_version(version);
    return stream;
  }

  size_t descriptor_count_ = 0;
};

TEST_F(FrameTest, RefusesAnotherProtocolVersion) {
  ipc::FrameStream stream = connect_stream();
  stream.queue_frame(ipc::AttachRequest{999});
  EXPECT_THAT(receive_reply<ipc::AttachReply>(stream).value().message,
              ::testing::ContainsRegex("version 999.*version " + std::to_string(ipc::kProtocolVersion)));
}

TEST_F(FrameTest, RefusesAnotherLayoutVersion) {
  FileDescriptor region = mirror::create_worker_region();
  const uint32_t old_version = 1;
  ASSERT_EQ(pwrite(region.get(), &old_version, sizeof(old_version), 0), 4);
  ipc::FrameStream stream = connect_stream();
  stream.queue_descriptor(std::move(region));
  stream.queue_descriptor(create_memory_file("staging", ipc::kStagingFileSize));
  stream.queue_frame(ipc::AttachRequest{});
  const ipc::AttachReply reply = receive_reply<ipc::AttachReply>(stream).value();
  EXPECT_EQ(reply.status, Status::kInvalidArgument);
  EXPECT_THAT(reply.message,
              HasSubstr("client library uses shared-memory layout version 1, but the daemon uses version " +
                        std::to_string(mirror::kLayoutVersion)));
}

TEST_F(FrameTest, RefusesMissingAndWrongFiles) {
  for (const size_t file_count : {0, 1, 2}) {
    ipc::FrameStream stream = connect_stream();
    if (file_count > 0) stream.queue_descriptor(create_memory_file("short", 1));
    if (file_count > 1) stream.queue_descriptor(create_memory_file("staging", ipc::kStagingFileSize));
    stream.queue_frame(ipc::AttachRequest{});
    EXPECT_THAT(receive_reply<ipc::AttachReply>(stream).value().message, HasSubstr("cannot attach"));
  }
}

TEST_F(FrameTest, DisconnectsOnMalformedAndOversizedFrames) {
  for (const std::string& bytes : {std::string("\xff\xff\xff\xff"), encode_object(std::string()),
                                   encode_object(std::string(100, '\xee')), std::string("GET / HTTP/1.1\r\n\r\n")}) {
    for (const bool is_attached : {false, true}) {
      ipc::FrameStream stream = is_attached ? attach_stream() : connect_stream();
      send_bytes(stream, bytes);
      EXPECT_FALSE(receive_reply<ipc::Reply>(stream));
    }
  }
}

TEST_F(FrameTest, ValidatesRequestsItself) {
  const auto make_staged_write = [](uint64_t offset, uint64_t size) {
    return ipc::WriteRequest{{.key = "key"}, ipc::StagedValue{offset, size}};
  };
  ipc::FrameStream stream = attach_stream();
  uint64_t id = 0;
  for (const ipc::RequestBody& body : std::vector<ipc::RequestBody>{
           ipc::ReadRequest{}, ipc::ReadRequest{{.key = "key", .timeout = Duration::max()}}, ipc::ListRequest{},
           ipc::WriteRequest{{.key = std::string(2000, 'k')}}, make_staged_write(0, 1),
           make_staged_write(UINT64_MAX, 2), make_staged_write(64, UINT64_MAX)}) {
    stream.queue_frame(ipc::Request{++id, body});
    EXPECT_EQ(receive_reply<ipc::Reply>(stream).value().status, Status::kInvalidArgument) << id;
  }
  stream.queue_frame(ipc::Request{++id, ipc::ReadRequest{{.key = "unrelated"}, false, UINT32_MAX}});
  EXPECT_TRUE(std::holds_alternative<Value>(receive_reply<ipc::Reply>(stream).value().payload));
}

TEST_F(FrameTest, SurvivesTruncatedAndCorruptedFrames) {
  const MutableValue value = HeapAllocator().allocate_value(4);
  std::memset(value->data(), 1, value->size());
  const std::string frame =
      encode_object(encode_object(ipc::Request{1, ipc::WriteRequest{{"key", value}}}, ipc::kProtocolVersion));
  for (size_t size = 1; size < frame.size(); ++size) {
    ipc::FrameStream stream = attach_stream();
    send_bytes(stream, frame.substr(0, size));
  }
  EXPECT_STATUS(client_.get("key"), Status::kNotFound);
  std::mt19937 random(1);
  for (int count = 0; count < 300; ++count) {
    std::string corrupted = frame;
    corrupted[random() % frame.size()] = static_cast<char>(random());
    ipc::FrameStream stream = attach_stream();
    send_bytes(stream, corrupted);
  }
  ASSERT_OK(client_.put("key", "value"));
}

TEST_F(FrameTest, FileRepliesToEarlierReleasesCannotBeRevoked) {
  ASSERT_OK(client_.put("key", make_value(2 * ipc::kMaxSealedFileSize, 1)));
  ipc::FrameStream stream = attach_stream(ipc::kMinProtocolVersionWithRevocableFiles - 1);
  std::vector<FileDescriptor> attach_files;
  while (FileDescriptor file = stream.take_descriptor()) attach_files.push_back(std::move(file));
  stream.queue_frame(ipc::Request{1, ipc::ReadRequest{{.key = "key"}}});
  ASSERT_TRUE(std::holds_alternative<ipc::FilePayload>(receive_reply<ipc::Reply>(stream).value().payload));
  const int seals = fcntl(stream.take_descriptor().get(), F_GET_SEALS);
  EXPECT_EQ(seals, F_SEAL_SHRINK | F_SEAL_GROW);
}

TEST_F(FrameTest, StopsReadingAWorkerThatReadsNoReplies) {
  ASSERT_OK(client_.put("key", make_value(30'000, 1)));
  ipc::FrameStream stream = attach_stream();
  uint64_t id = 0;
  for (pollfd request{stream.get_socket(), POLLOUT}; poll(&request, 1, 200) == 1;) {
    ASSERT_LT(id, 20'000U) << "the daemon queues replies without a bound";
    stream.queue_frame(ipc::Request{++id, ipc::ReadRequest{{.key = "key"}}});
    stream.send_output();
  }
  ASSERT_OK(client_.put("other", "value"));
  for (uint64_t expected = 1; expected <= id; ++expected) {
    ASSERT_EQ(receive_reply<ipc::Reply>(stream).value().id, expected);
  }
}

// The replies of one batch to several workers leave on other threads, and exceed the buffers of their sockets.
TEST_F(FrameTest, RepliesToManyWorkersStayCompleteAndInOrder) {
  constexpr uint64_t kReadCount = 20;
  const std::string value = make_value(30'000, 1);
  ASSERT_OK(client_.put("key", value));
  std::vector<ipc::FrameStream> streams(12);
  run_command("set_holding 1");
  for (ipc::FrameStream& stream : streams) {
    stream = attach_stream();
    for (uint64_t id = 1; id <= kReadCount; ++id)
      stream.queue_frame(ipc::Request{id, ipc::ReadRequest{{.key = "key"}}});
    stream.queue_frame(ipc::Request{kReadCount + 1, ipc::WriteRequest{{.key = "absent"}}});
    stream.send_output();
  }
  const std::string held_count = std::to_string(streams.size() * (kReadCount + 1));
  ASSERT_TRUE(wait_until([&] { return run_command("held_count") == held_count; }));
  shutdown(streams.back().get_socket(), SHUT_RD);
  run_command("set_holding 0");
  streams.pop_back();
  for (ipc::FrameStream& stream : streams) {
    stream.queue_frame(ipc::Request{kReadCount + 2, ipc::ClockRequest{}});
    for (uint64_t id = 1; id <= kReadCount + 2; ++id) {
      const ipc::Reply reply = receive_reply<ipc::Reply>(stream).value();
      ASSERT_EQ(reply.id, id);
      if (id > kReadCount) continue;
      ASSERT_TRUE(std::ranges::equal(std::get<Value>(reply.payload)->get_bytes(), as_byte_span(value)));
    }
  }
}

TEST(FrameStreamTest, DetachedOutputPrecedesLaterFrames) {
  auto [sending_socket, receiving_socket] = ipc::create_socket_pair();
  ipc::FrameStream sender(std::move(sending_socket), 0);
  ipc::FrameStream receiver(std::move(receiving_socket), ipc::kMaxReplySize);
  const std::vector<std::string> texts{make_value(4 * kMebibyte, 1), "later"};
  sender.queue_frame(texts[0]);
  ipc::FrameStream::DetachedOutput output = sender.detach_output();
  sender.queue_frame(texts[1]);
  const size_t total_size = sender.get_unsent_size();
  EXPECT_FALSE(sender.can_detach_output());
  ASSERT_TRUE(sender.send_output());
  output.send_bytes();
  ASSERT_GT(output.sent_size, 0U);
  ASSERT_LT(output.sent_size, output.bytes.size());
  sender.reattach_output(std::move(output));
  EXPECT_EQ(sender.get_total_sent_size() + sender.get_unsent_size(), total_size);
  for (const std::string& text : texts) {
    std::optional<ByteSpan> frame;
    while (!(frame = receiver.take_frame())) ASSERT_TRUE(sender.send_output() && receiver.receive_input());
    EXPECT_TRUE(decode_object<std::string>(*frame) == text);
  }
}

}  // namespace
}  // namespace coblob::test
