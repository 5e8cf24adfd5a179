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
#include "protocol/format/node_allocation.h"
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
using Relation = MetadataComparison::Relation;
using Target = MetadataComparison::Target;
using Type = MetadataOperation::Type;

// A MetadataClient whose calls wait for their results.
class BlockingClient {
 public:
  explicit BlockingClient(EtcdOptions options, Duration timeout = 60s) {
    options.read_timeout = options.write_timeout = timeout;
    client.emplace(io_context, std::move(options));
  }

  std::optional<TransactionResult> run_call(MetadataCall call) {
    return wait_for_result<TransactionResult>([&](auto callback) { client->run_transaction(call, callback); });
  }

  std::optional<TransactionResult> run_transaction(const MetadataTransaction& transaction) {
    return run_call({[transaction](uint64_t /*attempt_id*/) { return transaction; }});
  }

  std::optional<std::vector<KeyState>> read_keys(const KeyRange& range = {"", "\xff"}) {
    const auto result = run_transaction({.on_success = {{Type::kRead, range}}});
    return result ? std::optional(result->ranges.at(0).keys) : std::nullopt;
  }

  // Returns the revision, or 0 on failure.
  Revision put_value(const std::string& key, const std::string& value) {
    return run_transaction({.on_success = {{Type::kPut, {key}, value}}}).value_or(TransactionResult()).revision;
  }

  // Returns the key after the transaction, which stores value if the key has revision.
  std::optional<KeyState> swap_value(const std::string& key, const std::string& value, Revision revision) {
    const MetadataOperation read{Type::kRead, {key}};
    const auto result =
        run_transaction({{{.range = {key}, .number = revision}}, {{Type::kPut, {key}, value}, read}, {read}});
    return result ? std::optional(result->ranges.back().keys.at(0)) : std::nullopt;
  }

  // An endpoint's rank is the version of the key "rank".
  std::optional<NodeIdAllocation> allocate_node_id() {
    const auto rank_data = [](const TransactionRunner& run) {
      const std::vector<KeyState> keys = run({.on_success = {{Type::kRead, {"rank"}}}}).ranges[0].keys;
      return DataRank(keys.empty() ? 0 : keys[0].version, 0);
    };
    const auto result = wait_for_result<TransactionResult>([&](auto callback) {
      client->run_on_newest_endpoint(rank_data, protocol::make_allocation_call("node"), callback);
    });
    return result ? protocol::decode_allocation("node", *result) : std::nullopt;
  }

  std::optional<bool> read_space_alarm() {
    return wait_for_result<bool>([&](auto callback) { client->read_space_alarm(callback); });
  }

  // Repeats a read until it succeeds or, if expected_error is given, fails with it. Returns false on timeout.
  [[nodiscard]] bool wait_for_response(const std::string& expected_error = {}) {
    for (const Time deadline = read_clock() + 60s; read_clock() < deadline; std::this_thread::sleep_for(20ms)) {
      if (read_keys()) return expected_error.empty();
      if (!expected_error.empty() && client->get_last_error().find(expected_error) != std::string::npos) return true;
    }
    ADD_FAILURE() << client->get_last_error();
    return false;
  }

  asio::io_context io_context;
  std::optional<MetadataClient> client;

 private:
  template <typename Result>
  std::optional<Result> wait_for_result(const auto& start_call) {
    std::optional<Result> result;
    bool is_finished = false;
    start_call([&](std::optional<Result> value) {
      result = std::move(value);
      is_finished = true;
    });
    EXPECT_FALSE(is_finished) << "the callback ran synchronously";
    while (!is_finished && io_context.run_one() > 0) continue;
    return result;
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

TEST_P(MetadataClientTest, OperationsSeeTheEarlierOnesAndShareOneRevision) {
  const std::string key("k\0\xff", 3);
  const std::string value("\0\xfe\xff\"", 4);
  const Revision first = client_.put_value("k1", "old");
  ASSERT_EQ(client_.put_value("k2", "deleted"), first + 1);
  const KeyRange range = get_prefix_range("k");
  const MetadataTransaction transaction{.on_success = {{Type::kPut, {key}, value},
                                                       {Type::kDelete, get_prefix_range("k2")},
                                                       {Type::kRead, range},
                                                       {Type::kReadKeys, range, "", first + 1},
                                                       {Type::kCount, range},
                                                       {Type::kCount, {"absent"}}}};
  const TransactionResult result = client_.run_transaction(transaction).value();
  EXPECT_TRUE(result.has_succeeded);
  EXPECT_EQ(result.revision, first + 2);
  const auto is_empty = FieldsAre(IsEmpty(), 0);
  EXPECT_THAT(
      result.ranges,
      ElementsAre(is_empty, is_empty,
                  FieldsAre(ElementsAre(FieldsAre(key, value, first + 2, 1), FieldsAre("k1", "old", first, 1)), 0),
                  FieldsAre(ElementsAre(FieldsAre(key, "", first + 2, 1)), 0), FieldsAre(IsEmpty(), 2), is_empty));
}

TEST_P(MetadataClientTest, ComparisonsFollowTheContract) {
  const Revision first = client_.put_value("a1", "");
  client_.put_value("a2", "first");
  const Revision last = client_.put_value("a2", "1\xff");
  const KeyRange range = get_prefix_range("a");
  const std::vector<std::pair<MetadataComparison, bool>> cases = {
      {{{"a2"}, Target::kValue, Relation::kEqual, 0, "1\xff"}, true},
      {{{"a2"}, Target::kValue, Relation::kEqual, 0, "1"}, false},
      {{{"a2"}, Target::kValue, Relation::kGreater, 0, "1\xfe"}, true},
      {{{"a1"}, Target::kValue, Relation::kEqual, 0, ""}, true},
      {{{"absent"}, Target::kValue, Relation::kEqual, 0, ""}, false},
      {{{"absent"}, Target::kRevision, Relation::kEqual, 0}, true},
      {{{"absent"}, Target::kVersion, Relation::kGreater, 0}, false},
      {{{"a1"}, Target::kRevision, Relation::kEqual, 0}, false},
      {{{"a1"}, Target::kRevision, Relation::kEqual, first}, true},
      {{{"a2"}, Target::kVersion, Relation::kEqual, 2}, true},
      {{range, Target::kRevision, Relation::kLess, last + 1}, true},
      {{range, Target::kRevision, Relation::kLess, last}, false},
      {{get_prefix_range("b"), Target::kRevision, Relation::kEqual, 0}, true},
  };
  for (size_t index = 0; index < cases.size(); ++index) {
    const auto& [comparison, is_true] = cases[index];
    const TransactionResult result = client_.run_transaction({{comparison}, {}, {{Type::kCount, range}}}).value();
    EXPECT_EQ(result.has_succeeded, is_true) << "case " << index;
    EXPECT_EQ(result.ranges.size(), is_true ? 0 : 1) << "case " << index;
  }
}

TEST_P(MetadataClientTest, ReachesOnlyTheKeysOfItsOwnCluster) {
  EtcdOptions other_options = etcd_.get_options();
  other_options.key_prefix = "/test2/";
  BlockingClient other_client(other_options);
  ASSERT_NE(other_client.put_value("foreign", "x"), 0);
  EXPECT_THAT(client_.read_keys(), Optional(IsEmpty()));
  ASSERT_TRUE(client_.run_transaction({.on_success = {{Type::kDelete, {"", "\xff"}}}}));
  EXPECT_EQ(other_client.read_keys().value().size(), 1);
}

TEST_P(MetadataClientTest, AcceptsTheLargestTransaction) {
  MetadataTransaction transaction;
  for (size_t index = 0; index < kMaxTransactionOperationCount; ++index) {
    transaction.comparisons.push_back({.range = {std::to_string(index)}, .relation = Relation::kLess, .number = 9});
    transaction.on_success.push_back({Type::kPut, {std::to_string(index)}, std::string(4096, 'x')});
    transaction.on_failure.push_back({Type::kRead, {std::to_string(index)}});
  }
  auto result = client_.run_transaction(transaction);
  // The JSON gateway of etcd 3.4 rarely fails a large request. One that exceeds a limit fails both times.
  if (client_.client->get_last_error().ends_with("HTTP status 500: unexpected EOF"))
    result = client_.run_transaction(transaction);
  ASSERT_TRUE(result) << client_.client->get_last_error();
  EXPECT_EQ(client_.read_keys().value().size(), kMaxTransactionOperationCount);
}

TEST_P(MetadataClientTest, FailsWhileEtcdIsPausedOrKilledAndRecovers) {
  const Revision revision = client_.put_value("key", "1");
  BlockingClient short_timeout_client(etcd_.get_options(), 100ms);
  etcd_.signal_member(0, SIGSTOP);
  EXPECT_TRUE(short_timeout_client.wait_for_response(etcd_.get_options().endpoints[0] + ": "));
  EXPECT_THAT(short_timeout_client.client->get_last_error(), testing::ContainsRegex("no reply within 100 ms|time"));
  EXPECT_FALSE(short_timeout_client.swap_value("key", "2", 0));

  etcd_.kill_member(0);
  EXPECT_FALSE(short_timeout_client.allocate_node_id());
  EXPECT_THAT(short_timeout_client.client->get_last_error(), HasSubstr("cannot connect: Connection refused"));

  etcd_.start_member(0);
  ASSERT_TRUE(short_timeout_client.wait_for_response());
  EXPECT_THAT(client_.swap_value("key", "3", revision), Optional(FieldsAre("key", "3", revision + 1, 2)));
}

TEST_P(MetadataClientTest, DestructorInterruptsRequestsAndDiscardsCallbacks) {
  BlockingClient client(etcd_.get_options(), 1h);
  ASSERT_TRUE(client.read_keys());
  etcd_.signal_member(0, SIGSTOP);
  client.client->run_transaction({[](uint64_t /*attempt_id*/) { return MetadataTransaction(); }},
                                 [](const auto&) { FAIL() << "the callback ran after the destructor"; });
  std::this_thread::sleep_for(20ms);
  client.client.reset();
  EXPECT_GT(client.io_context.poll(), 0);
}

TEST(EtcdFailoverTest, ContinuesWhileAnyOneMemberIsPausedOrKilled) {
  TestEtcd etcd(3, /*use_tls=*/false);
  BlockingClient client(etcd.get_options(), 1s);
  ASSERT_TRUE(client.wait_for_response());
  KeyState last_state;
  const auto expect_swap_and_read = [&] {
    const std::string value = last_state.value + "x";
    std::optional<KeyState> state;
    for (int attempt = 0; attempt < 30 && !state; ++attempt)  // Spans an election.
      state = client.swap_value("key", value, last_state.revision);
    ASSERT_THAT(state, Optional(FieldsAre("key", value, value.size() + 1, value.size()))) << "each swap applies once";
    last_state = *state;
    EXPECT_TRUE(client.wait_for_response());
  };
  for (uint32_t index = 0; index < 3; ++index) {
    etcd.signal_member(index, SIGSTOP);
    expect_swap_and_read();
    // A client that starts at the paused member does not wait for its timeout.
    EtcdOptions options = etcd.get_options();
    std::swap(options.endpoints[0], options.endpoints[index]);
    EXPECT_TRUE(BlockingClient(options, 1h).swap_value("key", "stale", 0));
    etcd.signal_member(index, SIGCONT);
  }
  etcd.kill_member(0);
  expect_swap_and_read();
}

TEST(EtcdFailoverTest, EachAttemptHasANewId) {
  TestEtcd etcd(1, /*use_tls=*/false);
  EtcdOptions options = etcd.get_options();
  options.endpoints.resize(3, options.endpoints[0]);
  options.write_hedge_delay = 1h;
  BlockingClient client(options);
  ASSERT_TRUE(client.wait_for_response());
  const auto make_put = [](uint64_t attempt_id) {
    return MetadataTransaction{.on_success = {{Type::kPut, {std::to_string(attempt_id)}}}};
  };
  const TransactionResult result = client.run_call({make_put, [](const auto& /*result*/) { return false; }}).value();
  EXPECT_EQ(client.read_keys().value().size(), 3);
  EXPECT_EQ(client.read_keys({std::to_string(result.attempt_id)}).value().at(0).revision, 2) << "the first result";
}

TEST(EtcdAllocationTest, NextAllocationOfTheNameEndsTheProof) {
  TestEtcd etcd(1, /*use_tls=*/false);
  BlockingClient client(etcd.get_options());
  ASSERT_TRUE(client.wait_for_response());
  const auto has_proof = [&](const NodeIdAllocation& allocation) {
    return client.run_transaction({protocol::make_allocation_comparisons(allocation.proof)}).value().has_succeeded;
  };
  const NodeIdAllocation first = client.allocate_node_id().value();
  EXPECT_EQ(first.id, 1);
  EXPECT_TRUE(has_proof(first));
  const NodeIdAllocation second = client.allocate_node_id().value();
  EXPECT_EQ(second.id, 2);
  EXPECT_FALSE(has_proof(first));
  EXPECT_TRUE(has_proof(second));

  ASSERT_TRUE(client.run_transaction({.on_success = protocol::make_allocation_reset(NodeId{70})}));
  EXPECT_GT(client.allocate_node_id().value().id, 70);
  client.put_value("node_counter_base", "text");
  EXPECT_FALSE(client.allocate_node_id());
}

TEST(EtcdAllocationTest, SkipsAnEndpointThatHasLostItsData) {
  TestEtcd etcd(1, /*use_tls=*/false);
  TestEtcd other_etcd(1, /*use_tls=*/false);
  BlockingClient client(etcd.get_options());
  BlockingClient other_client(other_etcd.get_options());
  ASSERT_TRUE(client.wait_for_response() && other_client.wait_for_response());
  ASSERT_EQ(client.allocate_node_id().value().id, 1);
  client.put_value("rank", "");
  client.put_value("rank", "");

  EtcdOptions options = other_etcd.get_options();
  options.endpoints.push_back(etcd.get_options().endpoints.front());
  EXPECT_EQ(BlockingClient(options).allocate_node_id().value().id, 2);
  other_client.put_value("rank", "");
  BlockingClient starting_client(options);
  EXPECT_EQ(starting_client.allocate_node_id().value().id, 3);
  EXPECT_EQ(starting_client.read_keys({"rank"}).value().at(0).version, 2);

  const MetadataTransaction guarded_put{{{{"rank"}, Target::kVersion, Relation::kEqual, 2}}, {{Type::kPut, {"key"}}}};
  const MetadataCall call{[&](uint64_t /*attempt_id*/) { return MetadataTransaction(guarded_put); },
                          &TransactionResult::has_succeeded};
  EXPECT_TRUE(BlockingClient(options).run_call(call).value().has_succeeded);
  EXPECT_EQ(other_client.read_keys().value().size(), 1);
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
  EXPECT_EQ(client_->put_value("key", "value"), 0);
  ASSERT_TRUE(client_->wait_for_response());
  EXPECT_THAT(direct_client_.read_keys(), Optional(IsEmpty())) << "the failed put was sent later";
}

TEST_F(EtcdHandshakeTest, StalledHandshakeDelaysNeitherRequestsNorTheDestructor) {
  proxy_.set_handshake_delay(1h);
  const Time start_time = read_clock();
  while (proxy_.get_connection_count() < 3) ASSERT_FALSE(client_->read_keys());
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
  EXPECT_EQ(client.read_space_alarm(), false);
  EXPECT_FALSE(client.allocate_node_id());
  EXPECT_THAT(client.client->get_last_error(), HasSubstr("database space exceeded (etcd has its NOSPACE alarm"));
  EXPECT_EQ(client.read_space_alarm(), true);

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

TEST(EtcdConnectionTest, RequestIsNotRepeatedAfterItsConnectionCloses) {
  using asio::ip::tcp;
  asio::io_context io_context;
  tcp::acceptor acceptor(io_context, {asio::ip::make_address("127.0.0.1"), 0});
  // Each connection answers its first request, and closes after the second.
  std::function<void(asio::error_code, tcp::socket)> serve_connection = [&](asio::error_code error,
                                                                            tcp::socket socket) {
    std::string requests;
    asio::read_until(socket, asio::dynamic_buffer(requests), "{}", error);
    asio::write(socket, asio::buffer(std::string_view("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")), error);
    requests.clear();
    asio::read_until(socket, asio::dynamic_buffer(requests), "{}", error);
    acceptor.async_accept(serve_connection);
  };
  acceptor.async_accept(serve_connection);
  const std::jthread server([&] { io_context.run_for(60s); });
  Endpoint endpoint(fmt::format("http://127.0.0.1:{}", acceptor.local_endpoint().port()), std::nullopt);
  EXPECT_EQ(endpoint.post_request("/", "{}", 60s), "ok");
  EXPECT_THAT([&] { endpoint.post_request("/", "{}", 60s); },
              ThrowsMessage<std::runtime_error>(HasSubstr("closed before the reply")));
  io_context.stop();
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
