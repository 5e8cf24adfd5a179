#include "simulator/seed_runner.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <system_error>

#include "base/codec.h"

namespace coblob::simulator {
namespace {

using SimulateFunction = std::function<SimulationResult(uint64_t seed)>;

constexpr unsigned kSeedTimeoutSeconds = 300;
constexpr size_t kMaxResultSize = 16 << 10;

void check_system_call(int result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
}

[[noreturn]] void serve_seeds(int socket, const SimulateFunction& simulate) noexcept {
  for (uint64_t seed = 0; recv(socket, &seed, sizeof(seed), 0) == sizeof(seed);) {
    alarm(kSeedTimeoutSeconds);
    const std::string result = encode_object(simulate(seed));
    send(socket, result.data(), result.size(), MSG_NOSIGNAL);
  }
  // Runs the exit handlers, which sanitizers and coverage tools need.
  std::exit(EXIT_SUCCESS);
}

// A child process that simulates one seed at a time. It is replaced after a crash.
class Job {
 public:
  Job() = default;
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job() {
    if (socket_ >= 0) end_process();
  }

  int get_socket() const { return socket_; }

  void start_seed(uint64_t seed, const SimulateFunction& simulate) {
    if (socket_ < 0) start_process(simulate);
    seed_ = seed;
    send(socket_, &seed, sizeof(seed), MSG_NOSIGNAL);
  }

  SimulationResult receive_result() {
    std::array<std::byte, kMaxResultSize> buffer{};
    const ssize_t size = std::max<ssize_t>(recv(socket_, buffer.data(), buffer.size(), 0), 0);
    if (auto result = decode_object<SimulationResult>(std::span(buffer).first(size))) return *result;
    const int status = end_process();
    const char* reason = WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "the process exited";
    return {.seed = seed_, .violation = Violation{"process_crash", reason}};
  }

 private:
  void start_process(const SimulateFunction& simulate) {
    std::array<int, 2> sockets{};
    check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()), "socketpair");
    std::fflush(nullptr);
    process_id_ = fork();
    check_system_call(process_id_, "fork");
    close(sockets[process_id_ == 0 ? 0 : 1]);
    if (process_id_ == 0) serve_seeds(sockets[1], simulate);
    socket_ = sockets[0];
  }

  int end_process() {
    // Later children have inherited socket_, so closing it is not enough.
    shutdown(socket_, SHUT_RDWR);
    close(socket_);
    socket_ = -1;
    int status = 0;
    waitpid(process_id_, &status, 0);
    return status;
  }

  pid_t process_id_ = 0;
  int socket_ = -1;
  uint64_t seed_ = 0;
};

}  // namespace

void run_seeds(SeedRange seeds, uint32_t job_count, const SimulateFunction& simulate,
               const std::function<bool(const SimulationResult&)>& handle_result) {
  std::vector<Job> jobs(job_count);
  std::vector<pollfd> descriptors(job_count);
  uint64_t started_count = 0;
  const auto start_next_seed = [&](uint32_t index) {
    const bool has_seed = started_count < seeds.count;
    if (has_seed) jobs[index].start_seed(seeds.first + started_count++, simulate);
    descriptors[index] = {.fd = has_seed ? jobs[index].get_socket() : -1, .events = POLLIN};
  };

  for (uint32_t index = 0; index < job_count; ++index) start_next_seed(index);
  for (uint64_t finished_count = 0; finished_count < started_count;) {
    check_system_call(poll(descriptors.data(), descriptors.size(), -1), "poll");
    for (uint32_t index = 0; index < job_count; ++index) {
      if (descriptors[index].revents == 0) continue;
      ++finished_count;
      if (!handle_result(jobs[index].receive_result())) seeds.count = 0;
      start_next_seed(index);
    }
  }
}

}  // namespace coblob::simulator
