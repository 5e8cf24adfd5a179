// The loops over rows of coblob._arrow_compaction.
#include <nanobind/stl/pair.h>
#include <nanobind/stl/vector.h>

#include <algorithm>
#include <bit>
#include <deque>

#include "base/types.h"
#include "bindings.h"

namespace coblob::python {
namespace {

// An element of an Arrow string_view or binary_view array. A short value replaces the last three fields.
struct ByteView {
  static constexpr int32_t kMaxInlineSize = 12;

  int32_t size;
  int32_t prefix;
  int32_t buffer_index;
  int32_t offset;
};

struct RowRange {
  int64_t start;
  int64_t end;
  size_t row_index;
};

struct MergedRanges {
  std::vector<std::pair<int64_t, int64_t>> ranges;  // Disjoint and ascending.
  int64_t total_size = 0;
};

// Returns the union of rows. Calls set_offset(row_index, offset) with the offset of each row in that union.
template <typename SetOffset>
MergedRanges merge_row_ranges(std::vector<RowRange> rows, const SetOffset& set_offset) {
  if (!std::ranges::is_sorted(rows, {}, &RowRange::start)) std::ranges::stable_sort(rows, {}, &RowRange::start);
  MergedRanges merged;
  for (const RowRange& row : rows) {
    if (merged.ranges.empty() || row.start > merged.ranges.back().second) {
      merged.ranges.emplace_back(row.start, row.start);
    }
    int64_t& end = merged.ranges.back().second;
    set_offset(row.row_index, merged.total_size - (end - row.start));
    merged.total_size += std::max(end, row.end) - end;
    end = std::max(end, row.end);
  }
  return merged;
}

// Copies, because an Arrow buffer need not be aligned.
template <typename Element>
std::vector<Element> copy_elements(nb::handle buffer) {
  const BufferExport source(buffer, BufferExport::Role::kSource);
  std::vector<Element> elements(source.get_bytes().size() / sizeof(Element));
  const std::span<std::byte> destination = std::as_writable_bytes(std::span(elements));
  std::ranges::copy(source.get_bytes().first(destination.size()), destination.begin());
  return elements;
}

nb::tuple merge_ranges(nb::handle start_buffer, nb::handle size_buffer) {
  std::vector<int64_t> offsets = copy_elements<int64_t>(start_buffer);
  const std::vector<int64_t> sizes = copy_elements<int64_t>(size_buffer);
  std::vector<RowRange> rows;
  for (size_t index = 0; index < offsets.size(); ++index) {
    const int64_t start = std::exchange(offsets[index], 0);
    if (sizes.at(index) > 0) rows.push_back({start, start + sizes[index], index});
  }
  const MergedRanges merged =
      merge_row_ranges(std::move(rows), [&](size_t index, int64_t offset) { offsets[index] = offset; });
  return nb::make_tuple(nb::bytes(offsets.data(), std::span(offsets).size_bytes()), merged.ranges);
}

// The ranges are addresses, because Polars and concat_arrays can list the same memory as several data buffers.
nb::tuple compact_byte_views(nb::handle validity_buffer, nb::handle view_buffer, const nb::list& data_buffers) {
  const std::vector<uint8_t> validity = copy_elements<uint8_t>(validity_buffer);
  std::vector<ByteView> views = copy_elements<ByteView>(view_buffer);
  std::deque<BufferExport> buffers;
  for (const nb::handle buffer : data_buffers) buffers.emplace_back(buffer, BufferExport::Role::kSource);

  std::vector<RowRange> rows;
  rows.reserve(views.size());
  for (size_t index = 0; index < views.size(); ++index) {
    ByteView& view = views[index];
    if (!validity.empty() && ((validity.at(index / 8) >> (index % 8)) & 1) == 0) view = {};
    if (view.size >= 0 && view.size <= ByteView::kMaxInlineSize) continue;
    const auto buffer_index = static_cast<size_t>(std::exchange(view.buffer_index, 0));
    if (view.size < 0 || view.offset < 0 || buffer_index >= buffers.size() ||
        int64_t{view.offset} + view.size > std::ssize(buffers[buffer_index].get_bytes())) {
      throw nb::value_error(nb::str("the view at index {} is outside its data buffers").format(index).c_str());
    }
    const auto start = reinterpret_cast<int64_t>(&buffers[buffer_index].get_bytes()[view.offset]);
    rows.push_back({start, start + view.size, index});
  }
  const MergedRanges merged = merge_row_ranges(
      std::move(rows), [&](size_t index, int64_t offset) { views[index].offset = static_cast<int32_t>(offset); });
  if (std::cmp_greater(merged.total_size, kMaxValueSize)) {
    throw_invalid_argument(
        nb::str("value size {} exceeds the limit of {} bytes").format(merged.total_size, kMaxValueSize));
  }

  const nb::object data = steal_or_throw(PyBytes_FromStringAndSize(nullptr, merged.total_size));
  char* output = PyBytes_AS_STRING(data.ptr());
  for (const auto& [start, end] : merged.ranges) {
    output = std::copy_n(std::bit_cast<const char*>(start), end - start, output);
  }
  return nb::make_tuple(nb::bytes(views.data(), std::span(views).size_bytes()), data);
}

}  // namespace

void bind_arrow_ranges(nb::module_& module) {
  module.def("merge_ranges", merge_ranges).def("compact_byte_views", compact_byte_views);
}

}  // namespace coblob::python
