#include "protocol/metadata/etcd_log_auditor.h"

#include <absl/strings/escaping.h>

namespace coblob::protocol {
namespace {

// An audit takes etcd about 20 us for each key, so all nodes together use about 1% of its time.
constexpr Duration kAuditIntervalPerKey = 2ms;

}  // namespace

bool EtcdLogAuditor::is_audit_due(Revision revision, uint64_t entry_count) {
  const Duration elapsed = context_.now - std::exchange(last_check_time_, context_.now);
  if (is_requested_ || !damage_.empty()) return true;
  if (!context_.has_joined || revision == audited_revision_) return false;
  const uint64_t node_count = std::max<size_t>(context_.log.get_newest_roster().size(), 1);
  const uint64_t key_count = entry_count + context_.log.get_record_count();
  const Duration interval = kAuditIntervalPerKey * static_cast<int64_t>(key_count * node_count);
  return interval <= elapsed || Duration(random_() % interval.count()) < elapsed;
}

void EtcdLogAuditor::record_audit(const EtcdLogAnchor& anchor, const TransactionResult& result) {
  const EtcdLogState state = decode_log_state(anchor, result);
  if (!state.contains(anchor) || state.head != anchor.position || anchor.position != context_.log.get_newest_position())
    return;
  is_requested_ = false;
  audited_revision_ = result.revision;
  const auto image = decode_image(anchor, result);
  const auto* damage = std::get_if<std::string>(&image);
  const bool was_damaged = !damage_.empty();
  damage_ = damage != nullptr ? *damage : "";
  const std::vector<RecordChange> changes = find_damaged_records(anchor, result, context_.log.get_newest_records());
  if (changes.empty()) {
    if (damage != nullptr && !was_damaged)
      context_.write_log(LogLevel::kWarning, "the record log in etcd is damaged: ", damage_);
    return;
  }
  audited_revision_ = 0;
  context_.environment.run_transaction(
      make_fixed_call(make_restoring_transaction(anchor, changes)),
      [this, changes](const std::optional<TransactionResult>& restore_result, Time now) {
        context_.now = now;
        if (!restore_result || !restore_result->has_succeeded) return;
        // The next poll finds any further damage.
        damage_.clear();
        request_audit();
        for (const RecordChange& change : changes) {
          context_.write_log(LogLevel::kWarning, "etcd record '", absl::CHexEscape(change.key),
                             "' differs from the record log, and is restored");
        }
      });
}

}  // namespace coblob::protocol
