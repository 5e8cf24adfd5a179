#include "protocol/metadata/etcd_log_trimmer.h"

#include <algorithm>

namespace coblob::protocol {

void EtcdLogTrimmer::record_poll(const EtcdLogAnchor& anchor, uint64_t head_index, uint64_t entry_count) {
  const uint64_t first_kept_index = context_.log.get_retention_index();
  // The entry that names a later position as effective must be in this etcd.
  if (anchor.position != context_.log.get_newest_position()) return;
  // Reading the keys costs as much for one entry as for a transaction full of them.
  const size_t min_deletion_count = std::min(kMaxChangesPerEntry, context_.config.retained_entry_count);
  if (is_running_ || entry_count < head_index - first_kept_index + 1 + min_deletion_count) return;
  is_running_ = true;
  context_.environment.run_transaction(
      make_fixed_call(make_entry_key_read(anchor)),
      [this, anchor, first_kept_index](const std::optional<TransactionResult>& result, Time now) {
        context_.now = now;
        if (result) transactions_ = make_trim_transactions(anchor, *result, first_kept_index);
        std::ranges::reverse(transactions_);
        run_next_transaction();
      });
}

void EtcdLogTrimmer::run_next_transaction() {
  is_running_ = !transactions_.empty();
  if (!is_running_) return;
  MetadataCall call = make_fixed_call(std::move(transactions_.back()));
  transactions_.pop_back();
  context_.environment.run_transaction(std::move(call),
                                       [this](const std::optional<TransactionResult>& result, Time now) {
                                         context_.now = now;
                                         if (!result || !result->has_succeeded) transactions_.clear();
                                         run_next_transaction();
                                       });
}

}  // namespace coblob::protocol
