#include "protocol/metadata/greeting.h"

#include "protocol/cluster/lineage.h"

namespace coblob::protocol {

Greeting make_greeting(const Context& context, const MetadataSync& metadata) {
  return {.node_name = context.config.name,
          .token = get_incarnation_token(context.config),
          .cluster_id = context.map.get_cluster_id(),
          .history = context.config.history,
          .registration = metadata.get_registration(),
          .witness = metadata.get_witness(),
          .revision = context.map.get_revision(),
          .record_count = metadata.get_record_count()};
}

std::string find_greeting_fault(const Context& context, const MetadataSync& metadata, NodeId peer,
                                ByteSpan encoded_greeting) {
  const std::optional<Greeting> greeting = decode_object<Greeting>(encoded_greeting);
  if (!greeting) return "malformed greeting";
  const std::string subject = absl::StrCat("node '", greeting->node_name, "' ");
  const uint64_t cluster_id = context.map.get_cluster_id();
  if (greeting->cluster_id != 0 && cluster_id != 0 && greeting->cluster_id != cluster_id) {
    return absl::StrCat(subject, "belongs to cluster ", greeting->cluster_id, ", but this node to cluster ",
                        cluster_id);
  }
  if (greeting->history != context.config.history) {
    return subject + "started on other etcd data than this node; etcd was emptied, rebuilt or replaced in between";
  }
  if (const NodeRecord* record = context.map.find_node(peer); record != nullptr && record->token != greeting->token) {
    return absl::StrCat(subject, "has ID ", peer, ", which a restored etcd has also given to node '", record->name,
                        "'");
  }
  const NodeRecord* name_holder = context.map.find_node_by_name(greeting->node_name);
  if (name_holder != nullptr && name_holder->id > peer &&
      check_descent(*name_holder, {peer, greeting->token}) == Descent::kRefuted) {
    return absl::StrCat(subject, "got ID ", peer, " from a restored etcd, in a start that this node's records lack");
  }
  for (const RecordMark* mark : {&greeting->registration, &greeting->witness}) {
    if (!metadata.contradicts_mark(*mark)) continue;
    return absl::StrCat(subject, "knows a record '", mark->key, "' of revision ", mark->revision,
                        " that this node's records lack; one of the two uses a restored etcd");
  }
  return "";
}

}  // namespace coblob::protocol
