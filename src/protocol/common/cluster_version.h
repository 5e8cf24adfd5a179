// The cluster version says which messages, fields and stored formats the nodes use. See docs/upgrades.md.
#pragma once

#include "base/encoding_version.h"

namespace coblob::protocol {

using ClusterVersion = EncodingVersion;

// Of release 0.5.0, and of a cluster or node whose records name no other.
inline constexpr ClusterVersion kFirstClusterVersion = 6;

// The versions at which this release can run. The range must include the highest version of the previous release.
inline constexpr ClusterVersion kMinClusterVersion = 6;
inline constexpr ClusterVersion kMaxClusterVersion = 7;

}  // namespace coblob::protocol
