// Network floor of one hot write: INVALIDATE to every node, ACK back and, in two-phase modes, PUBLISH to every node.
// No store and no replication, only the messages, over one TCP connection per pair.
// usage: fanout HOST_PREFIX|- HOST_COUNT HOST_INDEX PROCESSES_PER_HOST START_UNIX_S PHASE...
//   PHASE = direct1|direct2|grid1|grid2 (1 or 2 phases) : writes_per_second : payload_bytes : burst_ms : lease_renew_ms
//   : seconds
#include <arpa/inet.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <random>
#include <string>
#include <unordered_map>
#include <vector>

enum Type : uint8_t { kInvalidate, kAck, kPublish, kRenew, kGrant };
struct Header {
  uint64_t id;
  uint32_t size;
  Type type;
  uint8_t relay, phase, pad;
};
struct Phase {
  bool grid, publish;
  double rate;
  int payload, burst_ms, lease_ms, seconds;
};
struct Stats {
  std::atomic<uint64_t> write[256], blocked[256], blocked_ns, cpu_us, sends;
};
struct Peer {
  int fd = -1;
  std::string input, output;
  bool dirty = false;
};
struct Round {
  int pending, parent;
  int64_t start;
};

int64_t read_clock() {
  timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec;
}
int64_t read_cpu_us() {
  rusage r;
  getrusage(RUSAGE_SELF, &r);
  return (r.ru_utime.tv_sec + r.ru_stime.tv_sec) * 1000000L + r.ru_utime.tv_usec + r.ru_stime.tv_usec;
}
int get_bucket(int64_t ns) { return std::min(255, int(8 * std::log2(std::max(1.0, ns / 1000.0)))); }

int node_count, self, width;
std::vector<Peer> peers;
std::vector<int> dirty;
std::vector<Phase> phases;
Stats* stats;
std::unordered_map<uint64_t, Round> rounds;
std::unordered_map<uint64_t, int64_t> blocked;

void send_message(int to, Header header) {
  Peer& peer = peers[to];
  peer.output.append(reinterpret_cast<char*>(&header), sizeof header).append(header.size, 'x');
  if (!peer.dirty) {
    peer.dirty = true;
    dirty.push_back(to);
  }
}
// The root sends down its column; each node of that column relays along its row.
int send_fanout(Header header, bool root) {
  int count = 0;
  auto send = [&](int to, bool relay) {
    if (to != self && to < node_count) {
      header.relay = relay;
      send_message(to, header);
      ++count;
    }
  };
  if (!phases[header.phase].grid) {
    for (int i = 0; i < node_count; ++i) send(i, false);
    return count;
  }
  if (root)
    for (int row = 0; row * width < node_count; ++row) send(row * width + self % width, true);
  for (int column = 0; column < width; ++column) send(self / width * width + column, false);
  return count;
}
void handle_message(int from, Header header) {
  Stats& stat = stats[header.phase];
  Header reply{header.id, 0, kAck, 0, header.phase, 0};
  if (header.type == kInvalidate) {
    if (phases[header.phase].publish) blocked[header.id] = read_clock();
    if (header.relay)
      rounds[header.id] = {send_fanout(header, false), from, 0};
    else
      send_message(from, reply);
  } else if (header.type == kAck) {
    Round& round = rounds[header.id];
    if (--round.pending) return;
    if (round.parent >= 0)
      send_message(round.parent, reply);
    else {
      stat.write[get_bucket(read_clock() - round.start)]++;
      reply.type = kPublish;
      if (phases[header.phase].publish) send_fanout(reply, true);
    }
    rounds.erase(header.id);
  } else if (header.type == kPublish) {
    int64_t ns = read_clock() - blocked[header.id];
    blocked.erase(header.id);
    stat.blocked[get_bucket(ns)]++;
    stat.blocked_ns += ns;
    if (header.relay) send_fanout(header, false);
  } else if (header.type == kRenew) {
    reply.type = kGrant;
    send_message(from, reply);
  }
}
void connect_peers(const std::string& prefix, int per_host) {
  int one = 1, listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
  sockaddr_in local{AF_INET, htons(9000 + self % per_host), {htonl(prefix == "-" ? INADDR_LOOPBACK : INADDR_ANY)}, {}};
  if (bind(listener, (sockaddr*)&local, sizeof local) || listen(listener, 2048)) {
    perror("bind");
    _exit(1);
  }
  for (int to = 0; to < self; ++to) {
    addrinfo hints{}, *address;
    hints.ai_family = AF_INET;
    hints.ai_socktype = SOCK_STREAM;
    std::string host = prefix == "-" ? "127.0.0.1" : prefix + std::to_string(to / per_host);
    if (getaddrinfo(host.c_str(), std::to_string(9000 + to % per_host).c_str(), &hints, &address)) _exit(2);
    for (;;) {
      int fd = socket(AF_INET, SOCK_STREAM, 0);
      if (!connect(fd, address->ai_addr, address->ai_addrlen) && write(fd, &self, 4) == 4) {
        peers[to].fd = fd;
        break;
      }
      close(fd);
      usleep(200000);
    }
  }
  for (int i = self + 1; i < node_count; ++i) {
    int fd = accept(listener, nullptr, nullptr), from;
    if (recv(fd, &from, 4, MSG_WAITALL) != 4) _exit(3);
    peers[from].fd = fd;
  }
}
int register_peers() {
  int one = 1, epoll = epoll_create1(0);
  for (int i = 0; i < node_count; ++i)
    if (i != self) {
      setsockopt(peers[i].fd, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
      fcntl(peers[i].fd, F_SETFL, O_NONBLOCK);
      epoll_event event{EPOLLIN, {.u32 = uint32_t(i)}};
      epoll_ctl(epoll, EPOLL_CTL_ADD, peers[i].fd, &event);
    }
  return epoll;
}
void flush_output() {
  std::vector<int> remaining;
  for (int to : dirty) {
    Peer& peer = peers[to];
    ssize_t count = send(peer.fd, peer.output.data(), peer.output.size(), MSG_NOSIGNAL);
    if (count > 0)
      peer.output.erase(0, count);
    else if (errno != EAGAIN)
      peer.output.clear();
    if (peer.output.empty())
      peer.dirty = false;
    else
      remaining.push_back(to);
  }
  dirty = remaining;
}
void receive_messages(int epoll, int64_t wait) {
  static char buffer[1 << 18];
  timespec timeout{wait / 1000000000, wait % 1000000000};
  epoll_event events[256];
  for (int i = 0, count = epoll_pwait2(epoll, events, 256, &timeout, nullptr); i < count; ++i) {
    int from = events[i].data.u32;
    Peer& peer = peers[from];
    ssize_t size = read(peer.fd, buffer, sizeof buffer);
    if (size == 0) epoll_ctl(epoll, EPOLL_CTL_DEL, peer.fd, nullptr);
    if (size <= 0) continue;
    peer.input.append(buffer, size);
    size_t offset = 0;
    for (Header header; peer.input.size() - offset >= sizeof header; offset += sizeof header + header.size) {
      memcpy(&header, &peer.input[offset], sizeof header);
      if (peer.input.size() - offset < sizeof header + header.size) break;
      handle_message(from, header);
    }
    peer.input.erase(0, offset);
  }
}
void run_node(const std::string& prefix, int per_host, int64_t start) {
  prctl(PR_SET_TIMERSLACK, 1000);
  connect_peers(prefix, per_host);
  if (read_clock() > start) fprintf(stderr, "node %d connected late\n", self);
  int epoll = register_peers();
  std::mt19937_64 random(self);
  uint64_t sequence = 0;
  for (uint8_t index = 0, phase_count = phases.size(); index < phase_count; ++index) {
    const Phase& phase = phases[index];
    int64_t stop = start + phase.seconds * 1000000000L, end = stop + 2000000000L, cpu = read_cpu_us();
    uint64_t sends = 0;
    auto draw_gap = [&] {
      return phase.rate ? int64_t(std::exponential_distribution<>(phase.rate / node_count)(random) * 1e9)
                        : INT64_MAX / 4;
    };
    auto align = [&](int64_t t) {
      int64_t period = phase.burst_ms * 1000000L;
      return period ? t / period * period + period : t;
    };
    int64_t next_write = start + draw_gap(), lease_gap = phase.lease_ms * 1000000L / node_count;
    int64_t next_lease = phase.lease_ms ? start + random() % lease_gap : INT64_MAX;
    int lease_peer = self;
    for (int64_t now; (now = read_clock()) < end;) {
      for (; now < stop && align(next_write) <= now; next_write += draw_gap()) {
        uint64_t id = uint64_t(self) << 40 | ++sequence;
        rounds[id] = {send_fanout({id, uint32_t(phase.payload), kInvalidate, 0, index, 0}, true), -1, now};
      }
      for (; now < stop && next_lease <= now; next_lease += lease_gap)
        if ((lease_peer = (lease_peer + 1) % node_count) != self) send_message(lease_peer, {0, 0, kRenew, 0, index, 0});
      sends += dirty.size();
      flush_output();
      int64_t wait = std::max(0L, (now < stop ? std::min({align(next_write), next_lease, end}) : end) - read_clock());
      if (!dirty.empty()) wait = std::min(wait, 200000L);
      receive_messages(epoll, wait);
    }
    stats[index].cpu_us += read_cpu_us() - cpu;
    stats[index].sends += sends;
    start = end;
  }
}
int main(int argc, char** argv) {
  if (argc < 7) {
    fputs("usage: fanout HOST_PREFIX|- HOST_COUNT HOST_INDEX PROCESSES_PER_HOST START_UNIX_S PHASE...\n", stderr);
    return 2;
  }
  int per_host = atoi(argv[4]);
  node_count = atoi(argv[2]) * per_host;
  width = std::lround(std::sqrt(node_count));
  if (width * width != node_count) {
    fprintf(stderr, "node count must be a square\n");
    return 2;
  }
  int64_t start = atol(argv[5]) * 1000000000L, seconds = atol(argv[5]) - time(nullptr) + 10;
  for (int i = 6; i < argc; ++i) {
    Phase p;
    char mode[16];
    sscanf(argv[i], "%15[a-z0-9]:%lf:%d:%d:%d:%d", mode, &p.rate, &p.payload, &p.burst_ms, &p.lease_ms, &p.seconds);
    p.grid = mode[0] == 'g';
    p.publish = strchr(mode, '2');
    phases.push_back(p);
    seconds += p.seconds + 2;
  }
  stats =
      (Stats*)mmap(nullptr, sizeof(Stats) * phases.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int i = 0; i < per_host; ++i)
    if (!fork()) {
      alarm(seconds);
      self = atoi(argv[3]) * per_host + i;
      peers.resize(node_count);
      run_node(argv[1], per_host, start);
      _exit(0);
    }
  while (wait(nullptr) > 0) {
  }
  for (size_t i = 0; i < phases.size(); ++i) {
    printf("%s %d %d %lu %lu %lu", argv[6 + i], per_host, phases[i].seconds, stats[i].cpu_us.load(),
           stats[i].sends.load(), stats[i].blocked_ns.load());
    for (auto* histogram : {stats[i].write, stats[i].blocked})
      for (int b = 0; b < 256; ++b) printf(" %lu", histogram[b].load());
    puts("");
  }
}
