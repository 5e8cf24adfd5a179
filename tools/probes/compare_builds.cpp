// Compares the daemons of several builds on batches of misses and of asynchronous writes, on a busy machine too.
// Each build has a cluster of its own, and the clusters take turns every few batches, so they share the same noise.
// On a single CPU, the daemons get large batches and hardly poll, so their CPU time is that of a saturated node.
// Usage: compare_builds BIN_DIRECTORY...
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <deque>
#include <fstream>
#include <functional>

#include "base/codec.h"
#include "cluster/local_cluster.h"
#include "cluster/temporary_directory.h"
#include "coblob/client.h"
#include "peers/blobs.h"
#include "platform/system_error.h"

namespace coblob::peers {
namespace {

constexpr uint32_t kNodeCount = 5;
constexpr uint32_t kBatchSize = 1000;
constexpr uint32_t kBatchesPerTurn = 4;
constexpr uint32_t kTurnCount = 50;
constexpr uint32_t kKeyCount = kBatchSize * kBatchesPerTurn * kTurnCount;
constexpr uint32_t kRewrittenKeyCount = 6000;
constexpr size_t kValueSize = 512;

void check_outcome(const Outcome& outcome) {
  if (!outcome) throw std::runtime_error(std::string(outcome.get_message()));
}

Client connect_client(const cluster::NodeRecord& node) {
  Result<Client> client = Client::connect(node.socket);
  check_outcome(client);
  return *std::move(client);
}

double read_control_thread_microseconds(const cluster::NodeRecord& node) {
  double nanoseconds = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", node.process.pid)) >> nanoseconds;
  return nanoseconds / 1000;
}

// Gives the control thread of nodes[0] the first CPU of this process, and the other control threads the remaining ones.
void pin_control_threads(const std::vector<cluster::NodeRecord>& nodes) {
  cpu_set_t first_cpu{};
  cpu_set_t other_cpus{};
  check_system_call(sched_getaffinity(0, sizeof(other_cpus), &other_cpus), "sched_getaffinity");
  if (CPU_COUNT(&other_cpus) == 1) return;
  int cpu = 0;
  while (!CPU_ISSET(cpu, &other_cpus)) ++cpu;
  CPU_SET(cpu, &first_cpu);
  CPU_CLR(cpu, &other_cpus);
  for (const cluster::NodeRecord& node : nodes) {
    const cpu_set_t& cpus = &node == nodes.data() ? first_cpu : other_cpus;
    check_system_call(sched_setaffinity(node.process.pid, sizeof(cpus), &cpus), "sched_setaffinity");
  }
}

struct Build {
  explicit Build(const std::string& binary_directory)
      : name(binary_directory),
        local_cluster(cluster::LocalCluster::start({.directory = directory.get_path() / "coblob",
                                                    .node_count = kNodeCount,
                                                    .memory_bytes = uint64_t{1} << 30,
                                                    .owner_pid = getpid(),
                                                    .binary_directory = std::filesystem::absolute(binary_directory)})) {
    pin_control_threads(nodes);
  }
  Build(const Build&) = delete;
  Build& operator=(const Build&) = delete;
  ~Build() { local_cluster.destroy(); }

  std::string name;
  cluster::TemporaryDirectory directory;
  cluster::LocalCluster local_cluster;
  std::vector<cluster::NodeRecord> nodes = local_cluster.get_nodes();
  Client client = connect_client(nodes.front());
};

void write_batch(const Client& client, std::span<const Key> keys) {
  static std::string value = make_value(kValueSize, 0);
  static std::atomic<bool> has_failed = false;
  for (const Key& key : keys) {
    set_tag(value, key.get_index());
    check_outcome(client.put_async(key.get_text(), as_byte_span(value), [](const Outcome& outcome) {
      if (!outcome) has_failed = true;
    }));
  }
  check_outcome(client.flush());
  if (has_failed) throw std::runtime_error("an asynchronous write failed");
}

void read_batch(const Client& client, std::span<const Key> keys) {
  std::vector<std::string_view> texts(keys.size());
  std::ranges::transform(keys, texts.begin(), &Key::get_text);
  size_t index = 0;
  for (const Result<View>& view : client.get_many(texts)) {
    check_outcome(view);
    check_tag(get_tag(view->get_text()), keys[index++].get_index());
  }
}

// Microseconds: elapsed, of the control thread of the caller's node, and of the other control threads.
using Times = std::array<double, 3>;

Times read_times(const Build& build) {
  const std::chrono::duration<double, std::micro> now = std::chrono::steady_clock::now().time_since_epoch();
  Times times{now.count(), read_control_thread_microseconds(build.nodes.front())};
  for (const auto& node : std::span(build.nodes).subspan(1)) times[2] += read_control_thread_microseconds(node);
  return times;
}

double find_median(std::vector<double> samples) {
  std::ranges::sort(samples);
  return samples[samples.size() / 2];
}

// Prints the median times per key of the turns, and the median of their ratios to the first build.
void compare_builds(std::string_view title, const std::deque<Build>& builds,
                    const std::function<void(const Client&, uint32_t)>& run_batch) {
  std::vector<std::array<std::vector<double>, 3>> samples(builds.size());
  for (uint32_t turn = 0; turn < kTurnCount; ++turn) {
    for (size_t offset = 0; offset < builds.size(); ++offset) {
      const size_t index = (turn + offset) % builds.size();
      const Times start = read_times(builds[index]);
      for (uint32_t batch = 0; batch < kBatchesPerTurn; ++batch)
        run_batch(builds[index].client, (turn * kBatchesPerTurn + batch) * kBatchSize);
      const Times end = read_times(builds[index]);
      for (size_t field = 0; field < end.size(); ++field)
        samples[index][field].push_back((end[field] - start[field]) / (kBatchesPerTurn * kBatchSize));
    }
  }
  fmt::print("{}, us per key (ratio): elapsed; caller's node; other nodes\n", title);
  for (size_t index = 0; index < builds.size(); ++index) {
    for (size_t field = 0; field < samples[index].size(); ++field) {
      std::vector<double> ratios(kTurnCount);
      std::ranges::transform(samples[index][field], samples[0][field], ratios.begin(), std::divides());
      fmt::print("{:6.2f} ({:.2f}) ", find_median(samples[index][field]), find_median(ratios));
    }
    fmt::print("{}\n", builds[index].name);
  }
}

void run_comparisons(std::span<char*> binary_directories) {
  std::deque<Build> builds;
  for (const char* directory : binary_directories) builds.emplace_back(directory);
  std::vector<Key> keys;
  keys.reserve(kKeyCount);
  for (uint32_t index = 0; index < kKeyCount; ++index) keys.emplace_back(index);
  const auto get_batch = [&keys](uint32_t offset) { return std::span(keys).subspan(offset, kBatchSize); };

  compare_builds("Writes of new keys", builds,
                 [&](const Client& client, uint32_t offset) { write_batch(client, get_batch(offset)); });
  compare_builds("Rewrites", builds, [&](const Client& client, uint32_t offset) {
    write_batch(client, get_batch(offset % kRewrittenKeyCount));
  });
  std::ranges::shuffle(keys, bench::Random(std::random_device()()));
  compare_builds("Misses", builds,
                 [&](const Client& client, uint32_t offset) { read_batch(client, get_batch(offset)); });
  for (const Build& build : builds) {
    if (build.client.get_miss_count() < kKeyCount) throw std::runtime_error("a read of an unread key was a cache hit");
  }
}

}  // namespace
}  // namespace coblob::peers

int main(int argc, char** argv) {
  try {
    if (argc < 2) throw std::runtime_error("expected one or more directories that contain coblobd and coblob");
    coblob::peers::run_comparisons(std::span(argv + 1, argc - 1));
  } catch (const std::exception& error) {
    fmt::print(stderr, "compare_builds: {}\n", error.what());
    return 1;
  }
}
