#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "base/metadata.h"
#include "etcd/options.h"

namespace coblob::etcd {

// Orders etcds by how current their data is. The lowest value means that one has no data of the cluster.
using DataRank = std::pair<uint64_t, uint64_t>;
// Blocks, and throws an exception on failure.
using TransactionRunner = std::function<TransactionResult(const MetadataTransaction&)>;
// Reads one endpoint, on any thread.
using DataRanker = std::function<DataRank(const TransactionRunner&)>;

// The keys of one cluster, through etcd's v3 JSON gateway. Requests run on their own threads.
//
// Control thread only, which is the only thread that runs io_context. Each callback runs exactly once, as a later
// event of that thread, and not after the destructor. It gets nullopt on failure; get_last_error then names the cause.
class MetadataClient {
 public:
  template <typename Result>
  using Callback = std::function<void(std::optional<Result>)>;

  // Does not connect. Throws std::runtime_error, naming the cause, for a malformed endpoint or unusable TLS files.
  MetadataClient(asio::io_context& io_context, EtcdOptions options);
  ~MetadataClient();

  // Follows the contract of protocol::Environment::run_transaction.
  void run_transaction(const MetadataCall& call, Callback<TransactionResult> callback);
  // Ranks a majority of the endpoints, or all while none of them has data. Makes one attempt of call on the
  // highest, at which later calls start.
  void run_on_newest_endpoint(DataRanker rank_data, const MetadataCall& call, Callback<TransactionResult> callback);
  // The result is true if etcd has its NOSPACE alarm, under which it refuses every transaction with a put.
  void read_space_alarm(Callback<bool> callback);

  const std::string& get_last_error() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace coblob::etcd
