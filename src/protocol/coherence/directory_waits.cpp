// The writes that wait in a Directory, for the log.
#include "protocol/coherence/directory.h"

namespace coblob::protocol {

void Directory::visit_oldest_waits(WriteWaitVisitor visit) const {
  if (!open_rounds_.empty()) {
    const auto& [key, entry] = *open_rounds_.begin()->second;
    if (const Round& round = entry.rounds.front(); round.is_sent() && round.version != kEvictionVersion)
      visit(WriteStage::kInvalidation, key, round.start_time, round.awaited_nodes & services_.grantor.get_readers());
  }
  if (!barrier_replies_.empty() && barrier_replies_.front().key) {
    visit(WriteStage::kTermBarrier, *barrier_replies_.front().key, term_start_time_,
          barrier_.get_awaited_nodes().value_or(TermReaders()).sharers);
  }
}

}  // namespace coblob::protocol
