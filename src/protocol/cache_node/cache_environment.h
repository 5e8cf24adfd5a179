#pragma once

#include <vector>

#include "protocol/common/environment.h"

namespace coblob::protocol {

// All I/O of a CacheNode, with the rules of Environment.
class CacheEnvironment {
 public:
  virtual ~CacheEnvironment() = default;

  // Starts to connect to the storage node at address. A failure arrives as CacheNode::report_stream_closed.
  virtual void open_stream(StreamId stream, const std::string& address) = 0;
  // Copies frame. The frames of a stream arrive once and in order, or the stream ends.
  virtual void send_frame(StreamId stream, ByteSpan frame) = 0;
  // No event of stream follows.
  virtual void close_stream(StreamId stream) = 0;

  // Sets the source of all later pulls.
  virtual void set_parent(NodeId parent, const std::string& address) = 0;
  virtual void pull_value(ValueId id, size_t size, std::function<void(Value, Time)> callback) = 0;
  virtual void cancel_pull(ValueId id) = 0;
  virtual Status make_room(size_t size) = 0;
  virtual void write_log(LogLevel level, std::string_view text) = 0;
};

}  // namespace coblob::protocol
