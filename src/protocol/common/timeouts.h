// The default leases and the timeouts of the storage protocol, with the relations between them. Safety depends on none
// of the values. leases/copy_expiry.h has the bounds of an expiry, and Context the timeouts that follow the round trip.
#pragma once

#include "base/timeouts.h"

namespace coblob::protocol {

using namespace std::chrono_literals;

// Leases.

// N. A failed member delays writes for this long. Busy virtual machines pause for shorter times.
inline constexpr Duration kDefaultNodeLease = 750ms;
// P. An owner keeps granting cache leases while a backup is replaced.
inline constexpr Duration kDefaultOwnershipLease = 2s;
// L. Workers keep reading while an owner is replaced, and while its successor revalidates their copies.
inline constexpr Duration kDefaultCacheLease = 4s;
// M. See journal/quorum-lease.md.
inline constexpr Duration kDefaultQuorumLease = 5s;
// The fallback timeout, in node leases.
inline constexpr int kNodeLeasesPerFallbackTimeout = 4;

static_assert(kDefaultNodeLease >= 3 * kResponseTimeout, "a late answer must not end a node lease");
static_assert(kDefaultOwnershipLease >= kDefaultNodeLease + kMaxRetryTimeout,
              "it must outlast the proof of a lapse and one repeated request");
static_assert(kDefaultCacheLease >= kNodeLeasesPerFallbackTimeout * kDefaultNodeLease + kMaxRetryTimeout,
              "cached reads must outlast a failover without a proof");
static_assert(kDefaultQuorumLease > kDefaultCacheLease, "a stall of the lease trees must end the cache leases first");

// Reads and values.

// For a fetch on an unchanged route. With short round trips, its third timeout ends after this.
inline constexpr Duration kMinFetchResendInterval = 3 * kResponseTimeout;
// A reply that has queued for longer halves a revalidation batch, so that those of all sharers pass the owner's link
// within a retry timeout.
inline constexpr Duration kMaxDoublingDelay = kResponseTimeout / 8;
// How long a node keeps a large value, or continues its pull, for a message that is expected to name it.
inline constexpr Duration kValueRetention = 4s;
// The write results of an ended incarnation stay for at least this long, which is far above any message delay.
inline constexpr Duration kResultRetention = 10min;

static_assert(kMinFetchResendInterval < kMaxRetryTimeout, "a fetch must be repeated before it is given up");
static_assert(kMaxDoublingDelay < kResponseTimeout / 2, "a batch must shrink before its first retry is due");
static_assert(kValueRetention > kMaxRetryTimeout, "a repeated message must still find its value");
static_assert(kResultRetention > 10 * (kDefaultOwnershipLease + kDefaultCacheLease),
              "a result must outlast many failovers");

// Records.

// A node proposes a shard record only with a majority this recent. It spans several lease cycles.
inline constexpr Duration kMaxMajorityAge = 2 * kResponseTimeout;
// A record that could not be submitted for this long is planned again.
inline constexpr Duration kSubmissionTimeout = 2 * kMaxRetryTimeout;
// From the answer of etcd until the log has the entries before it. It exceeds the longest delay of a read.
inline constexpr Duration kAdoptionTimeout = 3 * kMaxRetryTimeout;
// How long a node that has drained completely confirms entries while it waits for its removal from the voters.
inline constexpr Duration kRemovalTimeout = 3s;
// From a repair of etcd until its quorum is checked. The waiting daemons need new IDs, and load their files again.
inline constexpr Duration kQuorumCheckDelay = 10s;
// To change the voters, each root waits this much longer than the one before it, which may lack etcd.
inline constexpr Duration kDelayPerRootRank = kMaxRetryTimeout / 2;
// A leader holds a confirmation for at most this long, and the first root the shard records that follow a pending
// entry.
inline constexpr Duration kMaxMergeDelay = kResponseTimeout / 16;
// A root leaves a round to the one before it for this long, and a round trip.
inline constexpr Duration kMinRankDelay = 8ms;
// How long a node that has confirmed an entry counts as present while the lease trees do not work.
inline constexpr Duration kConfirmerRetention = 3 * kMaxRetryTimeout;

static_assert(kMaxMajorityAge < kDefaultNodeLease, "an isolated node must lose its majority before it suspects a peer");
static_assert(kSubmissionTimeout > kMaxRetryTimeout && kAdoptionTimeout > kMaxRetryTimeout &&
                  kConfirmerRetention > kMaxRetryTimeout,
              "each must allow for one repeated request");
static_assert(kMaxMergeDelay + kMinRankDelay < kResponseTimeout / 2, "a held confirmation must cause no retry");

}  // namespace coblob::protocol
