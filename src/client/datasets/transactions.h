// A commit stores its values as new parts, and then asks the owner of the head to append their list.
#pragma once

#include "client/datasets/storage.h"

namespace coblob::client {

// An empty value deletes the entry.
Outcome add_change(TransactionState& transaction, std::string_view name, WriteValue value);
Outcome clear_entries(TransactionState& transaction);

// Keeps a transaction in Phase::kRunningCall for its lifetime.
class TransactionLock {
 public:
  static Result<TransactionLock> lock_transaction(const std::shared_ptr<TransactionState>& transaction);

  TransactionLock() = default;
  TransactionLock(TransactionLock&&) noexcept = default;
  TransactionLock& operator=(TransactionLock&&) = delete;
  ~TransactionLock();

  TransactionState& operator*() const { return *transaction_; }
  // A finished transaction does not return to Phase::kOpen.
  void set_finished(bool is_finished) { is_finished_ = is_finished; }

 private:
  std::shared_ptr<TransactionState> transaction_;
  bool is_finished_ = false;
};

// For a transaction whose last handle has ended. Deletes its uploaded values in the background, if it has any.
void discard_transaction(DaemonConnection& connection, const std::shared_ptr<TransactionState>& transaction) noexcept;

// The methods of Transaction with these names.
Task<Outcome> upload_values(TaskContext& context, TransactionLock lock);
Task<Result<uint64_t>> commit_transaction(TaskContext& context, TransactionLock lock, CommitOptions options);

}  // namespace coblob::client
