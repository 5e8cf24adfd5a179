#pragma once

#include <functional>
#include <vector>

#include "protocol/common/cluster_version.h"

namespace coblob::protocol {

// The highest cluster version that a node knows to have taken effect. The node encodes its frames and files at it, so
// each of those is also a proof of the effect, and a node never stores or relays data below the version of its source.
class KnownClusterVersion {
 public:
  ClusterVersion get_value() const { return value_; }
  // listener runs synchronously after each rise.
  void add_listener(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }
  void raise_to(ClusterVersion version) {
    if (version <= value_) return;
    value_ = version;
    for (const std::function<void()>& listener : listeners_) listener();
  }

 private:
  ClusterVersion value_ = kFirstClusterVersion;
  std::vector<std::function<void()>> listeners_;
};

}  // namespace coblob::protocol
