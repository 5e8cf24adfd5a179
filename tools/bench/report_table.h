#pragma once

#include "bench/report.h"

namespace coblob::bench {

// Formats the result of build_report for a terminal.
std::string format_report(const Json& report);

// Returns text such as "1.50 GiB".
std::string format_bytes(double byte_count);

}  // namespace coblob::bench
