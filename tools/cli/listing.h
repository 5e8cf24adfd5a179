#pragma once

#include <algorithm>
#include <future>

#include "cli/connection.h"
#include "platform/clock.h"

namespace coblob::cli {

// A ttl of zero is unlimited and stays zero.
inline Duration extend_ttl(Duration ttl, Duration extension) { return ttl.count() == 0 ? ttl : ttl + extension; }

// Each ttl counts from start_time. The owners measure it at an unknown time during the call, so it is too long by at
// most the duration of that call, and never too short. A call that has waited, as for a failover, is repeated once.
inline ListPage fetch_list_page(const Client& client, const std::string& prefix, Time start_time,
                                const std::string& start_after) {
  constexpr uint32_t kPageLength = 10'000;
  constexpr Duration kMaxTtlError = std::chrono::milliseconds(250);
  for (bool is_first_call = true;; is_first_call = false) {
    const Time call_time = read_clock();
    Result<ListPage> page = client.list(prefix, {.start_after = start_after, .limit = kPageLength});
    const Time return_time = read_clock();
    if (!page) throw StatusError(page.get_status(), std::string("cannot list the keys: ") + page.get_message());
    if (is_first_call && return_time - call_time > kMaxTtlError &&
        std::ranges::any_of(page->entries, [](const ListEntry& entry) { return entry.ttl.count() != 0; })) {
      continue;
    }
    for (ListEntry& entry : page->entries) entry.ttl = extend_ttl(entry.ttl, return_time - start_time);
    return *std::move(page);
  }
}

// Calls visit_entry(ListEntry&) for each key with the prefix, in byte order, while it fetches the next page. Each ttl
// counts from start_time, however long the listing takes.
void visit_keys(const Client& client, const std::string& prefix, const auto& visit_entry,
                Time start_time = read_clock()) {
  const auto fetch_page = [&](const std::string& start_after) {
    return fetch_list_page(client, prefix, start_time, start_after);
  };
  for (ListPage page = fetch_page({});;) {
    std::future<ListPage> next_page;
    if (page.has_more) next_page = std::async(std::launch::async, fetch_page, page.entries.back().key);
    for (ListEntry& entry : page.entries) visit_entry(entry);
    if (!page.has_more) return;
    page = next_page.get();
  }
}

}  // namespace coblob::cli
