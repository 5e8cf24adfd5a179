#include "protocol/metadata/log_copy_writer.h"

#include <algorithm>

namespace coblob::protocol {
namespace {

constexpr const char* kNoAnswerFailure = "etcd has not answered, or has refused the write";

}  // namespace

void LogCopyWriter::write_copy(RecordLogImage image, std::vector<MetadataOperation> switch_operations,
                               std::function<void(std::string)> callback) {
  COBLOB_CHECK(!is_running() && !image.entries.empty(), image.entries.size(), " entries");
  callback_ = std::move(callback);
  context_.environment.run_transaction(
      make_fixed_call({.on_success = {{.range = {kLogLocationKey}}}}),
      [this, image = std::move(image), switch_operations = std::move(switch_operations)](
          const std::optional<TransactionResult>& result, Time now) {
        context_.now = now;
        if (!result) return finish_copy(kNoAnswerFailure);
        const std::vector<KeyState>& keys = result->ranges.at(0).keys;
        transactions_ =
            make_copy_transactions(image, random_() | 1, keys.empty() ? 0 : keys.front().revision, switch_operations);
        std::ranges::reverse(transactions_);
        run_next_transaction();
      });
}

void LogCopyWriter::run_next_transaction() {
  if (transactions_.empty()) return finish_copy("");
  MetadataCall call = make_fixed_call(std::move(transactions_.back()));
  call.is_expected = is_copy_step_applied;
  transactions_.pop_back();
  context_.environment.run_transaction(std::move(call),
                                       [this](const std::optional<TransactionResult>& result, Time now) {
                                         context_.now = now;
                                         if (!result) return finish_copy(kNoAnswerFailure);
                                         if (!is_copy_step_applied(*result))
                                           return finish_copy("another repair or a restore has changed etcd meanwhile");
                                         run_next_transaction();
                                       });
}

void LogCopyWriter::finish_copy(std::string failure) {
  transactions_.clear();
  std::exchange(callback_, nullptr)(std::move(failure));
}

}  // namespace coblob::protocol
