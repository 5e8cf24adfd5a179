// The floors: the same bytes over blocking sockets, with no store behind them.
#pragma once

#include "peers/comparison.h"

namespace coblob::peers {

// Each operation is a Unix socket round trip that contains a loopback TCP round trip, and returns a small value.
Run time_bare_misses(double seconds, uint64_t max_count);

// Each operation sends a small value over the hops of a write: a gateway, an owner and then two backups at once.
Run time_bare_writes(double seconds);

// Each operation sends value along a chain of three loopback TCP connections. A hop forwards while it receives.
Run time_bare_transfers(double seconds, const std::string& value);

}  // namespace coblob::peers
