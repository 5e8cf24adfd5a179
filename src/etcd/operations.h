// Blocking requests to etcd's v3 JSON gateway. Each throws an exception derived from std::exception on failure.
#pragma once

#include "base/metadata.h"
#include "etcd/endpoint.h"
#include "etcd/options.h"

namespace coblob::etcd {

bool is_write(const MetadataTransaction& transaction);

// The keys of transaction and of the result are relative to options.key_prefix. A transaction without a write is a
// linearizable read, so a member that has lost its quorum fails. A write that fails can have been applied.
TransactionResult post_transaction(Endpoint& endpoint, const EtcdOptions& options,
                                   const MetadataTransaction& transaction);

bool read_space_alarm(Endpoint& endpoint, const EtcdOptions& options);

}  // namespace coblob::etcd
