#pragma once

#include <list>
#include <unordered_map>

#include "base/types.h"
#include "base/value.h"

namespace coblob::protocol {

// Large values that a pull or a message may soon need. The oldest are released early when those that nothing else
// keeps exceed max_bytes by more than one value.
class RetainedValues {
 public:
  explicit RetainedValues(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  void add_value(const Value& value, Time expiry);
  void release_value(const Value& value);
  void release_expired_values(Time now);

 private:
  struct Entry {
    Value value;
    Time expiry;
  };

  uint64_t max_bytes_;
  uint64_t unchecked_bytes_ = 0;  // Added since the last release.
  std::list<Entry> entries_;      // The newest is first.
  std::unordered_map<const void*, std::list<Entry>::iterator> positions_;
};

}  // namespace coblob::protocol
