// Starts and signals processes that may outlive this one.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/local_cluster.h"
#include "platform/file_descriptor.h"

namespace coblob::cluster {

using CommandLine = std::vector<std::string>;

// Creates processes that execute their commands only after release, and exit if it is never called. The caller
// records their IDs in between, so no process runs unrecorded, even if the caller is killed.
class ProcessBatch {
 public:
  ProcessBatch();

  // The process has its own process group, inherits no descriptor, and appends its output to log_path.
  ProcessId add_process(const CommandLine& command, const std::filesystem::path& log_path);
  void release();

 private:
  FileDescriptor barrier_input_;
  FileDescriptor barrier_output_;
  size_t process_count_ = 0;
};

// Runs command to its end with input on its standard input, and returns its output. Throws unless it exits with 0.
std::string run_command(const CommandLine& command, std::string_view input = {});

// Returns a ProcessId that is not running if no process has this pid.
ProcessId identify_process(pid_t pid);
// Returns the processes whose standard output is a deleted file, each with the former path of that file.
std::vector<std::pair<ProcessId, std::filesystem::path>> find_processes_with_deleted_logs();
bool is_process_running(ProcessId process);
// Does nothing if the process has exited.
void signal_process(ProcessId process, int signal_number);
// Returns false on timeout. Reaps the process if it is a child of this one.
bool wait_for_exit(ProcessId process, std::chrono::milliseconds timeout);

// Returns the last lines of a log under a heading, for an error message.
std::string format_log_tail(const std::filesystem::path& log_path);

}  // namespace coblob::cluster
