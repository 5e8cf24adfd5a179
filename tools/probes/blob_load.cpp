// The workers of measure_limits.py. Each command uses the node of COBLOB_SOCKET and prints one JSON object.
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <iostream>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <semaphore>
#include <thread>

#include "coblob/client.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Json = nlohmann::json;
using coblob::Client;
using coblob::Status;

constexpr const char* kUsage = R"(usage: blob_load COMMAND PREFIX FIRST COUNT SIZE [NUMBER]
The keys are PREFIX followed by the COUNT indices from FIRST. Values have SIZE bytes, at least 8.
  put      writes each key; with NUMBER, all expire at that second of CLOCK_MONOTONIC
  get      reads and checks each key; with SIZE 0, the keys must be absent
  watch    reads the keys and writes others, one at a time, until standard input ends
  offer    starts NUMBER writes per second to random keys until standard input ends; 0 keeps 16,384 unfinished
  flood    is like offer, with a timeout of 500 ms instead of 10 s
  connect  starts NUMBER processes that read the keys, and ends them together when standard input ends
)";
constexpr int kWindowSize = 2048;

struct BlobRange {
  std::string prefix;
  uint64_t first_index = 0;
  uint64_t count = 0;
  size_t size = 0;

  std::string get_key(uint64_t offset) const { return prefix + std::to_string(first_index + offset); }
  std::string make_value(uint64_t offset) const {
    const uint64_t index = first_index + offset;
    std::string value(size, static_cast<char>(index));
    std::memcpy(value.data(), &index, sizeof(index));
    return value;
  }
  // Exits if result is an answer but not the right one.
  void check_read(uint64_t offset, const coblob::Result<coblob::View>& result) const {
    if (result ? size != 0 && result->get_text() == make_value(offset)
               : size == 0 || result.get_status() != Status::kNotFound) {
      return;
    }
    fmt::print(stderr, "blob_load: wrong answer for key {}\n", get_key(offset));
    std::_Exit(EXIT_FAILURE);
  }
};

double get_seconds_since(Clock::time_point time) { return std::chrono::duration<double>(Clock::now() - time).count(); }

// Counts finished calls. Thread-safe.
class CallStatistics {
 public:
  void record_call(Status status, Clock::time_point call_time) {
    const std::scoped_lock lock(mutex_);
    ++status_counts_[status];
    durations_.push_back(static_cast<float>(get_seconds_since(call_time)));
    ok_counts_.resize(static_cast<size_t>(get_seconds_since(start_time_)) + 1);
    if (status == Status::kOk) ++ok_counts_.back();
  }
  Json to_json() {
    const std::scoped_lock lock(mutex_);
    Json json = {{"seconds", get_seconds_since(start_time_)}, {"ok_per_second", ok_counts_}};
    std::ranges::sort(durations_);
    const auto get_percentile = [this](size_t percent) {
      return durations_.empty() ? 0 : durations_[(durations_.size() - 1) * percent / 100];
    };
    json["max_seconds"] = get_percentile(100);
    json["p99_ms"] = 1000 * get_percentile(99);
    for (const auto& [status, count] : status_counts_) json["statuses"][coblob::get_status_name(status)] = count;
    return json;
  }

 private:
  std::mutex mutex_;
  const Clock::time_point start_time_ = Clock::now();
  std::map<Status, uint64_t> status_counts_;
  std::vector<uint64_t> ok_counts_;
  std::deque<float> durations_;  // In seconds.
};

Client connect_client() {
  coblob::Result<Client> client = Client::connect();
  if (client) return std::move(*client);
  fmt::print(stderr, "blob_load: {}\n", client.get_message());
  std::_Exit(EXIT_FAILURE);
}

void wait_for_end_of_input() {
  for (char byte = 0; read(STDIN_FILENO, &byte, 1) > 0;) {
  }
}

// Runs each step in a loop on its own thread until standard input ends.
void repeat_steps(const std::vector<std::function<void()>>& steps) {
  std::atomic<bool> has_input_ended = false;
  std::vector<std::jthread> threads;
  threads.reserve(steps.size());
  for (const auto& step : steps) {
    threads.emplace_back([&] {
      while (!has_input_ended) step();
    });
  }
  wait_for_end_of_input();
  has_input_ended = true;
}

// Starts asynchronous writes, of which at most window_size are unfinished.
class WindowedWriter {
 public:
  WindowedWriter(const BlobRange& blobs, int window_size) : blobs_(blobs), window_(window_size) {}

  void start_write(uint64_t offset, const coblob::WriteOptions& options = {}) {
    window_.acquire();
    const auto finish_write = [this, call_time = Clock::now()](const coblob::Outcome& outcome) {
      statistics_.record_call(outcome.get_status(), call_time);
      window_.release();
    };
    const std::string value = blobs_.make_value(offset);
    const coblob::Outcome outcome =
        client_.put_async(blobs_.get_key(offset), std::as_bytes(std::span(value)), finish_write, options);
    if (!outcome) finish_write(outcome);
  }
  Json finish_writes() {
    while (client_.flush().get_status() == Status::kTimeout) {
    }
    return statistics_.to_json();
  }

 private:
  const BlobRange& blobs_;
  std::counting_semaphore<> window_;
  CallStatistics statistics_;
  Client client_ = connect_client();
};

Json put_blobs(const BlobRange& blobs, uint64_t expiry_second) {
  WindowedWriter writer(blobs, static_cast<int>(std::clamp<size_t>((32 << 20) / blobs.size, 2, kWindowSize)));
  const Clock::time_point expiry{std::chrono::seconds(expiry_second)};
  for (uint64_t offset = 0; offset < blobs.count; ++offset) {
    writer.start_write(offset, {.ttl = expiry_second == 0 ? 0ns : std::max(expiry - Clock::now(), 1ns)});
  }
  return writer.finish_writes();
}

Json get_blobs(const BlobRange& blobs) {
  const Client client = connect_client();
  CallStatistics statistics;
  for (uint64_t first_offset = 0; first_offset < blobs.count; first_offset += kWindowSize) {
    std::vector<std::string> keys(std::min<uint64_t>(kWindowSize, blobs.count - first_offset));
    for (size_t index = 0; index < keys.size(); ++index) keys[index] = blobs.get_key(first_offset + index);
    const Clock::time_point call_time = Clock::now();
    const auto results = client.get_many(std::vector<std::string_view>(keys.begin(), keys.end()));
    for (size_t index = 0; index < keys.size(); ++index) {
      blobs.check_read(first_offset + index, results[index]);
      statistics.record_call(results[index].get_status(), call_time);
    }
  }
  return statistics.to_json();
}

Json watch_latencies(const BlobRange& blobs) {
  const Client client = connect_client();
  CallStatistics reads;
  CallStatistics writes;
  std::mt19937_64 generator(std::random_device{}());
  const auto read_blob = [&] {
    const uint64_t offset = generator() % blobs.count;
    const Clock::time_point call_time = Clock::now();
    const auto result = client.get(blobs.get_key(offset));
    reads.record_call(result.get_status(), call_time);
    blobs.check_read(offset, result);
    std::this_thread::sleep_for(500us);
  };
  uint64_t write_count = 0;
  const auto write_blob = [&] {
    const Clock::time_point call_time = Clock::now();
    const std::string key = fmt::format("watch/{}/{}", getpid(), write_count++ % 1000);
    writes.record_call(client.put(key, "12345678").get_status(), call_time);
    std::this_thread::sleep_for(1ms);
  };
  repeat_steps({read_blob, write_blob});
  return {{"reads", reads.to_json()}, {"writes", writes.to_json()}, {"miss_count", client.get_miss_count()}};
}

Json offer_writes(const BlobRange& blobs, uint64_t writes_per_second, coblob::Timeout timeout) {
  WindowedWriter writer(blobs, writes_per_second == 0 ? 8 * kWindowSize : 1 << 30);
  std::mt19937_64 generator(std::random_device{}());
  const Clock::time_point start_time = Clock::now();
  double start_count = 0;
  repeat_steps({[&] {
    if (writes_per_second != 0 && start_count > get_seconds_since(start_time) * static_cast<double>(writes_per_second))
      return std::this_thread::sleep_for(1ms);
    ++start_count;
    writer.start_write(generator() % blobs.count, {.timeout = timeout});
  }});
  return writer.finish_writes();
}

Json connect_processes(const BlobRange& blobs, uint64_t process_count) {
  for (uint64_t index = 0; index < process_count; ++index) {
    if (fork() != 0) continue;
    const Client client = connect_client();
    for (uint64_t offset = 0; offset < blobs.count; ++offset)
      blobs.check_read(offset, client.get(blobs.get_key(offset)));
    wait_for_end_of_input();
    std::_Exit(EXIT_SUCCESS);
  }
  uint64_t failure_count = 0;
  for (int status = 0; wait(&status) > 0;) failure_count += status != 0 ? 1 : 0;
  return {{"failure_count", failure_count}};
}

Json run_command(const std::vector<std::string>& arguments) {
  if (arguments.size() != 5 && arguments.size() != 6) throw std::invalid_argument("expected 5 or 6 arguments");
  const std::string& command = arguments[0];
  const BlobRange blobs{arguments[1], std::stoull(arguments[2]), std::stoull(arguments[3]), std::stoull(arguments[4])};
  const uint64_t number = arguments.size() == 6 ? std::stoull(arguments[5]) : 0;
  if (blobs.count == 0 || (blobs.size < sizeof(uint64_t) && (blobs.size != 0 || command != "get")))
    throw std::invalid_argument("COUNT or SIZE is too small");
  if (command == "put") return put_blobs(blobs, number);
  if (command == "get") return get_blobs(blobs);
  if (command == "watch") return watch_latencies(blobs);
  if (command == "offer") return offer_writes(blobs, number, std::nullopt);
  if (command == "flood") return offer_writes(blobs, number, 500ms);
  if (command == "connect") return connect_processes(blobs, number);
  throw std::invalid_argument("unknown command " + command);
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    std::cout << run_command({arguments + 1, arguments + argument_count}) << '\n';
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    std::cerr << "blob_load: " << error.what() << '\n' << kUsage;
    return EXIT_FAILURE;
  }
}
