// Reads and writes values. The path "-" means standard input or standard output.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace coblob::cli {

struct OutputValue {
  std::string path;
  std::string_view value;
  std::string heading;  // For standard output, where it precedes value.
};

// Throws StatusError as soon as the input is known to exceed kMaxValueSize.
std::string read_value(const std::string& path);
// Throws StatusError if two of the paths name one pipe, socket or device, or are both "-", so that the second read
// would continue where the first has ended.
void check_distinct_streams(const std::vector<std::string>& paths);
// Writes the regular files first and together: none changes unless they and standard output can be written and have
// disk space, and signals wait until the last is complete. The headings, pipes and devices follow in order.
void write_values(const std::vector<OutputValue>& outputs);
// Throws if any write to standard output has failed.
void flush_standard_output();

}  // namespace coblob::cli
