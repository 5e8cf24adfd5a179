#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <list>

#include "transport/connector.h"

namespace coblob::transport {

// Accepts connections and passes on those whose handshake succeeds.
class Listener {
 public:
  // Binds listen_address, or throws std::runtime_error. Connections are refused until start.
  Listener(TransportContext& context, Connector& connector);

  std::string get_bound_address() const;
  void start(std::function<void(PeerStream)> receive_stream);

 private:
  struct Handshake {
    asio::ip::address host;
    Time start_time;
    FileDescriptor socket;  // A duplicate, because another thread closes the original. Closed if it was aborted.
  };

  // Aborts one handshake if it is too old or its host has too many. Returns false if there is none.
  bool abort_excess_handshake();
  void accept_next_connection();
  void pause_accepting();
  void start_handshake(FileDescriptor socket);

  TransportContext& context_;
  Connector& connector_;
  asio::ip::tcp::acceptor acceptor_;
  asio::ip::tcp::endpoint remote_endpoint_;
  asio::steady_timer pause_timer_;
  std::function<void(PeerStream)> receive_stream_;
  std::list<Handshake> handshakes_;  // The oldest is first.
  size_t handshake_count_ = 0;       // Without the aborted ones.
  Lifetime lifetime_;
};

}  // namespace coblob::transport
