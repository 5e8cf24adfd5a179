#include "delay_trace/delay_trace.h"

#include <archive.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <numeric>

namespace coblob::delay_trace {
namespace {

constexpr uint8_t kMaxDelayCode = 72;
constexpr size_t kOutlierRowCount = 2;
// A small cluster selects from this many generated rows, so that it also gets the rare late machines.
constexpr size_t kMinGeneratedRowCount = 400;

template <typename RowType>
std::vector<RowType> read_rows(const std::string& path, std::string_view kind) {
  const std::unique_ptr<archive, decltype(&archive_read_free)> reader(archive_read_new(), archive_read_free);
  const auto make_error = [&](const char* cause) {
    return std::invalid_argument(
        fmt::format("cannot read the {} trace {}: {}", kind, path, cause != nullptr ? cause : "the file is truncated"));
  };
  archive_read_support_filter_xz(reader.get());
  archive_read_support_format_raw(reader.get());
  archive_entry* entry = nullptr;
  if (archive_read_open_filename(reader.get(), path.c_str(), 1 << 16) != ARCHIVE_OK ||
      archive_read_next_header(reader.get(), &entry) != ARCHIVE_OK) {
    throw make_error(archive_error_string(reader.get()));
  }
  std::vector<RowType> trace;
  for (RowType row;; trace.push_back(row)) {
    const la_ssize_t size = archive_read_data(reader.get(), row.data(), row.size());
    if (size < 0) throw make_error(archive_error_string(reader.get()));
    if (size == 0 && !trace.empty()) return trace;
    if (size != std::ssize(row)) {
      throw make_error(fmt::format("it has {} bytes, expected a positive multiple of {}",
                                   trace.size() * row.size() + size, row.size())
                           .c_str());
    }
  }
}

Trace load_source(const TraceOptions& options, size_t node_count, uint64_t seed) {
  if (options.start_slot >= kSlotCount) {
    throw std::invalid_argument(fmt::format("start slot {} is not from 0 to {}", options.start_slot, kSlotCount - 1));
  }
  if (!options.row_indices.empty() && options.row_indices.size() != node_count) {
    throw std::invalid_argument(
        fmt::format("got {} trace rows, expected one for each of {} nodes", options.row_indices.size(), node_count));
  }
  return options.source == kGeneratedSource ? generate_trace(seed, std::max(node_count, kMinGeneratedRowCount))
                                            : read_trace(options.source);
}

std::vector<size_t> get_row_indices(const TraceOptions& options, const Trace& trace, size_t node_count) {
  return options.row_indices.empty() ? select_rows(trace, node_count) : options.row_indices;
}

// Returns the rows of trace at indices, rotated so that they begin at first_column.
template <typename RowType>
std::vector<RowType> copy_rows(const std::vector<RowType>& trace, const std::vector<size_t>& indices,
                               size_t first_column) {
  std::vector<RowType> rows;
  for (const size_t index : indices) {
    if (index >= trace.size()) {
      throw std::invalid_argument(fmt::format("trace row {} is not from 0 to {}", index, trace.size() - 1));
    }
    std::ranges::rotate_copy(trace[index], trace[index].begin() + first_column, rows.emplace_back().begin());
  }
  return rows;
}

}  // namespace

Duration decode_delay(uint8_t code) {
  static const auto delays = [] {
    std::array<Duration, kMaxDelayCode + 1> table;
    for (size_t index = 0; index < table.size(); ++index)
      table[index] = Duration(std::llround(250'000 * std::exp2(index / 4.0)));
    return table;
  }();
  return delays[std::min(code, kMaxDelayCode)];
}

Duration get_median_delay(const Row& row) {
  Row codes = row;
  constexpr size_t kMedianIndex = (kSlotCount - 1) / 2;
  std::ranges::nth_element(codes, codes.begin() + kMedianIndex);
  return decode_delay(codes[kMedianIndex]);
}

Trace read_trace(const std::string& path) { return read_rows<Row>(path, "delay"); }

std::vector<size_t> select_rows(const Trace& trace, size_t node_count) {
  std::vector<size_t> indices;
  if (node_count >= trace.size() || node_count <= kOutlierRowCount) {
    for (size_t node = 0; node < node_count; ++node) indices.push_back(node % trace.size());
    return indices;
  }
  struct RowSummary {
    size_t index = 0;
    uint8_t peak = 0;
    std::pair<Duration, int> median_and_sum;
  };
  std::vector<RowSummary> rows;
  for (const Row& row : trace) {
    rows.push_back(
        {rows.size(), std::ranges::max(row), {get_median_delay(row), std::accumulate(row.begin(), row.end(), 0)}});
  }
  const size_t typical_count = rows.size() - kOutlierRowCount;
  std::ranges::stable_sort(rows, {}, &RowSummary::peak);
  std::ranges::stable_sort(rows.begin(), rows.end() - kOutlierRowCount, {}, &RowSummary::median_and_sum);
  const size_t quantile_count = node_count - kOutlierRowCount;
  for (size_t step = 0; step < quantile_count; ++step) {
    indices.push_back(rows[step * (typical_count - 1) / std::max<size_t>(quantile_count - 1, 1)].index);
  }
  for (size_t rank = typical_count; rank < rows.size(); ++rank) indices.push_back(rows[rank].index);
  return indices;
}

Trace load_node_rows(const TraceOptions& options, size_t node_count, uint64_t seed) {
  const Trace trace = load_source(options, node_count, seed);
  return copy_rows(trace, get_row_indices(options, trace, node_count), options.start_slot);
}

StealTrace load_node_steal_rows(const std::string& steal_path, const TraceOptions& options, size_t node_count,
                                uint64_t seed) {
  const Trace trace = load_source(options, node_count, seed);
  const StealTrace steal_trace = read_rows<StealRow>(steal_path, "steal");
  if (steal_trace.size() != trace.size()) {
    throw std::invalid_argument(fmt::format("the steal trace {} has {} rows, expected the {} of the delay trace",
                                            steal_path, steal_trace.size(), trace.size()));
  }
  return copy_rows(steal_trace, get_row_indices(options, trace, node_count),
                   options.start_slot * kSlotDuration / std::chrono::seconds(1));
}

}  // namespace coblob::delay_trace
