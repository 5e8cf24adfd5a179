// A writer and its readers in one process, for tests and benchmarks.
#pragma once

#include <random>
#include <string>

#include "mirror/reader.h"
#include "mirror/writer.h"

namespace coblob::mirror {

inline constexpr uint64_t kKiB = 1 << 10;
inline constexpr uint64_t kMiB = 1 << 20;

inline HashedKey make_hashed_key(std::string_view key) { return {key, hash_key(key)}; }

inline std::string make_key(uint64_t index) { return "blobs/" + std::to_string(index); }

inline std::string_view get_text(const PinnedValue& value) {
  return {reinterpret_cast<const char*>(value.data), value.size};
}

inline MutableValue make_value(ValueAllocator& allocator, std::string_view text) {
  MutableValue value = allocator.allocate_value(text.size());
  std::copy(text.begin(), text.end(), reinterpret_cast<char*>(value->data()));
  return value;
}

inline size_t draw_log_uniform(std::mt19937_64& random, double min, double max) {
  return std::lround(min * std::pow(max / min, std::uniform_real_distribution<double>()(random)));
}

struct TestWorker {
  explicit TestWorker(MirrorWriter& writer, int process_id = 1, Duration clock_offset = {})
      : region(create_worker_region()),
        id(writer.attach_worker(region.get(), process_id)),
        reader(writer.get_descriptor(), region.get(), writer.get_ledger_descriptor(), clock_offset,
               writer.get_vm_clock_descriptor()) {}

  // The pin is null unless the key was found.
  PinnedValue pin_value(std::string_view key) {
    PinnedValue value;
    reader.find_value(make_hashed_key(key), {}, value);
    return value;
  }

  LookupResult look_up(std::string_view key, LookupOptions options = {}) {
    PinnedValue value;
    const LookupResult result = reader.find_value(make_hashed_key(key), options, value);
    if (result == LookupResult::kFound) release_pin(value.pin);
    return result;
  }

  std::optional<std::string> read_text(std::string_view key) {
    const PinnedValue value = pin_value(key);
    if (value.pin == nullptr) return std::nullopt;
    std::string text(get_text(value));
    release_pin(value.pin);
    return text;
  }

  FileDescriptor region;
  WorkerId id;
  MirrorReader reader;
};

// Has an unlimited lease.
struct TestMirror {
  explicit TestMirror(const MirrorConfig& config = {.poison_freed_values = true}) : writer(config), worker(writer) {
    writer.extend_all_leases(Time::max());
  }

  bool store_text(std::string_view key, std::string_view text) {
    return writer.store_entry(key, {++last_version, make_value(writer, text)});
  }

  bool store_uninitialized(std::string_view key, size_t size) {
    return writer.store_entry(key, {++last_version, writer.allocate_value(size)});
  }

  // Lets every maintenance timer expire, and runs the maintenance until it is idle.
  void finish_maintenance() {
    now += std::chrono::seconds(2);
    while (writer.run_maintenance(now)) {
    }
  }

  MirrorWriter writer;
  TestWorker worker;
  Version last_version = 0;
  Time now;
};

}  // namespace coblob::mirror
