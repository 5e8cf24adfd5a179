#pragma once

#include "bench/connection.h"
#include "bench/options.h"
#include "bench/progress_printer.h"

namespace coblob::bench {

// Runs on machine 0. It starts each phase when all machines have completed the previous one, and gathers their
// results. From warm-up on, the run continues without a machine that disconnects or stops sending heartbeats.
class Coordinator {
 public:
  // Returns an error message unless the run passed.
  using OutcomeHandler = std::function<std::string(const std::vector<MachineOutcome>&)>;

  // Stops context when the run has ended and the machines have been told so.
  Coordinator(asio::io_context& context, const Workload& workload, const Options& options, const Endpoint& endpoint,
              OutcomeHandler handle_outcomes);

  uint16_t get_port() const { return listener_.get_port(); }
  const std::string& get_error() const { return error_; }

 private:
  struct Member {
    std::shared_ptr<Connection> connection;  // Null before the machine joins and after it is lost.
    MachineAddress address;
    Heartbeat heartbeat;
    Nanoseconds heartbeat_gap = 0;
  };

  void handle_message(Connection& connection, Message& message);
  void handle_join(Connection& connection, const Join& join);
  std::string find_join_error(const Join& join) const;
  std::optional<uint32_t> find_member(const Connection& connection) const;
  void remove_member(uint32_t index, const std::string& reason);
  void poll_members();
  std::vector<uint32_t> list_pending_members() const;
  void start_next_phase();
  void end_run(const std::string& error);

  asio::io_context& context_;
  const Workload& workload_;
  const Options& options_;
  OutcomeHandler handle_outcomes_;
  std::vector<Member> members_;
  std::vector<MachineOutcome> outcomes_;
  Phase phase_ = Phase::kJoin;
  const Nanoseconds start_time_ = read_time();
  Nanoseconds phase_start_time_ = start_time_;
  double phase_start_unix_seconds_ = 0;
  Nanoseconds poll_time_ = start_time_;
  std::optional<Nanoseconds> end_time_;
  std::string error_;
  ProgressPrinter printer_;
  Listener listener_;
  PeriodicTimer timer_;
};

}  // namespace coblob::bench
