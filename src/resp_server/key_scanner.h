// SCAN. Redis clients need an integer as the cursor, but a listing continues after a key, so a table maps one to the
// other. All connections share it, because a pool can send each page on another one.
#pragma once

#include <deque>
#include <mutex>
#include <random>
#include <unordered_map>

#include "resp_server/reply_buffer.h"
#include "resp_server/request_parser.h"

namespace coblob::resp {

class KeyScanner {
 public:
  // Blocks.
  void run_scan(const Client& client, Arguments arguments, ReplyBuffer& replies);

 private:
  std::string find_last_key(uint64_t cursor);
  uint64_t create_cursor(std::string last_key);

  std::mutex mutex_;
  std::random_device random_;
  std::unordered_map<uint64_t, std::string> last_keys_;
  std::deque<uint64_t> cursors_;  // The oldest is first.
};

}  // namespace coblob::resp
