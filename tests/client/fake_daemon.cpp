// The worker server and the mirror on top of a map, with admin commands that inject delays and failures.
// Usage: coblob_fake_daemon SOCKET_PATH OCTAL_MODE GROUP
#include <sys/prctl.h>

#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <iostream>
#include <map>
#include <sstream>
#include <thread>

#include "mirror/writer.h"
#include "platform/clock.h"
#include "worker_server/worker_server.h"

namespace coblob {
namespace {

using namespace std::chrono_literals;

class FakeService final : public OperationService {
 public:
  explicit FakeService(mirror::MirrorWriter& mirror) : mirror_(mirror) {}

  void start_read(ReadOperation operation, Time /*now*/, ReadCallback callback,
                  std::stop_token /*stop_token*/) override {
    run_or_hold([=, this] { callback(take_failure() ? ReadOutcome{failure_status_} : read_blob(operation)); });
  }
  void start_write(WriteOperation operation, Time now, WriteCallback callback) override {
    std::this_thread::sleep_for(write_delay_);
    run_or_hold([=, this] { callback(take_failure() ? WriteOutcome{failure_status_} : write_blob(operation, now)); });
  }
  // The tests of subscriptions use real daemons.
  HistoryId get_history_id() const override { return 1; }
  SubscriptionId start_subscription(SubscribeOperation, Time, SubscribeCallback callback, EventCallback) override {
    callback(Status::kResourceExhausted);
    return 0;
  }

  void end_subscription(SubscriptionId) override {}

  void start_list(ListOperation operation, Time now, ListCallback callback, std::stop_token /*stop_token*/) override {
    LocalListOutcome outcome;
    for (const auto& [key, blob] : blobs_) {
      if (!key.starts_with(operation.prefix) || key <= operation.start_after) continue;
      if (operation.is_exact && key != operation.prefix) break;
      outcome.has_more = outcome.keys.size() == operation.limit;
      if (outcome.has_more) break;
      outcome.keys.push_back({key, blob.version, blob.value->size(), get_time_to_live(blob.version, now)});
    }
    callback(outcome);
  }

  void run_timers(Time now) {
    mirror_.extend_all_leases(now + lease_);
    for (; !expirations_.empty() && expirations_.begin()->first <= now; expirations_.erase(expirations_.begin())) {
      write_blob(expirations_.begin()->second, now);
    }
  }

  Result<std::string> run_command(std::string_view command) {
    std::string name;
    int first = 0;
    int second = 0;
    std::istringstream(std::string(command)) >> name >> first >> second;
    if (name == "held_count") return std::to_string(held_operations_.size());
    if (name == "pin_count") return std::to_string(count_pins());
    if (name == "overflow_bytes") return std::to_string(mirror_.collect_statistics().overflow_bytes);
    if (name == "set_holding") {
      is_holding_ = first != 0;
      for (auto& operation : std::exchange(held_operations_, {})) run_or_hold(std::move(operation));
    } else if (name == "set_caching") {
      is_caching_ = first != 0;
    } else if (name == "set_compaction_paused") {
      mirror_.set_compaction_paused(first != 0);
    } else if (name == "overflow_values") {
      overflow_values();
    } else if (name == "set_lease_ms") {
      lease_ = std::chrono::milliseconds(first);
      run_timers(read_clock());
    } else if (name == "set_write_delay_us") {
      write_delay_ = std::chrono::microseconds(first);
    } else if (name == "fail_operations") {
      failure_count_ = first;
      failure_status_ = static_cast<Status>(second);
    } else if (name != "status") {
      return Outcome(Status::kInvalidArgument, "unknown command " + name);
    }
    return std::string("{}");
  }

 private:
  void run_or_hold(std::function<void()> operation) {
    is_holding_ ? held_operations_.push_back(std::move(operation)) : operation();
  }

  static Value copy_to_heap(const Value& value) {
    const MutableValue copy = HeapAllocator().allocate_value(value->size());
    std::copy_n(value->data(), copy->size(), copy->data());
    return copy;
  }

  // Caches each blob. One above 1 MiB is then an overflowed block, as if the arena had no free extent for it.
  void overflow_values() {
    for (auto& [key, blob] : blobs_) {
      blob.value = copy_to_heap(blob.value);
      mirror_.store_entry(key, blob);
      blob.value = mirror_.find_entry(key).value().value;
    }
  }

  bool take_failure() { return failure_count_ > 0 && failure_count_-- > 0; }

  uint64_t count_pins() {
    uint64_t pin_count = 0;
    for (const auto& worker : mirror_.collect_statistics().workers) pin_count += worker.pin_count;
    return pin_count;
  }

  Duration get_time_to_live(Version version, Time now) const {
    for (const auto& [time, operation] : expirations_) {
      if (operation.expected_version == version) return time - now;
    }
    return {};
  }

  CacheEntry find_blob(const std::string& key) const {
    return blobs_.contains(key) ? blobs_.at(key) : CacheEntry{last_version_, nullptr, true};
  }

  ReadOutcome read_blob(const ReadOperation& operation) {
    CacheEntry blob = find_blob(operation.key);
    if (blob.version < operation.min_version) return {Status::kTimeout};
    if (is_caching_) {
      mirror_.store_entry(operation.key, blob);
    } else if (blob.value) {
      blob.value = copy_to_heap(blob.value);
    }
    return {blob.value ? Status::kOk : Status::kNotFound, blob.version, blob.value};
  }

  WriteOutcome write_blob(const WriteOperation& operation, Time now) {
    const std::string& key = operation.key;
    const Version current = blobs_.contains(key) ? blobs_.at(key).version : 0;
    if ((operation.condition == WriteCondition::kIfAbsent && current != 0) ||
        (operation.condition == WriteCondition::kIfVersion &&
         (current == 0 || current != operation.expected_version))) {
      return {Status::kVersionMismatch, current};
    }
    if (!operation.value && blobs_.erase(key) == 0) return {Status::kNotFound};
    ++last_version_;
    if (operation.value) blobs_[key] = {last_version_, operation.value, true};
    if (mirror_.find_entry(key)) mirror_.store_entry(key, find_blob(key));
    if (operation.time_to_live > 0ns) {
      expirations_.emplace(now + operation.time_to_live,
                           WriteOperation{key, nullptr, WriteCondition::kIfVersion, last_version_});
    }
    return {Status::kOk, last_version_};
  }

  mirror::MirrorWriter& mirror_;
  std::map<std::string, CacheEntry> blobs_;
  std::multimap<Time, WriteOperation> expirations_;
  Version last_version_ = read_boot_clock().time_since_epoch().count();  // Increases across restarts.
  std::vector<std::function<void()>> held_operations_;
  Duration lease_ = 1s;
  Duration write_delay_{};
  bool is_holding_ = false;
  bool is_caching_ = true;
  int failure_count_ = 0;
  Status failure_status_ = Status::kOk;
};

void run_daemon(worker_server::ServerOptions options) {
  asio::io_context io_context(1);
  bool is_stopping = false;
  asio::signal_set signals(io_context, SIGTERM);
  signals.async_wait([&](std::error_code /*error*/, int /*signal*/) { is_stopping = true; });

  mirror::MirrorWriter mirror(
      {.memory_bytes = 1 << 30, .cache_bytes = 128 << 20, .pin_bytes = 128 << 20, .poison_freed_values = true});
  FakeService service(mirror);
  options.handle_admin_command = [&service](std::string_view command, bool /*is_privileged*/) {
    return service.run_command(command);
  };
  worker_server::WorkerServer server(io_context, std::move(options), service, mirror);
  while (!is_stopping) {
    service.run_timers(read_clock());
    const bool has_work = mirror.run_maintenance(read_clock());
    server.flush();
    if (!has_work) io_context.run_one_for(20ms);
    io_context.poll();
  }
}

}  // namespace
}  // namespace coblob

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) return 2;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  coblob::run_daemon({arguments[1], static_cast<mode_t>(std::stoi(arguments[2], nullptr, 8)), arguments[3]});
} catch (const std::runtime_error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
