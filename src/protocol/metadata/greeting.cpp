#include "protocol/metadata/greeting.h"

#include "protocol/cluster/lineage.h"
#include "protocol/metadata/peer_log_sync.h"

namespace coblob::protocol {

Greeting make_greeting(const Context& context) {
  return {.node_name = context.config.name,
          .node_id = context.config.id,
          .token = get_incarnation_token(context.config),
          .cluster_id = context.log.get_cluster_id(),
          .positions = context.log.get_positions(),
          .is_blank = context.is_blank,
          .last_run_numbers = context.last_run_numbers,
          .cluster_version = std::max(context.cluster_version.get_value(), context.saved_cluster_version),
          .max_cluster_version = context.config.max_cluster_version};
}

std::string check_greeting(const RecordLog& log, const Greeting& own_greeting, NodeId peer, ByteSpan encoded_greeting) {
  const std::optional<Greeting> greeting = decode_extensible_object<Greeting>(encoded_greeting);
  if (!greeting) return "malformed greeting";
  const std::string subject = absl::StrCat("node '", greeting->node_name, "' ");
  const uint64_t cluster_id = log.get_cluster_id();
  if (greeting->cluster_id != 0 && cluster_id != 0 && greeting->cluster_id != cluster_id) {
    return absl::StrCat(subject, "belongs to cluster ", greeting->cluster_id, ", but this node to cluster ",
                        cluster_id);
  }
  if (own_greeting.cluster_version > greeting->max_cluster_version) {
    return absl::StrCat(subject, "supports at most cluster version ", greeting->max_cluster_version,
                        ", but the cluster has version ", own_greeting.cluster_version);
  }
  if (greeting->cluster_version > own_greeting.max_cluster_version) {
    return absl::StrCat(subject, "has cluster version ", greeting->cluster_version,
                        ", but this node supports at most version ", own_greeting.max_cluster_version);
  }
  if (const NodeRecord* record = log.find_node(peer); record != nullptr && record->token != greeting->token) {
    return absl::StrCat(subject, "has ID ", peer, ", which a restored etcd has also given to node '", record->name,
                        "'");
  }
  const Record holder_record = log.get_newest_record(get_node_key(greeting->node_name));
  if (const auto* holder = std::get_if<NodeRecord>(&holder_record);
      holder != nullptr && holder->id > peer && check_descent(*holder, {peer, greeting->token}) == Descent::kRefuted) {
    return absl::StrCat(subject, "got ID ", peer, " from a restored etcd, in a start that this node's records lack");
  }
  if (contradicts_effective_entry(log, greeting->positions.effective))
    return absl::StrCat(subject, "is ignored: ", kContradictionCause);
  return "";
}

}  // namespace coblob::protocol
