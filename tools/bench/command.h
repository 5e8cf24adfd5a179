#pragma once

#include <CLI/CLI.hpp>

namespace coblob::bench {

// Adds the "bench" subcommand to app. Its callback runs the benchmark and stores the process exit code in exit_code,
// which must outlive app. The callback forks, so the process must have a single thread when app is parsed.
void add_bench_command(CLI::App& app, int& exit_code);

}  // namespace coblob::bench
