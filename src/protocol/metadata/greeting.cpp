#include "protocol/metadata/greeting.h"

#include <algorithm>

#include "protocol/cluster/branch_order.h"
#include "protocol/cluster/lineage.h"

namespace coblob::protocol {
namespace {

std::string find_branch_fault(const Context& context, const MetadataSync& metadata, NodeId peer,
                              const Greeting& greeting) {
  const std::string subject = absl::StrCat("node '", greeting.node_name, "' ");
  if (const NodeRecord* record = context.map.find_node(peer); record != nullptr && record->token != greeting.token) {
    return absl::StrCat(subject, "has ID ", peer, ", which a restored etcd has also given to node '", record->name,
                        "'");
  }
  const NodeRecord* name_holder = context.map.find_node_by_name(greeting.node_name);
  if (name_holder != nullptr && name_holder->id > peer &&
      check_descent(*name_holder, {peer, greeting.token}) == Descent::kRefuted) {
    return absl::StrCat(subject, "got ID ", peer, " from a restored etcd, in a start that this node's records lack");
  }
  for (const RecordMark* mark : {&greeting.registration, &greeting.witness, &greeting.branch.shard_mark}) {
    if (!metadata.contradicts_mark(*mark)) continue;
    return absl::StrCat(subject, "knows a record '", mark->key, "' of revision ", mark->revision,
                        " that this node's records lack; one of the two uses a restored etcd");
  }
  return "";
}

// has_fault is true if this node's records contradict greeting.
void arbitrate_branches(Context& context, MetadataSync& metadata, const Greeting& greeting, bool has_fault) {
  BranchArbiter& arbiter = metadata.get_branch_arbiter();
  const BranchReport& peer = greeting.branch;
  const RecordMark& own_mark = arbiter.get_shard_mark();
  const RecordMark known = get_record_mark(metadata.get_known_item(peer.shard_mark.key));
  const auto report_fork = [&] {
    context.report_failure(describe_fork(absl::StrCat("node '", greeting.node_name, "' knows")));
  };
  if (own_mark.rank != 0 && std::ranges::count(peer.forked_mark_hashes, own_mark.value_hash) != 0) return report_fork();
  const bool is_peer_refuted = metadata.contradicts_mark(peer.shard_mark);
  const bool is_refuted = own_mark.rank != 0 && peer.refuted_mark == own_mark;
  if (is_peer_refuted) arbiter.record_refuted_mark(peer.shard_mark, known);
  if (!has_fault && !is_refuted) return;
  const bool lacks_peer_mark = is_peer_refuted || peer.shard_mark.revision > context.map.get_revision();
  const bool peer_lacks_own_mark = is_refuted || own_mark.revision > greeting.revision;
  // The order on one shard is wrong if the original branch changed it only after its data was put back. Its nodes then
  // use etcd, and the forked nodes do not.
  const bool is_later_branch = is_refuted && lacks_etcd(context) && !greeting.lacks_etcd &&
                               find_forked_shard({peer.refuting_mark}, {own_mark}).has_value();
  if (is_later_branch || (peer_lacks_own_mark && arbiter.is_own_mark_from_regression(peer))) return report_fork();
  if (!lacks_peer_mark || !arbiter.is_peer_mark_from_outage(peer)) return;
  // etcd has lost the peer's record: through a restore, or because the current data has replaced the peer's fork. In
  // the second case the peer ends instead of this node, when it receives the next greeting.
  if (!arbiter.is_peer_mark_from_later_branch(peer, known)) return report_fork();
  arbiter.record_forked_mark(peer.shard_mark);
}

}  // namespace

bool lacks_etcd(const Context& context) { return context.has_etcd_regressed || context.has_etcd_read_failed; }

Greeting make_greeting(const Context& context, const MetadataSync& metadata) {
  return {.node_name = context.config.name,
          .node_id = context.config.id,
          .token = get_incarnation_token(context.config),
          .cluster_id = context.map.get_cluster_id(),
          .history = context.config.history,
          .registration = metadata.get_registration(),
          .witness = metadata.get_witness(),
          .revision = context.map.get_revision(),
          .record_count = metadata.get_record_count(),
          .etcd_endpoints_hash = context.config.etcd_endpoints_hash,
          .lacks_etcd = lacks_etcd(context),
          .branch = metadata.get_branch_arbiter().make_report()};
}

std::string check_greeting(Context& context, MetadataSync& metadata, NodeId peer, ByteSpan encoded_greeting) {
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
  std::string fault = find_branch_fault(context, metadata, peer, *greeting);
  arbitrate_branches(context, metadata, *greeting, !fault.empty());
  return fault;
}

}  // namespace coblob::protocol
