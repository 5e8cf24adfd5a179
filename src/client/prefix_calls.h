// The BackgroundCalls that page through the keys with a prefix. Their duration grows with the number of keys, so the
// client's timeout limits each step, whereas a given timeout limits the whole call.
#pragma once

#include <deque>

#include "client/background_call.h"

namespace coblob::client {

// Client::list, repeated until it has max_entry_count entries or there are no more.
class ListCall final : public BackgroundCall {
 public:
  ListCall(std::string_view prefix, std::string_view start_after, size_t max_entry_count, Timeout timeout)
      : BackgroundCall(timeout), prefix_(prefix), start_after_(start_after), max_entry_count_(max_entry_count) {}

  const std::deque<ListedKey>& get_entries() const { return entries_; }

 private:
  void start_steps() override;
  void process_reply(PendingRequest& request, size_t tag) override;

  const std::string prefix_;
  std::string start_after_;
  const size_t max_entry_count_;
  std::deque<ListedKey> entries_;
};

// Client::remove_prefix. Lists the next page while it deletes the keys of the previous one.
//
// The parts of a dataset are deleted only after a deletion of its head that follows their listing. Shards answer a
// listing at different times, so it can have the parts of a commit but not the head.
class RemovePrefixCall final : public BackgroundCall {
 public:
  RemovePrefixCall(std::string_view prefix, Timeout timeout) : BackgroundCall(timeout), prefix_(prefix) {}

  uint64_t get_deleted_count() const { return deleted_count_; }

 private:
  void start_steps() override;
  void process_reply(PendingRequest& request, size_t tag) override;
  Outcome describe_abort(const Outcome& cause) const override;

  void accept_page(ListOutcome page);
  void send_next_requests();
  void send_delete(std::string key, size_t tag);
  Outcome add_progress(const Outcome& failure) const;

  const std::string prefix_;
  std::optional<std::string> start_after_;  // Of the next page, unless it is requested or there is none.
  std::deque<std::string> listed_keys_;
  std::deque<std::string> head_keys_;
  size_t unfinished_head_count_ = 0;  // Those of head_keys_, and those whose delete is sent.
  uint64_t deleted_count_ = 0;
  Outcome failure_;
};

}  // namespace coblob::client
