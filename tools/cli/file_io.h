// Reads and writes values. The path "-" means standard input or standard output.
#pragma once

#include <string>
#include <string_view>

namespace coblob::cli {

// Throws StatusError as soon as the input is known to exceed kMaxValueSize.
std::string read_value(const std::string& path);
void write_value(const std::string& path, std::string_view value);
// Throws if any write to standard output has failed.
void flush_standard_output();

}  // namespace coblob::cli
