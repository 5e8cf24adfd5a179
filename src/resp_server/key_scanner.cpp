#include "resp_server/key_scanner.h"

#include "base/types.h"
#include "resp_server/arguments.h"
#include "resp_server/errors.h"
#include "resp_server/glob_pattern.h"

namespace coblob::resp {
namespace {

constexpr size_t kMaxCursorCount = 65'536;
constexpr uint64_t kMaxCursor = (uint64_t{1} << 53) - 1;  // Some clients convert it to a double.
constexpr int64_t kMaxScanPageSize = 10'000;
constexpr size_t kMaxPatternSize = 4 * kMaxKeySize;

}  // namespace

void KeyScanner::run_scan(const Client& client, Arguments arguments, ReplyBuffer& replies) {
  ListOptions options{.start_after = find_last_key(parse_integer(arguments[1]))};
  std::string_view pattern_text = "*";
  bool selects_strings = true;
  for (size_t index = 2; index < arguments.size(); index += 2) {
    if (index + 1 == arguments.size()) throw_syntax_error(arguments[index]);
    const std::string_view value = arguments[index + 1];
    if (is_keyword(arguments[index], "MATCH")) {
      pattern_text = value;
    } else if (is_keyword(arguments[index], "COUNT")) {
      if (parse_integer(value) < 1) throw_syntax_error(value);
      options.limit = std::min(parse_integer(value), kMaxScanPageSize);
    } else if (is_keyword(arguments[index], "TYPE")) {
      selects_strings = is_keyword(value, "STRING");
    } else {
      throw_syntax_error(arguments[index]);
    }
  }
  if (pattern_text.size() > kMaxPatternSize) {
    throw CommandError("ERR the pattern has {} bytes, but the limit is {}", pattern_text.size(), kMaxPatternSize);
  }
  const GlobPattern pattern(pattern_text);
  Result<ListPage> page = selects_strings ? client.list(pattern.get_literal_prefix(), options) : ListPage();
  if (!page) throw StoreError(page);
  const uint64_t next_cursor = page->has_more ? create_cursor(page->entries.back().key) : 0;
  std::erase_if(page->entries, [&](const ListEntry& entry) { return !pattern.matches_text(entry.key); });
  replies.start_array(2);
  replies.add_string(std::to_string(next_cursor));
  replies.start_array(page->entries.size());
  for (const ListEntry& entry : page->entries) replies.add_string(entry.key);
}

std::string KeyScanner::find_last_key(uint64_t cursor) {
  if (cursor == 0) return {};
  const std::lock_guard lock(mutex_);
  if (const auto entry = last_keys_.find(cursor); entry != last_keys_.end()) return entry->second;
  throw CommandError("ERR invalid cursor: it is not among the last {} of this gateway process; start again with 0",
                     kMaxCursorCount);
}

// A cursor is random, so that another gateway rejects it instead of continuing a different scan.
uint64_t KeyScanner::create_cursor(std::string last_key) {
  const std::lock_guard lock(mutex_);
  if (cursors_.size() == kMaxCursorCount) {
    last_keys_.erase(cursors_.front());
    cursors_.pop_front();
  }
  uint64_t cursor = 0;
  while (cursor == 0 || last_keys_.contains(cursor)) {
    cursor = std::uniform_int_distribution<uint64_t>(1, kMaxCursor)(random_);
  }
  last_keys_.emplace(cursor, std::move(last_key));
  cursors_.push_back(cursor);
  return cursor;
}

}  // namespace coblob::resp
