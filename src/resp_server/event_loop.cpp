#include "resp_server/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "platform/system_error.h"

namespace coblob::resp {
namespace {

constexpr std::chrono::milliseconds kTimeoutCheckInterval(250);
// A client on this machine pays for waking the thread in its send call. So the thread polls while requests follow each
// other within this time. See journal/redis-gateway.md.
constexpr std::chrono::microseconds kMaxPollingTime(50);

}  // namespace

EventLoop::EventLoop(ServerState& server, BlockingPool& pool)
    : server_(server),
      pool_(pool),
      epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wake_event_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  // Each write is an edge, so the counter is never read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wake_event_.get(), &event), "epoll_ctl");
  thread_ = std::jthread([this] { run_loop(); });
}

EventLoop::~EventLoop() { wake_thread(); }

void EventLoop::add_connection(std::unique_ptr<Connection> connection) {
  const std::lock_guard lock(mutex_);
  inbox_.new_connections.push_back(std::move(connection));
  wake_thread();
}

void EventLoop::wake_thread() const { eventfd_write(wake_event_.get(), 1); }

void EventLoop::run_loop() {
  while (!server_.is_stopping || !entries_.empty()) {
    wait_for_events();
    run_connections();
    check_timeouts();
    for (const Connection* connection : closed_connections_) entries_.erase(connection);
    closed_connections_.clear();
  }
}

void EventLoop::wait_for_events() {
  std::array<epoll_event, 256> events;
  const Clock::time_point polling_end_time = Clock::now() + kMaxPollingTime;
  int count = 0;
  for (bool is_polling = was_last_wait_short_; count == 0; is_polling = Clock::now() < polling_end_time) {
    const int timeout_ms = runnable_entries_.empty() && !is_polling ? kTimeoutCheckInterval.count() : 0;
    count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
    if (!is_polling || !runnable_entries_.empty()) break;
  }
  was_last_wait_short_ = Clock::now() < polling_end_time;
  for (const epoll_event& event : std::span(events.data(), std::max(count, 0))) {
    auto* const entry = static_cast<Entry*>(event.data.ptr);
    if (entry == nullptr) {
      process_inbox();
      continue;
    }
    entry->events |= event.events;
    if (entry->reads_ahead) entry->connection->read_ahead();
    if (entry->state == ConnectionState::kWaiting) set_state(*entry, ConnectionState::kRunnable);
  }
}

void EventLoop::process_inbox() {
  Inbox inbox;
  {
    const std::lock_guard lock(mutex_);
    std::swap(inbox, inbox_);
  }
  for (const auto& [entry, state] : inbox.returned_entries) {
    set_state(*entry, state == ConnectionState::kWaiting && entry->events != 0 ? ConnectionState::kRunnable : state);
  }
  for (std::unique_ptr<Connection>& connection : inbox.new_connections) {
    Entry& entry = entries_[connection.get()];
    entry.connection = std::move(connection);
    epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = &entry}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, entry.connection->get_descriptor(), &event) != 0) {
      set_state(entry, ConnectionState::kClosed);
    }
  }
}

void EventLoop::run_connections() {
  running_entries_.swap(runnable_entries_);
  for (Entry* entry : running_entries_) {
    set_state(*entry, entry->connection->process_events(std::exchange(entry->events, 0), /*may_block=*/false));
  }
  running_entries_.clear();
}

void EventLoop::check_timeouts() {
  const Clock::time_point now = Clock::now();
  if (now < next_check_time_) return;
  next_check_time_ = now + kTimeoutCheckInterval;
  for (auto& [connection, entry] : entries_) {
    if (entry.state == ConnectionState::kBlocking) {
      entry.reads_ahead = true;
      entry.events |= EPOLLIN;
      entry.connection->read_ahead();
    }
    if (entry.state != ConnectionState::kWaiting && entry.state != ConnectionState::kRunnable) continue;
    const ConnectionState state = entry.connection->check_timeouts(now);
    if (state == ConnectionState::kWaiting || state == entry.state) continue;
    std::erase(runnable_entries_, &entry);
    set_state(entry, state);
  }
}

void EventLoop::set_state(Entry& entry, ConnectionState state) {
  entry.state = state;
  entry.reads_ahead = false;
  if (state == ConnectionState::kRunnable) runnable_entries_.push_back(&entry);
  if (state == ConnectionState::kClosed) closed_connections_.push_back(entry.connection.get());
  if (state != ConnectionState::kBlocking) return;
  pool_.submit_task([this, &entry] {
    const ConnectionState next_state = entry.connection->process_events(0, /*may_block=*/true);
    // The lock also keeps the loop from ending before it has been woken.
    const std::lock_guard lock(mutex_);
    inbox_.returned_entries.emplace_back(&entry, next_state);
    if (inbox_.returned_entries.size() == 1) wake_thread();
  });
}

}  // namespace coblob::resp
