#include "daemon/config.h"

#include <asio/ip/host_name.hpp>
#include <boost/pfr/ops_fields.hpp>
#include <regex>

#include "directory_fixture.h"

namespace coblob::daemon {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMebibyte = 1 << 20;
const std::string kTlsSection = "tls = {ca_file = 'a.pem', certificate_file = 'b.pem', key_file = '/c.pem'}\n";

class ConfigTest : public DirectoryFixture {
 protected:
  DaemonConfig load_text(const std::string& text) {
    write_file(directory_ / "node.toml", text);
    return load_config(directory_ / "node.toml");
  }
};

TEST_F(ConfigTest, DerivesDefaults) {
  const DaemonConfig config = load_text("cluster.expected_node_count = 400");
  EXPECT_EQ(config.node.cluster.shard_count, 3200);
  EXPECT_EQ(config.mirror.shard_count, 3200);
  EXPECT_EQ(config.node.failure_domain, asio::ip::host_name());
  EXPECT_EQ(config.etcd.key_prefix, "/coblob/default/");
  EXPECT_FALSE(config.transport.tls);
}

TEST_F(ConfigTest, ManualListsTheActualDefaults) {
  const std::regex heading(R"(## `\[(\w+)\]`)");
  const std::regex row(R"(\| `([\w.]+)` \| `([^`]+)` \|.*)");
  std::ifstream manual(CONFIGURATION_MANUAL);
  std::string prefix;
  std::string text;
  for (std::string line; std::getline(manual, line) && line != "## Status document";) {
    std::smatch match;
    if (line.starts_with("## ")) prefix = std::regex_match(line, match, heading) ? match.format("$1.") : "";
    if (std::regex_match(line, match, row)) text += prefix + match.format("$1 = $2\n");
  }
  ASSERT_GT(std::ranges::count(text, '\n'), 25);
  EXPECT_TRUE(boost::pfr::eq_fields(load_text(text).node, load_text("").node)) << text;
}

TEST_F(ConfigTest, ReadsValuesWithByteOrderMarkAndCrlf) {
  const DaemonConfig config = load_text(
      "\xEF\xBB\xBF[cluster]\r\ncache_lease = '1.5s'\r\n[protocol]\r\nrelay_depth = 2\r\nmax_inline_value_size = '2 "
      "kB'\r\n"
      "[node]\r\nsocket = 'a.sock'\r\nsocket_mode = '666'\r\n[scheduling]\r\npolicy = 'fifo'\r\n");
  EXPECT_EQ(config.node.cluster.cache_lease, 1500ms);
  EXPECT_EQ(config.node.relay_depth, 2);
  EXPECT_EQ(config.node.max_inline_value_size, 2000);
  EXPECT_EQ(config.socket_path, directory_ / "a.sock");
  EXPECT_EQ(config.socket_mode, 0666);
  EXPECT_EQ(config.scheduling.policy, SchedulingPolicy::kFifo);
}

TEST_F(ConfigTest, SizeWithALeadingZeroIsDecimal) {
  EXPECT_EQ(load_text("memory.total = '020MiB'").mirror.memory_bytes, 20 * kMebibyte);
}

TEST_F(ConfigTest, UnsetBudgetsShareTheRemainingMemory) {
  const DaemonConfig config = load_text("memory = {total = '100MiB', cache = '86MiB', pins = '1MiB'}");
  EXPECT_EQ(config.mirror.memory_bytes, 100 * kMebibyte);
  EXPECT_EQ(config.mirror.cache_bytes, 86 * kMebibyte);
  EXPECT_EQ(config.node.replica_bytes, 11 * kMebibyte);
  EXPECT_EQ(config.node.staging_bytes, 2 * kMebibyte);
}

TEST_F(ConfigTest, TotalMemoryDefaultsToTheSumOfAllBudgets) {
  const DaemonConfig config =
      load_text("memory = {replicas = '4GiB', cache = '2MiB', staging = '1MiB', pins = 1048576}");
  EXPECT_EQ(config.mirror.memory_bytes, 4100 * kMebibyte);
}

TEST_F(ConfigTest, AcceptsPlainTcpOnLoopbackOrWhenExplicit) {
  EXPECT_NO_THROW(load_text("peer.listen = '127.9.8.7:1'\netcd.endpoints = ['http://[::1]:2', 'http://localhost:3/']"));
  EXPECT_NO_THROW(
      load_text("peer = {listen = '0.0.0.0:1', advertise = 'a:1', allow_plain_tcp = true}\n"
                "etcd = {endpoints = ['http://b:2'], allow_plain_tcp = true}"));
}

TEST_F(ConfigTest, EtcdUsesTlsOnlyWithHttps) {
  EXPECT_FALSE(load_text(kTlsSection).etcd.tls);
  const DaemonConfig config = load_text(kTlsSection + "peer.listen = '192.0.2.1:1'\netcd.endpoints = ['https://a:2']");
  EXPECT_EQ(config.transport.tls.value().ca_file, directory_ / "a.pem");
  EXPECT_EQ(config.etcd.tls.value().key_file, "/c.pem");
}

TEST_F(ConfigTest, ErrorsNameTheFileKeyAndValue) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[memory]\ntotl = '1GiB'", R"(:2: memory.totl = "1GiB": unknown key; [memory] has cache, pins,)"},
      {"[access]\ngroup = 'a'", ":1: access = {...}: expected [[access]], with two brackets"},
      {"[[access]]\ngroup = 'a'", ":1: access[0] = {...}: access[0].write_prefixes is not set: expected key prefixes"},
      {"[[access]]\nwrite_prefixes = []",
       ":1: access[0] = {...}: access[0].group is not set: expected the name or number"},
      {"[[access]]\nuser = 'a'", R"(:2: access.user = "a": unknown key; [access] has group, write_prefixes)"},
      {"[[access]]\nwrite_prefixes = 'a/'", R"(:2: access[0].write_prefixes = "a/": expected an array of strings)"},
      {"[[access]]\ngroup = 'a'\nwrite_prefixes = ['a/*']",
       R"(:3: access[0].write_prefixes = [ "a/*" ]: a prefix is not)"},
      {"[memroy]\ntotal = 1", ":1: memroy = {...}: expected one of the sections [admin], [cache], [cluster],"},
      {"memory = '1GiB'", R"(:1: memory = "1GiB": expected one of the sections)"},
      {"[node]\nname = a", ":2: invalid TOML"},
      {"memory.total = '1 lot'", R"(:1: memory.total = "1 lot": expected a byte count)"},
      {"memory.total = 'GiB'", R"(:1: memory.total = "GiB": expected a byte count)"},
      {"memory.total = -1", ":1: memory.total = -1: expected a byte count"},
      {"memory.total = 256", ":1: memory.total = 256: expected a size from"},
      {"memory.total = '8MiB'", R"(:1: memory.total = "8MiB": expected a size from 16777216)"},
      {"memory.total = '3TiB'", R"(:1: memory.total = "3TiB": expected a size from)"},
      {"memory.total = '0x10GiB'", R"(:1: memory.total = "0x10GiB": expected a byte count)"},
      {"memory.total = '1.5GiB'", R"(:1: memory.total = "1.5GiB": expected a byte count)"},
      {"peer.advertise = '127.0.0.1:0'", R"(:1: peer.advertise = "127.0.0.1:0": other nodes cannot connect)"},
      {"admin.listen = '127.0.0.300:1'", R"(:1: admin.listen = "127.0.0.300:1": expected HOST:PORT or)"},
      {"admin.listen = 'http://a:1'", R"(:1: admin.listen = "http://a:1": expected HOST:PORT or)"},
      {"admin.listen = 'fd00::1'", R"(:1: admin.listen = "fd00::1": expected HOST:PORT or)"},
      {"etcd.endpoints = ['http://::1:2']", R"(:1: etcd.endpoints = [ "http://::1:2" ]: expected either)"},
      {"etcd.endpoints = ['http://localhost:0']", R"(:1: etcd.endpoints = [ "http://localhost:0" ]: expected)"},
      {std::string("\xFF\xFE#\0", 4), ": the file has NUL bytes"},
      {"memory.cache = '1GiB'", R"(:1: memory.cache = "1GiB": memory.total is not set: 1073741824 bytes are too few)"},
      {"cluster.ownership_lease = '500ms'", R"(:1: cluster.ownership_lease = "500ms": protocol.suspicion_timeout is)"},
      {"cluster.cache_lease = 500", ":1: cluster.cache_lease = 500: expected a duration with a unit"},
      {"cluster.cache_lease = '-1s'", R"(:1: cluster.cache_lease = "-1s": expected a duration from 10ms to 24h)"},
      {"cluster.expected_node_count = 2", ":1: cluster.expected_node_count = 2: expected an integer from 3"},
      {"cluster.shard_count = true", ":1: cluster.shard_count = true: expected an integer"},
      {"cluster.name = 'a/b'", R"(:1: cluster.name = "a/b": expected 1 to 255 letters)"},
      {"protocol.relay_batching = true", ":1: protocol.relay_batching = true: this setting was removed"},
      {"protocol.refill = 'yes'", R"(:1: protocol.refill = "yes": expected true or false)"},
      {"protocol.suspicion_timeout = '1m'", R"(:1: protocol.suspicion_timeout = "1m": 60000 ms is not below)"},
      {"node.socket_mode = 660", ":1: node.socket_mode = 660: expected a quoted string"},
      {"node.socket = '" + std::string(200, 'a') + "'", ":1: node.socket = \"aaa"},
      {"log.level = 'all'", R"(:1: log.level = "all": expected one of "debug", "error")"},
      {"admin.listen = '7401'", R"(:1: admin.listen = "7401": expected HOST:PORT)"},
      {"peer.listen = '192.0.2.1:1'", R"(:1: peer.listen = "192.0.2.1:1": an address outside loopback needs [tls])"},
      {"peer.listen = '127.example:1'", R"(:1: peer.listen = "127.example:1": an address outside loopback)"},
      {"peer = {listen = '0.0.0.0:1', advertise = '127.0.0.1:1'}", R"(:1: peer.listen = "0.0.0.0:1": an address)"},
      {"peer.listen = '[::]:1'\n" + kTlsSection, R"(:1: peer.listen = "[::]:1": peer.advertise is not set)"},
      {"tls.ca_file = 'a.pem'", ":1: tls = {...}: tls.certificate_file is not set"},
      {"etcd.endpoints = []", ":1: etcd.endpoints = []: expected a non-empty array"},
      {"etcd.endpoints = ['a:1']", R"(:1: etcd.endpoints = [ "a:1" ]: expected either http://)"},
      {"etcd.endpoints = ['http://a:1']", R"(:1: etcd.endpoints = [ "http://a:1" ]: an endpoint outside loopback)"},
      {"etcd.endpoints = ['https://a:1']", R"(:1: etcd.endpoints = [ "https://a:1" ]: https needs [tls])"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { load_text(test_case.first); }, throws_error_with("node.toml" + test_case.second));
  }
}

TEST_F(ConfigTest, ReportsUnreadableFiles) {
  EXPECT_THAT([&] { load_config(directory_ / "absent.toml"); }, throws_error_with("absent.toml: No such file"));
  EXPECT_THAT([&] { load_config(directory_); }, throws_error_with("Is a directory"));
  EXPECT_THAT([&] { load_text(std::string(1 << 20, '#')); }, throws_error_with("at most 65536 bytes"));
}

}  // namespace
}  // namespace coblob::daemon
