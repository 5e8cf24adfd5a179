#include <gtest/gtest.h>

#include <random>

#include "resp_server/errors.h"
#include "resp_server/glob_pattern.h"
#include "resp_server/key_locks.h"
#include "resp_server/reply_buffer.h"

namespace coblob::resp {
namespace {

// Moves up to max_size bytes from replies to output, as a partial write to a socket does.
void send_part(ReplyBuffer& replies, size_t vector_count, size_t max_size, std::string& output) {
  std::vector<iovec> vectors(vector_count);
  vectors.resize(replies.fill_vectors(vectors));
  std::string bytes;
  for (const iovec& vector : vectors) bytes.append(static_cast<const char*>(vector.iov_base), vector.iov_len);
  bytes = bytes.substr(0, max_size);
  output += bytes;
  replies.consume_bytes(bytes.size());
}

TEST(ReplyBufferTest, PartialWritesAndTruncationsKeepTheByteOrder) {
  std::mt19937 random(1);
  ReplyBuffer replies;
  std::string expected_output;
  std::string output;
  const auto token = std::make_shared<int>();
  for (int step = 0; step < 2000; ++step) {
    std::string text(random() % 2 == 0 ? random() % 10 : 4090 + random() % 10, static_cast<char>('a' + step % 26));
    const auto owner = std::make_shared<std::pair<std::string, std::shared_ptr<int>>>(text, token);
    const ReplyBuffer::Position position = replies.get_position();
    replies.add_value({owner->first, owner});
    if (random() % 4 == 0) {
      replies.truncate_replies(position);
    } else {
      expected_output += fmt::format("${}\r\n{}\r\n", text.size(), text);
    }
    send_part(replies, 1 + random() % 5, random() % 2 == 0 ? random() % 8 : random() % 12'000, output);
    ASSERT_EQ(replies.get_unsent_size(), expected_output.size() - output.size());
  }
  while (replies.get_unsent_size() > 0) send_part(replies, 8, SIZE_MAX, output);
  EXPECT_TRUE(output == expected_output);
  EXPECT_EQ(token.use_count(), 1) << "a sent value is still held";
}

TEST(GlobPatternTest, MatchesAndHasALiteralPrefix) {
  struct Case {
    std::string_view pattern, prefix, matching_text, other_text;
  };
  for (const Case& test : std::initializer_list<Case>{{"a/*/c", "a/", "a/b/b/c", "a/b/c/"},
                                                      {"a\\*?", "a*", "a*\xff", "ab\xff"},
                                                      {"a[^b-d]e", "a", "aee", "ace"},
                                                      {"[d-b\\]]x", "", "]x", "ax"},
                                                      {"a\\", "a\\", "a\\", "a"},
                                                      {"", "", "", "a"}}) {
    const GlobPattern pattern(test.pattern);
    EXPECT_EQ(pattern.get_literal_prefix(), test.prefix) << test.pattern;
    EXPECT_TRUE(pattern.matches_text(test.matching_text)) << test.pattern;
    EXPECT_FALSE(pattern.matches_text(test.other_text)) << test.pattern;
  }
}

TEST(KeyLocksTest, WaiterThatTimesOutLeavesTheQueue) {
  KeyLocks locks;
  {
    const KeyLocks::Guard holder(locks, "key", Clock::now());
    EXPECT_THROW(KeyLocks::Guard(locks, "key", Clock::now()), StoreError);
    EXPECT_NO_THROW(KeyLocks::Guard(locks, "other", Clock::now()));
  }
  EXPECT_NO_THROW(KeyLocks::Guard(locks, "key", Clock::now()));
}

}  // namespace
}  // namespace coblob::resp
