// Compares a dataset of 300 curves with separate keys, from C++ and C. Every node subscribes to both.
#include <future>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "benchmark_cluster.h"
#include "coblob/coblob.h"
#include "coblob/dataset.h"

namespace coblob::test {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::string_view kDatasetName = "market";
constexpr size_t kCurveCount = 300;
constexpr size_t kPublisherCount = 12;
constexpr size_t kCurvesPerCommit = 5;
constexpr auto kCommitInterval = 100ms;
constexpr auto kLoadDuration = 35s;  // Includes two garbage collections that delete a whole interval's values.
const std::string kCurve(4096, 'c');

template <typename T>
T require_value(Result<T> result) {
  require_ok(result);
  return std::move(*result);
}

std::string make_curve_key(size_t index) { return "curves/" + std::to_string(1000 + index); }

// Keeps all curves cached on one node.
struct Market {
  explicit Market(size_t node_index) : client(connect_to_node(node_index)) {}

  Client client;
  Subscription subscription = require_value(client.subscribe("curves/"));
  Dataset dataset = require_value(client.open_dataset(kDatasetName, {.subscribe = true}));
};

const std::vector<Market>& get_markets() {
  get_cluster_nodes();  // Outlives the clients.
  static const std::vector<Market> markets = [] {
    std::vector<Market> markets;
    while (markets.size() < get_cluster_nodes().size()) markets.emplace_back(markets.size());
    const Transaction transaction = markets[0].dataset.begin_transaction();
    for (size_t index = 0; index < kCurveCount; ++index) {
      require_ok(markets[0].client.put(make_curve_key(index), kCurve));
      require_ok(transaction.put(make_curve_key(index), kCurve));
    }
    require_ok(transaction.commit());
    return markets;
  }();
  return markets;
}

struct CHandles {
  explicit CHandles(size_t node_index) {
    get_markets();
    coblob_connect(get_cluster_nodes().at(node_index).socket.c_str(), &client);
    coblob_open_dataset(client, kDatasetName.data(), kDatasetName.size(), nullptr, &dataset);
    coblob_dataset_get_snapshot(dataset, nullptr, &snapshot);
  }
  CHandles(const CHandles&) = delete;
  CHandles& operator=(const CHandles&) = delete;
  ~CHandles() {
    coblob_release_snapshot(snapshot);
    coblob_release_dataset(dataset);
    coblob_close(client);
  }

  coblob_client* client = nullptr;
  coblob_dataset* dataset = nullptr;
  coblob_dataset_snapshot* snapshot = nullptr;
};

// read_size(key) returns the size of the value.
void time_reads(benchmark::State& state, const auto& read_size) {
  std::vector<double> weights;
  while (weights.size() < kCurveCount) weights.push_back(1.0 / static_cast<double>(weights.size() + 1));
  std::discrete_distribution<size_t> zipf(weights.begin(), weights.end());
  std::mt19937 random(1);
  std::vector<std::string> keys(4096);
  for (std::string& key : keys) key = make_curve_key(zipf(random));
  size_t index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    if (read_size(keys[index++ % 4096]) != kCurve.size()) throw std::runtime_error("a read failed");
  }
}

void time_plain_get(benchmark::State& state) {
  const Client& client = get_markets()[1].client;
  time_reads(state, [&](const std::string& key) { return client.get(key)->size(); });
}
BENCHMARK(time_plain_get)->Name("dataset/get/cpp/plain");

void time_snapshot_get(benchmark::State& state) {
  const DatasetSnapshot snapshot = require_value(get_markets()[1].dataset.get_snapshot());
  time_reads(state, [&](const std::string& key) { return snapshot.get(key)->size(); });
}
BENCHMARK(time_snapshot_get)->Name("dataset/get/cpp/snapshot");

template <bool kUsesSnapshot>
void time_c_get(benchmark::State& state) {
  const CHandles handles(1);
  time_reads(state, [&](const std::string& key) {
    coblob_view view;
    kUsesSnapshot ? coblob_snapshot_get(handles.snapshot, key.data(), key.size(), 0, &view)
                  : coblob_get(handles.client, key.data(), key.size(), nullptr, &view);
    const size_t size = view.size;
    coblob_release_view(&view);
    return size;
  });
}
BENCHMARK(time_c_get<false>)->Name("dataset/get/c/plain");
BENCHMARK(time_c_get<true>)->Name("dataset/get/c/snapshot");

template <bool kFollowsCommit>
void time_get_snapshot(benchmark::State& state) {
  const std::vector<Market>& markets = get_markets();
  for ([[maybe_unused]] auto iteration : state) {
    if (kFollowsCommit) {
      const Transaction transaction = markets[0].dataset.begin_transaction();
      for (size_t index = 0; index < kCurvesPerCommit; ++index)
        require_ok(transaction.put(make_curve_key(index), kCurve));
      require_ok(transaction.commit());
    }
    const Clock::time_point start_time = Clock::now();
    require_ok(markets[1].dataset.get_snapshot());
    state.SetIterationTime(std::chrono::duration<double>(Clock::now() - start_time).count());
  }
}
BENCHMARK(time_get_snapshot<false>)->Name("dataset/get_snapshot/unchanged")->UseManualTime();
BENCHMARK(time_get_snapshot<true>)->Name("dataset/get_snapshot/after_commit")->UseManualTime()->Iterations(320);

double get_sent_bytes() {
  double total = 0;
  for (const Market& market : get_markets()) {
    const auto status = nlohmann::json::parse(require_value(market.client.run_admin_command("status")));
    total += status.at("transport").at("sent_frame_bytes").get<double>();
  }
  return total;
}

enum class Writer : uint8_t { kPlainPuts, kCppCommit, kCCommit };

// Returns the latency of each put or commit, in milliseconds.
std::vector<double> run_publisher(Writer writer, size_t publisher, Clock::time_point start_time) {
  const size_t node_index = publisher % get_markets().size();
  const Client client = connect_to_node(node_index);
  const Dataset dataset = require_value(client.open_dataset(kDatasetName));
  const CHandles handles(node_index);
  std::vector<double> latencies;
  const auto time_call = [&](const auto& call) {
    const Clock::time_point call_time = Clock::now();
    call();
    latencies.push_back(std::chrono::duration<double, std::milli>(Clock::now() - call_time).count());
  };
  std::mt19937 random(publisher);
  std::vector<std::string> own_keys;
  for (size_t index = publisher; index < kCurveCount; index += kPublisherCount)
    own_keys.push_back(make_curve_key(index));
  for (Clock::time_point tick = start_time; tick < start_time + kLoadDuration; tick += kCommitInterval) {
    std::ranges::shuffle(own_keys, random);
    const std::span keys = std::span(own_keys).first(kCurvesPerCommit);
    std::this_thread::sleep_until(tick + std::chrono::microseconds(random() % (kCommitInterval / 1us)));
    if (writer == Writer::kPlainPuts) {
      for (const std::string& key : keys) time_call([&] { require_ok(client.put(key, kCurve)); });
    } else if (writer == Writer::kCppCommit) {
      time_call([&] {
        const Transaction transaction = dataset.begin_transaction();
        for (const std::string& key : keys) require_ok(transaction.put(key, kCurve));
        require_ok(transaction.commit());
      });
    } else {
      time_call([&] {
        coblob_transaction* transaction = nullptr;
        coblob_dataset_begin_transaction(handles.dataset, &transaction);
        for (const std::string& key : keys)
          coblob_transaction_put(transaction, key.data(), key.size(), kCurve.data(), kCurve.size());
        if (coblob_transaction_commit(transaction, nullptr, nullptr) != COBLOB_OK)
          throw std::runtime_error(coblob_get_last_error_message());
        coblob_release_transaction(transaction);
      });
    }
  }
  return latencies;
}

// Reads all curves of one snapshot every 20 ms, and returns the share of the reads that missed.
double run_reader(Clock::time_point end_time) {
  const Client client = connect_to_node(1);
  const Dataset dataset = require_value(client.open_dataset(kDatasetName));
  double read_count = 0;
  for (; Clock::now() < end_time; read_count += kCurveCount + 1) {
    const DatasetSnapshot snapshot = require_value(dataset.get_snapshot());
    for (size_t index = 0; index < kCurveCount; ++index) require_ok(snapshot.get(make_curve_key(index)));
    std::this_thread::sleep_for(20ms);
  }
  return static_cast<double>(client.get_miss_count()) / read_count;
}

// The bytes exclude those of an idle cluster, and include the deletes of all replaced values.
template <Writer kWriter>
void time_publishers(benchmark::State& state) {
  const Dataset& dataset = get_markets()[0].dataset;
  require_ok(dataset.collect_garbage());
  const double idle_start_bytes = get_sent_bytes();
  std::this_thread::sleep_for(2s);
  const double start_bytes = get_sent_bytes();
  const Clock::time_point start_time = Clock::now();
  std::vector<double> latencies;
  for ([[maybe_unused]] auto iteration : state) {
    std::vector<std::future<std::vector<double>>> publishers;
    while (publishers.size() < kPublisherCount)
      publishers.push_back(std::async(std::launch::async, run_publisher, kWriter, publishers.size(), start_time));
    state.counters["miss_ratio"] = run_reader(start_time + kLoadDuration);
    for (auto& publisher : publishers) std::ranges::copy(publisher.get(), std::back_inserter(latencies));
  }
  require_ok(dataset.collect_garbage());
  const double idle_bytes = (start_bytes - idle_start_bytes) * ((Clock::now() - start_time) / 2.0s);
  state.counters["bytes_per_tick"] =
      (get_sent_bytes() - start_bytes - idle_bytes) / (kPublisherCount * (kLoadDuration / kCommitInterval));
  std::ranges::sort(latencies);
  state.counters["p50_ms"] = latencies[latencies.size() / 2];
  state.counters["p99_ms"] = latencies[latencies.size() * 99 / 100];
}
BENCHMARK(time_publishers<Writer::kPlainPuts>)->Name("dataset/publishers/plain_put")->Iterations(1);
BENCHMARK(time_publishers<Writer::kCppCommit>)->Name("dataset/publishers/cpp_commit")->Iterations(1);
BENCHMARK(time_publishers<Writer::kCCommit>)->Name("dataset/publishers/c_commit")->Iterations(1);

}  // namespace
}  // namespace coblob::test
