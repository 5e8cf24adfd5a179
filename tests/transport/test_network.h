#pragma once

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <filesystem>
#include <list>
#include <random>
#include <thread>

#include "base/codec.h"
#include "platform/clock.h"
#include "test_credentials.h"
#include "transport/transport.h"

namespace coblob::transport {

using namespace std::chrono_literals;

inline constexpr std::string_view kMalformedFrame = "malformed";

inline std::string to_string(ByteSpan bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

inline std::string make_random_bytes(size_t size, uint64_t seed = 1) {
  std::mt19937_64 generator(seed);
  std::vector<uint64_t> words(size / sizeof(uint64_t) + 1);
  std::ranges::generate(words, generator);
  return to_string(std::as_bytes(std::span(words)).first(size));
}

// Makes a socket drop all packets that it receives, or none.
inline void set_packet_filter(int descriptor, bool should_drop) {
  sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, should_drop ? 0 : UINT32_MAX);
  const sock_fprog program{1, &instruction};
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

// Returns the TCP sockets of this process that listen, or those that do not.
inline std::vector<int> list_tcp_sockets(bool is_listening) {
  const auto has_option = [](int descriptor, int name, int expected) {
    int value = 0;
    socklen_t size = sizeof value;
    return getsockopt(descriptor, SOL_SOCKET, name, &value, &size) == 0 && value == expected;
  };
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor > STDERR_FILENO && has_option(descriptor, SO_DOMAIN, AF_INET) &&
        has_option(descriptor, SO_ACCEPTCONN, is_listening ? 1 : 0)) {
      descriptors.push_back(descriptor);
    }
  }
  return descriptors;
}

// A Transport that records its events.
struct TestNode {
  TestNode(NodeId id, TransportOptions options)
      : id(id), transport(std::in_place, io_context, std::move(options), allocator) {
    transport->start(id, {.receive_frame =
                              [this](NodeId sender, ByteSpan frame) {
                                frames.emplace_back(sender, to_string(frame));
                                if (frame_hook) frame_hook();
                                return frames.back().second != kMalformedFrame;
                              },
                          .report_peer_refused = [this](NodeId peer) { refused_peers.push_back(peer); },
                          .log_warning = [this](std::string_view text) { warnings += text; }});
  }

  void add_peer(const TestNode& peer) { transport->add_peer(peer.id, peer.address); }
  void send_frame(NodeId peer, std::string_view frame) { transport->send_frame(peer, as_byte_span(frame)); }
  const TransportStatistics& get_statistics() const { return transport->get_statistics(); }

  NodeId id;
  asio::io_context io_context;
  HeapAllocator allocator;
  std::optional<Transport> transport;  // Reset to kill the node.
  std::string address = transport->get_address();
  bool is_paused = false;
  std::function<void()> frame_hook;
  std::vector<std::pair<NodeId, std::string>> frames;
  std::vector<NodeId> refused_peers;
  std::string warnings;
};

// Runs the control loops of several nodes on the test's thread. The parameter enables TLS.
class NetworkTest : public testing::TestWithParam<bool> {
 protected:
  static const TestCredentials& get_credentials() {
    static const TestCredentials credentials;
    return credentials;
  }

  // The timeouts do not expire on a slow machine. A test of a timeout shortens it.
  static TransportOptions make_options(bool use_tls = GetParam()) {
    TransportOptions options{.cluster_name = "test", .wire_version = 7};
    if (use_tls) options.tls = get_credentials().get_files();
    options.connect_timeout = options.acknowledgement_timeout = 60s;
    options.stall_timeout = 60s;
    return options;
  }

  // The new node and all running nodes learn each other's addresses.
  TestNode& add_node(TransportOptions options = make_options()) {
    TestNode& node = add_unknown_node(std::move(options));
    for (TestNode& peer : nodes_) {
      node.add_peer(peer);
      if (peer.transport) peer.add_peer(node);
    }
    return node;
  }

  TestNode& add_unknown_node(TransportOptions options = make_options()) {
    return nodes_.emplace_back(static_cast<NodeId>(nodes_.size() + 1), std::move(options));
  }

  // Returns false on timeout.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 30s) {
    for (const Time deadline = read_clock() + timeout; !condition();) {
      if (read_clock() > deadline) return false;
      size_t event_count = 0;
      for (TestNode& node : nodes_) {
        if (node.is_paused) continue;
        if (node.transport) node.transport->flush();
        event_count += node.io_context.poll_one();
      }
      if (event_count == 0) std::this_thread::sleep_for(100us);
    }
    return true;
  }

  void run_for(Duration duration) {
    std::ignore = run_until([] { return false; }, duration);
  }

  void expect_delivery(TestNode& sender, TestNode& receiver) {
    receiver.frames.clear();
    sender.send_frame(receiver.id, "ping");
    EXPECT_TRUE(run_until([&] { return !receiver.frames.empty(); }));
    EXPECT_THAT(receiver.frames, testing::ElementsAre(testing::Pair(sender.id, "ping")));
  }

  std::list<TestNode> nodes_;
};

inline std::string get_security_name(const testing::TestParamInfo<bool>& info) { return info.param ? "Tls" : "Plain"; }

}  // namespace coblob::transport
