#include "bench/worker_pool.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "bench/worker.h"

namespace coblob::bench {

WorkerPool::WorkerPool(Machine& machine) : machine_(machine), workers_(machine.get_worker_states().size()) {
  for (uint32_t worker = machine.get_first_worker(); worker < machine.get_end_worker(); ++worker) fork_worker(worker);
  for (const Fault& fault : machine.get_workload().faults) {
    if (fault.kind != FaultKind::kKillWorker) continue;
    for (const uint32_t node : fault.nodes) fork_worker(get_last_worker(node));
  }
}

WorkerPool::~WorkerPool() {
  for (Worker& worker : workers_) {
    std::erase(worker.pids, 0);
    for (const pid_t pid : worker.pids) kill(pid, SIGKILL);
  }
  for (const Worker& worker : workers_) {
    for (const pid_t pid : worker.pids) waitpid(pid, nullptr, 0);
  }
}

void WorkerPool::fork_worker(uint32_t worker) {
  std::vector<pid_t>& pids = workers_[worker - machine_.get_first_worker()].pids;
  const pid_t parent = getpid();
  if (const pid_t pid = check_system_call(fork(), "cannot fork a worker")) return pids.push_back(pid);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(EXIT_FAILURE);
  prctl(PR_SET_NAME, "coblob-worker");
  // The parent handles a signal to the process group, and then kills its workers.
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_IGN);
  closefrom(STDERR_FILENO + 1);
  run_worker_process(machine_, worker, pids.size());
}

pid_t& WorkerPool::get_current_pid(uint32_t worker) {
  return workers_[worker - machine_.get_first_worker()].pids[machine_.get_worker_state(worker).generation];
}

void WorkerPool::signal_workers(uint32_t node, int signal_number) {
  const std::lock_guard lock(mutex_);
  for (uint32_t worker = node * machine_.get_workload().workers_per_node; worker <= get_last_worker(node); ++worker) {
    if (const pid_t pid = get_current_pid(worker)) kill(pid, signal_number);
  }
}

void WorkerPool::kill_worker(uint32_t node) {
  const std::lock_guard lock(mutex_);
  if (const pid_t pid = std::exchange(get_current_pid(get_last_worker(node)), 0)) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
}

void WorkerPool::replace_worker(uint32_t node) {
  const std::lock_guard lock(mutex_);
  if (get_current_pid(get_last_worker(node)) == 0) ++machine_.get_worker_state(get_last_worker(node)).generation;
}

void WorkerPool::check_workers() {
  const std::lock_guard lock(mutex_);
  for (uint32_t worker = machine_.get_first_worker(); worker < machine_.get_end_worker(); ++worker) {
    pid_t& pid = get_current_pid(worker);
    int status = 0;
    if (pid == 0 || waitpid(pid, &status, WNOHANG) != pid) continue;
    pid = 0;
    throw std::runtime_error(fmt::format("worker {} of node {}: {}", worker, machine_.get_node_of_worker(worker),
                                         WIFSIGNALED(status)
                                             ? fmt::format("killed by signal {}", WTERMSIG(status))
                                             : machine_.get_worker_state(worker).failure_message.data()));
  }
}

}  // namespace coblob::bench
