#include "protocol/coherence/directory_transfer.h"

namespace coblob::protocol {
namespace {

constexpr size_t kMaxPagesPerEvent = 8;

uint64_t get_row_cost(const DirectoryRow& row) { return sizeof(row) + row.key.size(); }

}  // namespace

void DirectorySender::start_transfer(ShardId shard, const ShardRecord& previous, Directory& directory,
                                     NodeSet backup_readers) {
  const ShardUpdate& update = context_.map.get_update(shard);
  const ShardRecord& record = update.record;
  if (record.get_owner() == context_.config.id) return;
  // A term between the two has its own directory, and an accepted loss changes keys without a log entry.
  const bool is_next_term = record.term == get_next_epoch(previous.epoch) && record.reset_epoch == previous.reset_epoch;
  if (!is_next_term || !directory.get_barrier().is_open())
    return router_.send_message(record.get_owner(), DirectoryPage{update});
  DirectoryHeader header{grantor_.get_grant_ages(), std::move(backup_readers)};
  transfers_[{shard, record.term}] = {
      {update, std::move(header)}, directory.release_rows(), context_.now + context_.config.cluster.cache_lease};
}

void DirectorySender::handle_reply(const DirectoryPageReply& reply) {
  const auto found = transfers_.find({reply.shard, reply.term});
  if (found == transfers_.end() || reply.index >= found->second.page_ranges.size()) return;
  Transfer& transfer = found->second;
  transfer.window.record_answer(std::exchange(transfer.page_ranges[reply.index], {}), context_.health.get_round_trip(),
                                context_.now);
}

bool DirectorySender::is_page_due(const Transfer& transfer) const {
  return transfer.window.has_room(context_.now) || context_.now >= transfer.deadline;
}

bool DirectorySender::send_pages() {
  bool has_due_page = false;
  size_t page_count = 0;
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    const auto current = next++;
    if (!is_page_due(current->second)) continue;
    if (++page_count > kMaxPagesPerEvent) return true;
    if (send_page(current->second)) {
      transfers_.erase(current);
    } else {
      has_due_page = has_due_page || is_page_due(current->second);
    }
  }
  return has_due_page;
}

bool DirectorySender::send_page(Transfer& transfer) {
  DirectoryPage page = transfer.next_page;
  ++transfer.next_page.index;
  uint64_t byte_count = 0;
  while (!page.is_last && page.rows.size() < context_.config.revalidation_batch_size) {
    std::optional<DirectoryRow> row = transfer.take_row();
    page.is_last = !row;
    if (row) byte_count += get_row_cost(page.rows.emplace_back(std::move(*row)));
  }
  const bool is_last = page.is_last;
  if (context_.now >= transfer.deadline) return is_last;
  transfer.page_ranges.push_back(transfer.window.add_bytes(byte_count));
  const NodeId successor = page.update.record.get_owner();
  router_.send_message(successor, std::move(page));
  return is_last;
}

void DirectoryReceiver::handle_page(NodeId sender, DirectoryPage page) {
  if (!page.header) return directory_.cancel_import();
  if (directory_.get_barrier().is_open() || !received_indexes_.insert(page.index).second) return;
  sender_ = sender;
  directory_.record_page();
  if (page.is_last) last_index_ = page.index;
  pages_.push_back(std::move(page));
}

void DirectoryReceiver::import_pages(const Replica& replica) {
  const std::vector<DirectoryPage> pages = std::exchange(pages_, {});
  // The sharers have revalidated, and the directory no longer knows which keys have changed in this term.
  if (pages.empty() || directory_.get_barrier().is_open()) return;
  const DirectoryHeader& header = pages.front().header.value();
  services_.grantor.inherit_grants(header.grants);
  for (const DirectoryPage& page : pages) {
    for (const DirectoryRow& row : page.rows) directory_.import_row(row, replica);
    if (!page.is_last)
      services_.router.send_message(sender_, DirectoryPageReply{shard_, page.update.record.term, page.index});
  }
  if (!last_index_ || received_indexes_.size() <= *last_index_) return;
  directory_.finish_import(header.backup_readers);
  finish_time_ = services_.context.now;
  ++services_.context.counters.directory_transfers;
}

}  // namespace coblob::protocol
