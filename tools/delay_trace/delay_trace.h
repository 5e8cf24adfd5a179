// The network delays of a set of machines over time. docs/benchmark.md describes the file format.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace coblob::delay_trace {

inline constexpr size_t kSlotCount = 5400;
inline constexpr Duration kSlotDuration = std::chrono::milliseconds(50);
// The value of TraceOptions::source that selects generate_trace.
inline constexpr std::string_view kGeneratedSource = "generated";

// The encoded delay of one machine in each slot. A round trip between two machines takes the sum of their delays.
using Row = std::array<uint8_t, kSlotCount>;
using Trace = std::vector<Row>;

// Returns 0.25 ms * 2^(code / 4), and at most about a minute.
Duration decode_delay(uint8_t code);
// Returns the delay at elapsed_time after the start of slot 0. The row repeats after its last slot.
inline Duration get_delay(const Row& row, Duration elapsed_time) {
  return decode_delay(row[elapsed_time / kSlotDuration % kSlotCount]);
}
Duration get_median_delay(const Row& row);

// The percentage of its CPU time that the hypervisor took from one machine in each second.
using StealRow = std::array<uint8_t, kSlotCount * kSlotDuration / std::chrono::seconds(1)>;
using StealTrace = std::vector<StealRow>;

// The row repeats after its last second.
inline double get_stolen_fraction(const StealRow& row, Duration elapsed_time) {
  return row[elapsed_time / std::chrono::seconds(1) % row.size()] / 100.0;
}

// The file may be xz-compressed. Throws std::invalid_argument if it is unreadable or does not consist of whole rows.
Trace read_trace(const std::string& path);
// Returns rows with the statistics of workloads/traces/machine_delays.xz.
Trace generate_trace(uint64_t seed, size_t row_count);

// Returns the row index for each of node_count nodes. With fewer nodes than rows, the last two nodes get the rows with
// the highest peaks and the others get evenly spaced quantiles of the median delay. Otherwise the rows repeat in order.
std::vector<size_t> select_rows(const Trace& trace, size_t node_count);

struct TraceOptions {
  std::string source;  // A file path or kGeneratedSource.
  size_t start_slot = 0;
  std::vector<size_t> row_indices;  // One for each node, or empty for select_rows.
};

// Returns one row for each node, rotated so that options.start_slot is slot 0. seed applies to a generated trace.
// Throws std::invalid_argument for invalid options.
Trace load_node_rows(const TraceOptions& options, size_t node_count, uint64_t seed);
// Returns the rows of the file steal_path for the machines and the start slot that load_node_rows selects. Throws
// std::invalid_argument if the file is unreadable, or its row count differs from that of the delay trace.
StealTrace load_node_steal_rows(const std::string& steal_path, const TraceOptions& options, size_t node_count,
                                uint64_t seed);

}  // namespace coblob::delay_trace
