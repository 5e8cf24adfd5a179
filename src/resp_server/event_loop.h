// A thread that serves many connections. It runs the commands that shared memory can answer, and lends a connection to
// the BlockingPool for the others.
#pragma once

#include <unordered_map>

#include "resp_server/blocking_pool.h"
#include "resp_server/connection.h"

namespace coblob::resp {

class EventLoop {
 public:
  EventLoop(ServerState& server, BlockingPool& pool);
  // Requires ServerState::is_stopping. Waits until the running commands have ended and their replies are sent.
  ~EventLoop();

  // Any thread may call it.
  void add_connection(std::unique_ptr<Connection> connection);

 private:
  struct Entry {
    std::unique_ptr<Connection> connection;
    ConnectionState state = ConnectionState::kWaiting;  // With kBlocking, the pool has the connection.
    uint32_t events = 0;                                // Those that the connection has not been given yet.
    bool reads_ahead = false;  // From a check of the timeouts until the pool returns the connection.
  };
  struct Inbox {
    std::vector<std::unique_ptr<Connection>> new_connections;
    std::vector<std::pair<Entry*, ConnectionState>> returned_entries;
  };

  void run_loop();
  void wait_for_events();
  void process_inbox();
  void run_connections();
  void check_timeouts();
  void set_state(Entry& entry, ConnectionState state);
  void wake_thread() const;

  ServerState& server_;
  BlockingPool& pool_;
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  std::unordered_map<const Connection*, Entry> entries_;
  std::vector<Entry*> runnable_entries_;
  std::vector<Entry*> running_entries_;
  std::vector<const Connection*> closed_connections_;
  Clock::time_point next_check_time_;
  bool was_last_wait_short_ = false;
  std::mutex mutex_;
  Inbox inbox_;
  std::jthread thread_;
};

}  // namespace coblob::resp
