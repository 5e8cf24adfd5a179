// The cached read, which the C++ and C entry points inline, and the read that follows a miss.
#pragma once

#include "client/view.h"

namespace coblob::client {

class ReadPath {
 public:
  // An invalid key is not hashed, so that an oversized one is refused quickly.
  [[gnu::always_inline]] static mirror::HashedKey make_hashed_key(std::string_view key) {
    return {key, is_valid_key(key) ? hash_key(key) : 0};
  }
  [[gnu::always_inline]] static mirror::HashedKey make_hashed_key(const KeyHandle& key) {
    return {key.get_key(), key.get_hash()};
  }

  [[gnu::always_inline]] static mirror::LookupResult find_value(const Client& client, mirror::HashedKey key,
                                                                mirror::LookupOptions options,
                                                                mirror::PinnedValue& value) {
    if (!is_valid_key(key.text)) [[unlikely]] {
      return mirror::LookupResult::kMiss;
    }
    mirror::prefetch_from_thread_state(key.hash);
    mirror::prefetch_hinted_value(*client.header_.load(std::memory_order_acquire), key);
    return static_cast<mirror::MirrorReader*>(client.reader_.load(std::memory_order_acquire))
        ->find_value(key, options, value);
  }

  // Makes client use the reader of the newest session, and returns it.
  static mirror::MirrorReader& refresh_reader(const Client& client);
  // Returns kUnavailable on a miss. A worker above the pin budget gets the result of copy_cached_value.
  static Result<View> read_mirror(const Client& client, mirror::HashedKey key, const ReadOptions& options,
                                  View* earlier_view = nullptr);
  // Completes a read for which find_value gave kMiss or kPinRefused.
  static Result<View> read_after_miss(const Client& client, std::string_view key, const ReadOptions& options);

 private:
  static bool is_valid_key(std::string_view key) { return key.size() - 1 < kMaxKeySize; }
};

}  // namespace coblob::client
