#include "client/prefix_calls.h"

#include <algorithm>

#include "client/read_steps.h"
#include "dataset_format/keys.h"

namespace coblob::client {
namespace {

constexpr size_t kDeletePageSize = 4096;
constexpr size_t kMaxUnfinishedDeletes = 2048;
// A delete that got only the last milliseconds of the call would blame the cluster for its failure.
constexpr Duration kMinDeleteTimeout = std::chrono::seconds(1);
// The tags of deletes. That of a head is durable if the cluster has persistence, so that no power loss returns it.
enum DeleteTag : uint8_t { kPlainKeyTag, kHeadTag, kDurableHeadTag };

RequestPointer create_list_request(const std::string& prefix, const std::string& start_after, size_t limit) {
  const auto page_size = static_cast<uint32_t>(std::min<size_t>(limit, kMaxListLimit));
  return std::make_shared<PendingRequest>(ipc::ListRequest{{prefix, start_after, page_size}});
}

}  // namespace

void ListCall::start_steps() {
  if (entries_.size() >= max_entry_count_) return finish_call({});
  send_request(create_list_request(prefix_, start_after_, max_entry_count_ - entries_.size()));
}

void ListCall::process_reply(PendingRequest& request, size_t /*tag*/) {
  Result<ListOutcome> page = request.take_payload<ListOutcome>();
  if (!page) return finish_call(page.get_outcome());
  std::ranges::move(page->keys, std::back_inserter(entries_));
  if (!page->has_more || entries_.empty()) return finish_call({});
  start_after_ = entries_.back().key;
  renew_default_timeout();
  start_steps();
}

void RemovePrefixCall::start_steps() {
  if (prefix_.empty())
    return finish_call({Status::kInvalidArgument, "the prefix is empty, which would delete every key"});
  send_request(std::make_shared<PendingRequest>(ipc::PrefixDeletionRequest{{prefix_, "", kDeletePageSize}}));
}

void RemovePrefixCall::process_reply(PendingRequest& request, size_t tag) {
  Outcome outcome = request.outcome;
  if (tag == kDurableHeadTag && outcome.get_status() == Status::kInvalidArgument && !is_aborted())
    return send_delete(std::get<ipc::WriteRequest>(request.body).operation.key, kHeadTag);
  if (tag != kPlainKeyTag) --unfinished_head_count_;
  if (request.is_write()) {
    deleted_count_ += outcome ? 1 : 0;
  } else {
    Result<ListOutcome> page = request.take_payload<ListOutcome>();
    outcome = page.get_outcome();
    if (page) accept_page(std::move(*page));
  }
  // kOutcomeUnknown wins, because any other status says that no delete is still to take effect.
  if (is_failure(outcome) && (failure_ || outcome.get_status() == Status::kOutcomeUnknown)) failure_ = outcome;
  if (is_aborted()) return;
  renew_default_timeout();
  if (failure_) send_next_requests();
  if (get_request_count() == 0) finish_call(failure_ ? failure_ : add_progress(failure_));
}

Outcome RemovePrefixCall::describe_abort(const Outcome& cause) const {
  return add_progress(failure_ ? cause : failure_);
}

void RemovePrefixCall::accept_page(ListOutcome page) {
  if (page.has_more && !page.keys.empty()) start_after_ = page.keys.back().key;
  std::string last_head_key;
  for (ListedKey& listed : page.keys) {
    const std::optional<std::string_view> name = dataset::find_dataset_name(listed.key);
    const std::string head_key = name ? dataset::DatasetKeys(*name).get_head_key() : "";
    if (head_key.starts_with(prefix_) && std::exchange(last_head_key, head_key) != head_key) {
      head_keys_.push_back(head_key);
      ++unfinished_head_count_;
    }
    if (listed.key != head_key) listed_keys_.push_back(std::move(listed.key));
  }
}

void RemovePrefixCall::send_next_requests() {
  if (start_after_ && listed_keys_.size() + head_keys_.size() <= kDeletePageSize) {
    send_request(create_list_request(prefix_, *start_after_, kDeletePageSize));
    start_after_.reset();
  }
  const bool awaits_heads = unfinished_head_count_ > 0;
  std::deque<std::string>& keys = awaits_heads ? head_keys_ : listed_keys_;
  for (; !keys.empty() && get_request_count() < kMaxUnfinishedDeletes; keys.pop_front())
    send_delete(std::move(keys.front()), awaits_heads ? kDurableHeadTag : kPlainKeyTag);
}

void RemovePrefixCall::send_delete(std::string key, size_t tag) {
  ipc::WriteRequest request{{.key = std::move(key), .is_durable = {tag == kDurableHeadTag}}};
  send_request(std::make_shared<PendingRequest>(std::move(request)), tag, kMinDeleteTimeout);
}

Outcome RemovePrefixCall::add_progress(const Outcome& failure) const {
  return {failure.get_status(),
          "stopped after deleting " + std::to_string(deleted_count_) + " keys: " + failure.get_message()};
}

}  // namespace coblob::client

namespace coblob {

Result<uint64_t> Client::remove_prefix(std::string_view prefix, Timeout timeout) const {
  const auto call = std::make_shared<client::RemovePrefixCall>(prefix, timeout);
  if (const Outcome& outcome = client::run_call(*this, call); !outcome) return outcome;
  return call->get_deleted_count();
}

}  // namespace coblob
