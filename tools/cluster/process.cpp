#include "cluster/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <deque>
#include <fstream>
#include <sstream>

#include "platform/system_error.h"

namespace coblob::cluster {
namespace {

constexpr size_t kTailLineCount = 15;

pid_t spawn_process(const CommandLine& command, int input_descriptor, int output_descriptor) {
  std::vector<char*> arguments;
  for (const std::string& argument : command) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input_descriptor, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  // Not a new session: with scheduler autogroups, nice values have no effect between sessions.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error_number = posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) throw std::system_error(error_number, std::generic_category(), "cannot run " + command[0]);
  return pid;
}

// Returns an invalid descriptor if the process no longer exists.
FileDescriptor open_process(ProcessId process) {
  if (process.start_time == 0) return {};
  FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, process.pid, 0)));
  const int error_number = errno;
  // The check follows pidfd_open, so the descriptor cannot refer to a later process with the same pid.
  if (identify_process(process.pid).start_time != process.start_time) return {};
  if (!descriptor && error_number != ESRCH && error_number != EINVAL && error_number != ENOENT) {
    throw std::system_error(error_number, std::generic_category(), "pidfd_open");
  }
  return descriptor;
}

std::string read_last_lines(const std::filesystem::path& path) {
  std::ifstream stream(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(stream, line);) {
    lines.push_back("\n  " + line);
    if (lines.size() > kTailLineCount) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, ""));
}

}  // namespace

ProcessBatch::ProcessBatch() {
  std::array<int, 2> descriptors{};
  check_system_call(pipe2(descriptors.data(), O_CLOEXEC), "pipe2");
  barrier_input_.reset(descriptors[0]);
  barrier_output_.reset(descriptors[1]);
}

ProcessId ProcessBatch::add_process(const CommandLine& command, const std::filesystem::path& log_path) {
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) throw_errno("cannot open " + log_path.string());
  CommandLine wrapped_command = {"/bin/sh", "-c", R"(read -r line && exec "$@" </dev/null)", "sh"};
  wrapped_command.insert(wrapped_command.end(), command.begin(), command.end());
  const pid_t pid = spawn_process(wrapped_command, barrier_input_.get(), log.get());
  ++process_count_;
  return identify_process(pid);
}

void ProcessBatch::release() {
  const std::string lines(std::exchange(process_count_, 0), '\n');
  check_system_call(write(barrier_output_.get(), lines.data(), lines.size()), "write");
}

std::string run_command(const CommandLine& command, std::string_view input) {
  const FileDescriptor input_file(check_system_call(memfd_create("input", MFD_CLOEXEC), "memfd_create"));
  const FileDescriptor output_file(check_system_call(memfd_create("output", MFD_CLOEXEC), "memfd_create"));
  if (!input.empty()) check_system_call(pwrite(input_file.get(), input.data(), input.size(), 0), "pwrite");
  const pid_t pid = spawn_process(command, input_file.get(), output_file.get());
  int status = 0;
  check_system_call(TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)), "waitpid");
  const std::string output_path = fmt::format("/proc/self/fd/{}", output_file.get());
  if (status != 0) {
    throw std::runtime_error(
        fmt::format("command '{}' failed:{}", fmt::join(command, " "), read_last_lines(output_path)));
  }
  return (std::ostringstream() << std::ifstream(output_path).rdbuf()).str();
}

ProcessId identify_process(pid_t pid) {
  constexpr int kFirstFieldAfterName = 3;
  constexpr int kStartTimeField = 22;
  ProcessId process{.pid = pid};
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int field = kFirstFieldAfterName; field < kStartTimeField; ++field) fields >> text;
  fields >> process.start_time;
  return process;
}

std::vector<std::pair<ProcessId, std::filesystem::path>> find_processes_with_deleted_logs() {
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  std::vector<std::pair<ProcessId, std::filesystem::path>> processes;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    if (name.find_first_not_of("0123456789") != std::string::npos) continue;
    std::error_code ignored_error;
    const std::string target = read_symlink(entry.path() / "fd/1", ignored_error);
    if (!target.ends_with(kDeletedSuffix)) continue;
    processes.emplace_back(identify_process(std::stoi(name)), target.substr(0, target.size() - kDeletedSuffix.size()));
  }
  return processes;
}

bool is_process_running(ProcessId process) { return !wait_for_exit(process, {}); }

void signal_process(ProcessId process, int signal_number) {
  const FileDescriptor descriptor = open_process(process);
  if (descriptor && syscall(SYS_pidfd_send_signal, descriptor.get(), signal_number, nullptr, 0) < 0 && errno != ESRCH) {
    throw_errno(fmt::format("cannot send signal {} to process {}", signal_number, process.pid));
  }
}

bool wait_for_exit(ProcessId process, std::chrono::milliseconds timeout) {
  const FileDescriptor descriptor = open_process(process);
  if (!descriptor) return true;
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  if (check_system_call(TEMP_FAILURE_RETRY(poll(&request, 1, timeout.count())), "poll") == 0) return false;
  siginfo_t exit_information;
  waitid(P_PIDFD, descriptor.get(), &exit_information, WEXITED | WNOHANG);
  return true;
}

std::string format_log_tail(const std::filesystem::path& log_path) {
  return fmt::format("\nLast lines of {}:{}", log_path.string(), read_last_lines(log_path));
}

}  // namespace coblob::cluster
