// Passes the directory of an ended term to the next owner, so that the sharers need not revalidate (docs/failover.md).
// A transfer is never repeated: if it does not finish, the TermBarrier of the next owner opens as after a takeover.
#pragma once

#include <set>

#include "protocol/coherence/directory.h"

namespace coblob::protocol {

// Sends the directories of all terms that have ended on this node.
class DirectorySender {
 public:
  DirectorySender(Context& context, Router& router, const LeaseGrantor& grantor)
      : context_(context), router_(router), grantor_(grantor) {}

  // Empties directory, whose term the record of shard has just ended. previous is the record that it replaced.
  void start_transfer(ShardId shard, const ShardRecord& previous, Directory& directory, NodeSet backup_readers);
  void handle_reply(const DirectoryPageReply& reply);
  // Sends a bounded number of pages. Returns true if another one is due.
  bool send_pages();

 private:
  struct Transfer {
    DirectoryPage next_page;  // Without its rows.
    Directory::RowSource take_row;
    Time deadline;  // The remaining rows are then discarded.
    congestion::SendWindow window;
    std::vector<congestion::SendWindow::Range> page_ranges;
  };

  // Returns true if it was the last one.
  bool send_page(Transfer& transfer);
  bool is_page_due(const Transfer& transfer) const;

  Context& context_;
  Router& router_;
  const LeaseGrantor& grantor_;
  std::map<std::pair<ShardId, Epoch>, Transfer> transfers_;  // By the term of the receiver.
};

// Adds the pages of the previous term to the directory of one shard.
class DirectoryReceiver {
 public:
  DirectoryReceiver(const OwnerServices& services, ShardId shard, Directory& directory)
      : services_(services), shard_(shard), directory_(directory) {}

  // Requires that page names the term of the directory.
  void handle_page(NodeId sender, DirectoryPage page);
  // Requires that replica is complete and has committed all entries of earlier terms.
  void import_pages(const Replica& replica);
  bool has_pages() const { return !pages_.empty(); }
  // True if the lease reports must name the term as inherited. A sharer that misses all of them revalidates.
  bool has_recent_transfer() const {
    return services_.context.now < finish_time_ + services_.context.config.cluster.cache_lease / 2;
  }

 private:
  const OwnerServices services_;
  const ShardId shard_;
  Directory& directory_;
  NodeId sender_ = kNoNode;
  std::vector<DirectoryPage> pages_;  // Not yet imported.
  std::set<uint32_t> received_indexes_;
  std::optional<uint32_t> last_index_;
  Time finish_time_ = kDistantPast;
};

}  // namespace coblob::protocol
