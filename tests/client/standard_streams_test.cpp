// Workers whose standard streams are closed.
#include <fcntl.h>

#include "client_fixture.h"

namespace coblob::test {
namespace {

// Closes descriptors 0 to 2 for its lifetime, while a thread keeps writing to them.
class ClosedStreams {
 public:
  ClosedStreams() {
    std::fflush(stdout);
    for (int stream = 0; stream < 3; ++stream) saved_descriptors_.at(stream) = fcntl(stream, F_DUPFD_CLOEXEC, 3);
    for (int stream = 0; stream < 3; ++stream) close(stream);
    writer_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) write_to_streams();
    });
  }
  ClosedStreams(const ClosedStreams&) = delete;
  ~ClosedStreams() {
    writer_ = {};
    write_to_streams();
    for (int stream = 0; stream < 3; ++stream) {
      dup2(saved_descriptors_[stream], stream);
      close(saved_descriptors_[stream]);
    }
    EXPECT_EQ(delivered_write_count_, 0U) << "writes to a closed stream reached a descriptor of the library";
  }

 private:
  void write_to_streams() {
    for (int stream = 0; stream < 3; ++stream) {
      if (write(stream, "log line", 8) >= 0 || errno != EBADF) ++delivered_write_count_;
    }
  }

  std::array<int, 3> saved_descriptors_{};
  size_t delivered_write_count_ = 0;
  std::jthread writer_;
};

class StandardStreamsTest : public ForkingFixture {
 protected:
  static void check_round_trip(const Client& client) {
    const std::string value = make_value(kMebibyte, 1);
    ASSERT_OK(client.put("key", value));
    EXPECT_TRUE(client.get("key")->get_text() == value);
  }
};

TEST_F(StandardStreamsTest, ConnectUsesNoStandardDescriptor) {
  const ClosedStreams streams;
  check_round_trip(connect_client());
}

TEST_F(StandardStreamsTest, ReceivedValueUsesNoStandardDescriptor) {
  run_command("set_caching 0");
  const ClosedStreams streams;
  for (int count = 0; count < 50; ++count) check_round_trip(client_);
}

TEST_F(StandardStreamsTest, ReconnectUsesNoStandardDescriptor) {
  daemon_->stop_process(SIGKILL);
  const ClosedStreams streams;
  daemon_->restart_process();
  check_round_trip(client_);
}

TEST_F(StandardStreamsTest, ForkUsesNoStandardDescriptor) {
  check_round_trip(client_);
  const View view = get_cached_view(client_, "key");
  const ClosedStreams streams;
  ChildProcess child([this] {
    const ClosedStreams child_streams;
    check_round_trip(client_);
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
}

}  // namespace
}  // namespace coblob::test
