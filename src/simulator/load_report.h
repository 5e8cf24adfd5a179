#pragma once

#include <map>
#include <set>

#include "delay_trace/write_floors.h"
#include "simulator/context.h"

namespace coblob::simulator {

inline constexpr Duration kLateHostDelay = 250ms;

// Unless noted, each duration is a sum over the workers of one host.
struct HostReads {
  Duration served_time{};    // The part of the read schedule that was served.
  Duration skipped_time{};   // The part that a blocked worker could not issue within 100 ms, as in `coblob bench`.
  Duration no_lease_wait{};  // For a cached key, including revalidation.
  Duration dropped_copy_wait{};
  Duration new_key_wait{};
  Duration unleased_time{};  // Elapsed time in which any cached key had no lease, whether or not a worker read it.
  uint64_t failed_count = 0;

  Duration get_cached_read_wait() const { return no_lease_wait + dropped_copy_wait; }
  Duration get_worker_time() const { return served_time + skipped_time; }
  void add_reads(const HostReads& other);
};

struct GroupWrites {
  std::vector<Duration> latencies;  // Of the acknowledged writes.
  uint64_t failed_count = 0;
  Duration longest_stall{};  // Includes failed and unfinished writes.

  Duration get_latency_quantile(double quantile) const;
};

// What the hosts that are not excluded observed during one call of LoadSimulation::run_for.
struct LoadReport {
  std::map<HostIndex, HostReads> reads;
  std::map<std::string, GroupWrites> writes;  // By group name.
  uint64_t record_change_count = 0;
  uint64_t owner_change_count = 0;
  uint64_t replica_copy_count = 0;  // At full size, each copies 470 MB.

  // Adds the report of a later interval.
  void add_report(const LoadReport& later);
  HostReads get_total_reads() const;
  double get_served_fraction() const;
  uint64_t get_failed_write_count() const;
  double get_failed_write_fraction() const;
  Duration get_longest_write_stall() const;
};

std::string format_load_report(const LoadReport& report);
// Returns one line with the main figures.
std::string format_load_summary(const LoadReport& report);
// Returns the hosts whose mean delay exceeds kLateHostDelay in any second from start to start + duration.
std::set<HostIndex> find_late_hosts(const delay_trace::Trace& trace, Duration start, Duration duration);
// Returns a line with the worker time that waited for cached keys: on all hosts, on late_hosts and on the others.
std::string format_cached_read_waits(const LoadReport& report, const std::set<HostIndex>& late_hosts);
// Returns further rows for the table of writes.
std::string format_write_floors(const delay_trace::WriteFloors& floors);

}  // namespace coblob::simulator
