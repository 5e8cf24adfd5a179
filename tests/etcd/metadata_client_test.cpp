#include "etcd/metadata_client.h"

#include <gmock/gmock.h>

#include <asio/executor_work_guard.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read_until.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <thread>

#include "etcd/endpoint.h"
#include "platform/clock.h"
#include "test_etcd.h"

namespace coblob::etcd {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;
using testing::ThrowsMessage;

// A MetadataClient whose calls wait for their results.
class BlockingClient {
 public:
  explicit BlockingClient(EtcdOptions options, Duration timeout = 60s) {
    options.read_timeout = options.write_timeout = timeout;
    client.emplace(io_context, std::move(options));
  }

  std::optional<MetadataChanges> read_changes(Revision since_revision) {
    return collect_results<MetadataChanges>(
        1, [&](size_t, auto callback) { client->read_metadata(since_revision, guard, callback); })[0];
  }

  std::vector<std::optional<MetadataItem>> swap_items(const std::vector<MetadataItem>& items) {
    return collect_results<MetadataItem>(items.size(), [&](size_t index, auto callback) {
      client->swap_metadata(items[index], guard, [callback](std::optional<SwapResult> result) {
        callback(result && result->has_passed_guard ? std::optional(result->item) : std::nullopt);
      });
    });
  }

  std::optional<MetadataItem> swap_item(const MetadataItem& item) { return swap_items({item})[0]; }

  std::vector<std::optional<NodeId>> allocate_node_ids(size_t count) {
    return collect_results<NodeId>(count, [&](size_t, auto callback) {
      client->allocate_node_id("node", "cluster", [this, callback](std::optional<NodeIdAllocation> allocation) {
        if (allocation) {
          guard.history = allocation->history;
          allocation_proof = allocation->proof;
        }
        callback(allocation ? std::optional(allocation->id) : std::nullopt);
      });
    });
  }

  // Repeats a read until it succeeds or, if expected_error is given, fails with it. Returns false on timeout.
  [[nodiscard]] bool wait_for_response(const std::string& expected_error = {}) {
    for (const Time deadline = read_clock() + 60s; read_clock() < deadline; std::this_thread::sleep_for(20ms)) {
      if (read_changes(0)) return expected_error.empty();
      if (!expected_error.empty() && client->get_last_error().find(expected_error) != std::string::npos) return true;
    }
    ADD_FAILURE() << client->get_last_error();
    return false;
  }

  asio::io_context io_context;
  std::optional<MetadataClient> client;
  MetadataGuard guard;
  AllocationProof allocation_proof;

 private:
  template <typename Result, typename Starter>
  std::vector<std::optional<Result>> collect_results(size_t count, const Starter& start_call) {
    std::vector<std::optional<Result>> results(count);
    size_t finished_count = 0;
    for (size_t index = 0; index < count; ++index) {
      start_call(index, [&, index](std::optional<Result> result) {
        results[index] = std::move(result);
        ++finished_count;
      });
    }
    EXPECT_EQ(finished_count, 0) << "a callback ran synchronously";
    while (finished_count < count && io_context.run_one() > 0) continue;
    return results;
  }

  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{io_context.get_executor()};
};

// Forwards TCP connections to the endpoint server_url, each from handshake_delay after it has been accepted.
class DelayingProxy {
 public:
  DelayingProxy(const std::string& server_url, Duration handshake_delay)
      : handshake_delay_(handshake_delay),
        server_(parse_endpoint(server_url)),
        acceptor_(io_context_, {server_.address(), 0}) {
    accept_connection();
    thread_ = std::jthread([this] { io_context_.run(); });
  }
  ~DelayingProxy() { io_context_.stop(); }

  std::string get_url() const {
    return fmt::format("https://{}:{}", server_.address().to_string(), acceptor_.local_endpoint().port());
  }
  void set_handshake_delay(Duration delay) { handshake_delay_ = delay; }
  size_t get_connection_count() const { return connection_count_; }

 private:
  using Socket = asio::ip::tcp::socket;

  static asio::ip::tcp::endpoint parse_endpoint(const std::string& url) {
    const size_t host_index = url.rfind('/') + 1;
    const size_t colon_index = url.rfind(':');
    return {asio::ip::make_address(url.substr(host_index, colon_index - host_index)),
            static_cast<uint16_t>(std::stoi(url.substr(colon_index + 1)))};
  }

  void accept_connection() {
    acceptor_.async_accept([this](asio::error_code error, Socket socket) {
      if (error) return;
      const auto timer = std::make_shared<asio::steady_timer>(io_context_, handshake_delay_.load());
      timer->async_wait([this, timer, client = std::make_shared<Socket>(std::move(socket))](asio::error_code) {
        const auto server = std::make_shared<Socket>(io_context_);
        server->connect(server_);
        forward_bytes(client, server);
        forward_bytes(server, client);
      });
      ++connection_count_;
      accept_connection();
    });
  }

  static void forward_bytes(const std::shared_ptr<Socket>& source, const std::shared_ptr<Socket>& destination) {
    const auto bytes = std::make_shared<std::array<char, 4096>>();
    source->async_read_some(asio::buffer(*bytes), [=](asio::error_code error, size_t size) {
      if (!error) asio::write(*destination, asio::buffer(*bytes, size), error);
      if (!error) forward_bytes(source, destination);
    });
  }

  std::atomic<Duration> handshake_delay_;
  std::atomic<size_t> connection_count_ = 0;
  asio::ip::tcp::endpoint server_;
  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_;
  std::jthread thread_;
};

class MetadataClientTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { ASSERT_TRUE(client_.wait_for_response()); }

  TestEtcd etcd_{1, /*use_tls=*/GetParam()};
  BlockingClient client_{etcd_.get_options()};
};
INSTANTIATE_TEST_SUITE_P(UseTls, MetadataClientTest, testing::Bool());

TEST_P(MetadataClientTest, SwapReturnsTheStateAfterTheTransaction) {
  const std::string key("k\0\xff", 3);
  const std::string value("\0\xfe\xff\"", 4);
  EXPECT_THAT(client_.swap_item({key, value, 5}), Optional(FieldsAre(key, "", 0)));
  const MetadataItem created = client_.swap_item({key, value, 0}).value();
  EXPECT_THAT(created, FieldsAre(key, value, testing::Gt(0)));
  EXPECT_THAT(client_.swap_item({key, "other", 0}), Optional(FieldsAre(key, value, created.revision)));
  EXPECT_THAT(client_.swap_item({key, "", created.revision}), Optional(FieldsAre(key, "", created.revision + 1)));

  const auto states = client_.swap_items({{"contended", "a"}, {key, "stale"}, {"contended", "b"}, {"contended", "c"}});
  const auto is_winner = Optional(FieldsAre("contended", states[0].value().value, created.revision + 2));
  EXPECT_THAT(states, ElementsAre(is_winner, Optional(FieldsAre(key, "", created.revision + 1)), is_winner, is_winner));
}

TEST_P(MetadataClientTest, ReadsOnlyLaterChangesOfItsOwnCluster) {
  EtcdOptions other_options = etcd_.get_options();
  other_options.key_prefix = "/test2/";
  BlockingClient other_client(other_options);
  ASSERT_TRUE(other_client.swap_item({"foreign", "x"}));
  EXPECT_THAT(other_client.allocate_node_ids(1), ElementsAre(1));
  EXPECT_THAT(client_.allocate_node_ids(5), testing::UnorderedElementsAre(1, 2, 3, 4, 5));

  const Revision first = client_.swap_item({"a", "1"}).value().revision;
  const Revision second = client_.swap_item({"b", "2"}).value().revision;
  EXPECT_THAT(client_.read_changes(0),
              Optional(FieldsAre(second, ElementsAre(FieldsAre("a", "1", first), FieldsAre("b", "2", second)), 5,
                                 client_.guard.history, false, 2U, std::nullopt)));
  EXPECT_THAT(client_.read_changes(first), Optional(FieldsAre(second, ElementsAre(FieldsAre("b", "2", second)), kNoNode,
                                                              client_.guard.history, false, 2U, std::nullopt)));
  EXPECT_THAT(client_.read_changes(second), Optional(FieldsAre(second, IsEmpty(), kNoNode, client_.guard.history, false,
                                                               std::nullopt, std::nullopt)));
  client_.guard.registration_key = "a";
  EXPECT_THAT(client_.read_changes(second).value().registration, Optional(FieldsAre("a", "1", first)));
}

TEST_P(MetadataClientTest, BatchesSwapsWithinTheLimitsOfEtcd) {
  std::vector<MetadataItem> items(2000);
  for (size_t index = 0; index < items.size(); ++index)
    items[index] = {std::to_string(index), std::string(index < 30 ? 100'000 : index % 100, 'x')};
  auto states = client_.swap_items(items);
  // The JSON gateway of etcd 3.4 rarely fails a large request. A batch that exceeds a limit fails both times.
  if (client_.client->get_last_error().ends_with("HTTP status 500: unexpected EOF")) states = client_.swap_items(items);
  for (size_t index = 0; index < items.size(); ++index) {
    ASSERT_THAT(states[index], Optional(FieldsAre(items[index].key, items[index].value, testing::Gt(0))))
        << client_.client->get_last_error();
  }
  const MetadataChanges changes = client_.read_changes(0).value();
  EXPECT_EQ(changes.items.size(), items.size());
  EXPECT_LT(changes.revision, 50);
}

TEST_P(MetadataClientTest, FailsWhileEtcdIsPausedOrKilledAndRecovers) {
  const MetadataItem item = client_.swap_item({"key", "1"}).value();
  BlockingClient short_timeout_client(etcd_.get_options(), 100ms);
  etcd_.signal_member(0, SIGSTOP);
  EXPECT_TRUE(short_timeout_client.wait_for_response(etcd_.get_options().endpoints[0] + ": "));
  EXPECT_THAT(short_timeout_client.client->get_last_error(), testing::ContainsRegex("no reply within 100 ms|time"));
  EXPECT_THAT(short_timeout_client.swap_items(std::vector<MetadataItem>(100, {"key", "2"})),
              testing::Each(testing::IsFalse()));

  etcd_.kill_member(0);
  EXPECT_THAT(short_timeout_client.allocate_node_ids(1), ElementsAre(std::nullopt));
  EXPECT_THAT(short_timeout_client.client->get_last_error(), HasSubstr("cannot connect: Connection refused"));

  etcd_.start_member(0);
  ASSERT_TRUE(short_timeout_client.wait_for_response());
  EXPECT_THAT(client_.swap_item({"key", "3", item.revision}), Optional(FieldsAre("key", "3", item.revision + 1)));
}

TEST_P(MetadataClientTest, DestructorInterruptsRequestsAndDiscardsCallbacks) {
  BlockingClient client(etcd_.get_options(), 1h);
  ASSERT_TRUE(client.read_changes(0));
  etcd_.signal_member(0, SIGSTOP);
  client.client->read_metadata(0, {}, [](const auto&) { FAIL() << "the callback ran after the destructor"; });
  std::this_thread::sleep_for(20ms);
  client.client.reset();
  EXPECT_GT(client.io_context.poll(), 0);
}

TEST(EtcdFailoverTest, ContinuesWhileAnyOneMemberIsPausedOrKilled) {
  TestEtcd etcd(3, /*use_tls=*/false);
  BlockingClient client(etcd.get_options(), 1s);
  ASSERT_TRUE(client.wait_for_response());
  MetadataItem item{"key"};
  const auto expect_swap_and_read = [&] {
    item.value += "x";
    std::optional<MetadataItem> state;
    for (int attempt = 0; attempt < 30 && !state; ++attempt) state = client.swap_item(item);  // Spans an election.
    ASSERT_THAT(state, Optional(FieldsAre("key", item.value, item.value.size() + 1))) << "each swap applies once";
    item = *state;
    EXPECT_TRUE(client.wait_for_response());
  };
  for (uint32_t index = 0; index < 3; ++index) {
    etcd.signal_member(index, SIGSTOP);
    expect_swap_and_read();
    // A client that starts at the paused member does not wait for its timeout.
    EtcdOptions options = etcd.get_options();
    std::swap(options.endpoints[0], options.endpoints[index]);
    EXPECT_TRUE(BlockingClient(options, 1h).swap_item({"key", "stale"}));
    etcd.signal_member(index, SIGCONT);
  }
  etcd.kill_member(0);
  expect_swap_and_read();
}

TEST(EtcdGuardTest, SwapStoresNothingUnlessEachConditionHolds) {
  TestEtcd etcd(1, /*use_tls=*/false);
  BlockingClient client(etcd.get_options());
  ASSERT_TRUE(client.wait_for_response());
  ASSERT_THAT(client.allocate_node_ids(1), ElementsAre(1));
  const HistoryId history = client.guard.history;
  const Revision revision = client.swap_item({"witness", "1\xff!"}).value().revision;
  for (const MetadataGuard& guard :
       {MetadataGuard(), MetadataGuard{{"other", history.revision}},
        MetadataGuard{{history.token, history.revision + 1}}, MetadataGuard{history, "witness", revision + 1},
        MetadataGuard{history, "absent", revision}, MetadataGuard{history, "witness", revision, {}, revision - 1},
        MetadataGuard{history, "", 0, {}, {}, "witness", "1\xfe"},
        MetadataGuard{history, "", 0, {}, {}, "witness", "2"}, MetadataGuard{history, "", 0, {}, {}, "absent", "1"}}) {
    client.guard = guard;
    EXPECT_FALSE(client.swap_item({"key", "value"}));
    EXPECT_EQ(client.read_changes(0).value().revision, revision);
  }
  client.guard = {history, "witness", revision, {}, revision, "witness", "1\xff"};
  EXPECT_THAT(client.swap_item({"key", "value"}), Optional(FieldsAre("key", "value", revision + 1)));
}

TEST(EtcdGuardTest, SwapReplacesOnlyTheExpectedValue) {
  TestEtcd etcd(1, /*use_tls=*/false);
  BlockingClient client(etcd.get_options());
  ASSERT_TRUE(client.wait_for_response());
  const MetadataItem item = client.swap_item({"key", "current"}).value();
  client.guard.replaced_value = "forked";
  EXPECT_EQ(client.swap_item({"key", "successor", item.revision}), item);
  client.guard.replaced_value = item.value;
  EXPECT_THAT(client.swap_item({"key", "successor", item.revision}),
              Optional(FieldsAre("key", "successor", item.revision + 1)));
}

TEST(EtcdGuardTest, OnlyAnotherDaemonReplacesTheAllocationProof) {
  TestEtcd etcd(1, /*use_tls=*/false);
  BlockingClient client(etcd.get_options());
  ASSERT_TRUE(client.wait_for_response());
  ASSERT_THAT(client.allocate_node_ids(1), ElementsAre(1));
  client.guard.allocation_proof = client.allocation_proof;
  ASSERT_THAT(client.allocate_node_ids(1), ElementsAre(2));
  EXPECT_FALSE(client.read_changes(0).value().lacks_allocation_proof);
  EXPECT_TRUE(client.swap_item({"first", "value"}));

  ASSERT_THAT(BlockingClient(etcd.get_options()).allocate_node_ids(1), ElementsAre(3));
  EXPECT_TRUE(client.read_changes(0).value().lacks_allocation_proof);
  EXPECT_FALSE(client.swap_item({"second", "value"}));
}

TEST(EtcdGuardTest, SkipsAnEndpointThatHasLostItsData) {
  TestEtcd etcd(1, /*use_tls=*/false);
  TestEtcd empty_etcd(1, /*use_tls=*/false);
  BlockingClient client(etcd.get_options());
  BlockingClient empty_client(empty_etcd.get_options());
  ASSERT_TRUE(client.wait_for_response() && empty_client.wait_for_response());
  ASSERT_THAT(client.allocate_node_ids(1), ElementsAre(1));
  ASSERT_TRUE(client.swap_item({"cluster", "1"}));

  EtcdOptions options = empty_etcd.get_options();
  options.endpoints.push_back(etcd.get_options().endpoints.front());
  EXPECT_THAT(BlockingClient(options).allocate_node_ids(1), ElementsAre(2));
  BlockingClient writer(options);
  BlockingClient reader(options);
  writer.guard = reader.guard = client.guard;
  EXPECT_TRUE(writer.swap_item({"key", "value"}));
  EXPECT_EQ(reader.read_changes(0).value().items.size(), 2);
  EXPECT_EQ(empty_client.read_changes(0).value().revision, 1);
}

TEST(EtcdCredentialTest, RejectsCertificateOfAnotherAuthorityOrHost) {
  TestEtcd etcd(1, /*use_tls=*/true);
  ASSERT_TRUE(BlockingClient(etcd.get_options()).wait_for_response());
  const TestCredentials foreign_credentials;
  const TlsFiles foreign_files = foreign_credentials.get_files("other-host");
  EtcdOptions options = etcd.get_options();
  options.tls->ca_file = foreign_files.ca_file;
  EXPECT_TRUE(BlockingClient(options).wait_for_response("SSL certificate problem"));

  options.tls = {etcd.get_options().tls->ca_file, foreign_files.certificate_file, foreign_files.key_file};
  EXPECT_TRUE(BlockingClient(options).wait_for_response("bad certificate"));

  etcd.kill_member(0);
  options.tls = etcd.server_tls = foreign_files;
  etcd.start_member(0);
  EXPECT_TRUE(BlockingClient(options).wait_for_response("no alternative certificate subject name matches"));
}

class EtcdHandshakeTest : public testing::Test {
 protected:
  static constexpr Duration kRequestTimeout = 250ms;

  void SetUp() override {
    ASSERT_TRUE(direct_client_.wait_for_response());
    EtcdOptions options = etcd_.get_options();
    options.endpoints = {proxy_.get_url()};
    client_.emplace(options, kRequestTimeout);
  }

  TestEtcd etcd_{1, /*use_tls=*/true};
  BlockingClient direct_client_{etcd_.get_options()};
  DelayingProxy proxy_{etcd_.get_options().endpoints[0], 3 * kRequestTimeout};
  std::optional<BlockingClient> client_;
};

TEST_F(EtcdHandshakeTest, ReachesAMemberWhoseHandshakeExceedsTheRequestTimeout) {
  EXPECT_EQ(client_->swap_item({"key", "value"}), std::nullopt);
  ASSERT_TRUE(client_->wait_for_response());
  EXPECT_THAT(direct_client_.read_changes(0).value().items, IsEmpty()) << "the failed swap was sent later";
}

TEST_F(EtcdHandshakeTest, StalledHandshakeDelaysNeitherRequestsNorTheDestructor) {
  proxy_.set_handshake_delay(1h);
  const Time start_time = read_clock();
  while (proxy_.get_connection_count() < 3) ASSERT_FALSE(client_->read_changes(0));
  proxy_.set_handshake_delay(0s);
  EXPECT_TRUE(client_->wait_for_response());
  client_.reset();
  EXPECT_LT(read_clock() - start_time, Endpoint::kBackgroundConnectTimeout);
}

TEST(EtcdErrorTest, NamesTheSpaceAlarmAndTheMissingGateway) {
  TestEtcd etcd(1, /*use_tls=*/false);
  etcd.kill_member(0);
  etcd.start_member(0, {"--quota-backend-bytes=1"});
  BlockingClient client(etcd.get_options());
  ASSERT_TRUE(client.wait_for_response());
  EXPECT_THAT(client.allocate_node_ids(1), ElementsAre(std::nullopt));
  EXPECT_THAT(client.client->get_last_error(), HasSubstr("database space exceeded (etcd has its NOSPACE alarm"));

  etcd.kill_member(0);
  etcd.start_member(0, {"--enable-grpc-gateway=false"});
  EXPECT_TRUE(client.wait_for_response("set enable-grpc-gateway"));
}

// "localhost" has an IPv6 and an IPv4 address, and the server listens on one of them.
TEST(EtcdAddressTest, TriesEveryAddressOfAHostAndIgnoresTheProxyVariable) {
  using asio::ip::tcp;
  for (const char* address : {"127.0.0.1", "::1"}) {
    asio::io_context io_context;
    tcp::acceptor acceptor(io_context, {asio::ip::make_address(address), 0});
    const uint16_t port = acceptor.local_endpoint().port();
    setenv("http_proxy", "unsupported://", /*replace=*/1);
    std::string request;
    acceptor.async_accept([&](asio::error_code, tcp::socket socket) {
      asio::read_until(socket, asio::dynamic_buffer(request), "{}");
      asio::write(socket, asio::buffer(std::string_view("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")));
    });
    const std::jthread server([&] { io_context.run_for(60s); });
    EXPECT_EQ(Endpoint(fmt::format("http://localhost:{}", port), std::nullopt).post_request("/", "{}", 60s), "ok");
  }
}

TEST(EtcdOptionsTest, ConstructorNamesTheInvalidOption) {
  const auto expect_error = [](const EtcdOptions& options, const std::string& expected) {
    EXPECT_THAT([&] { BlockingClient client(options); }, ThrowsMessage<std::runtime_error>(HasSubstr(expected)));
  };
  expect_error({}, "endpoints is empty");
  for (const char* url : {"127.0.0.1:1", "http://127.0.0.1", "http://127.0.0.1:70000", "https://127.0.0.1:1"}) {
    expect_error({.endpoints = {url}}, url);
  }
  const TlsFiles missing_files{"missing-ca.crt", "missing.crt", "missing.key"};
  expect_error({.endpoints = {"http://127.0.0.1:1"}, .tls = missing_files}, "is not https://HOST:PORT");
  expect_error({.endpoints = {"https://127.0.0.1:1"}, .tls = missing_files}, "ca_file 'missing-ca.crt': No such file");
}

}  // namespace
}  // namespace coblob::etcd
