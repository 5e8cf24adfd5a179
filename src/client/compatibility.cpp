// The symbols that programs built with the headers of an earlier release call, and whose types have changed since.
#include <cstring>

#include "client/connection.h"
#include "coblob/coblob.h"

namespace coblob::client {

struct ListEntryWithoutTtl {
  std::string key;
  uint64_t version;
  uint64_t size;
};

struct ListPageWithoutTtl {
  std::vector<ListEntryWithoutTtl> entries;
  bool has_more;
};

// Client::list. The Itanium C++ ABI passes `this` like a first parameter.
COBLOB_API Result<ListPageWithoutTtl>
list_without_ttl(const Client& client, std::string_view prefix, const ListOptions& options) asm(
    "_ZNK6coblob6Client4listESt17basic_string_viewIcSt11char_traitsIcEERKNS_11ListOptionsE");

Result<ListPageWithoutTtl> list_without_ttl(const Client& client, std::string_view prefix, const ListOptions& options) {
  Result<ListPage> page = client.list(prefix, options);
  if (!page) return page.get_outcome();
  ListPageWithoutTtl converted{.has_more = page->has_more};
  for (ListEntry& entry : page->entries) converted.entries.push_back({std::move(entry.key), entry.version, entry.size});
  return converted;
}

struct ListEntryWithoutEvictable {
  std::string key;
  uint64_t version;
  uint64_t size;
  std::chrono::nanoseconds ttl;
};

struct ListPageWithoutEvictable {
  std::vector<ListEntryWithoutEvictable> entries;
  bool has_more;
};

struct BlobInfoWithoutEvictable {
  uint64_t version;
  uint64_t size;
  std::chrono::nanoseconds ttl;
};

COBLOB_API Result<ListPageWithoutEvictable>
list_without_evictable(const Client& client, std::string_view prefix, const ListOptions& options) asm(
    "_ZNK6coblob6Client4listB3ttlESt17basic_string_viewIcSt11char_traitsIcEERKNS_11ListOptionsE");
COBLOB_API Result<BlobInfoWithoutEvictable>
stat_without_evictable(const Client& client, std::string_view key, Timeout timeout) asm(
    "_ZNK6coblob6Client4statESt17basic_string_viewIcSt11char_traitsIcEESt8optionalINSt6chrono8durationIlSt5ratioILl1ELl"
    "1000000000EEEEE");

Result<ListPageWithoutEvictable> list_without_evictable(const Client& client, std::string_view prefix,
                                                        const ListOptions& options) {
  Result<ListPage> page = client.list(prefix, options);
  if (!page) return page.get_outcome();
  ListPageWithoutEvictable converted{.has_more = page->has_more};
  for (ListEntry& entry : page->entries)
    converted.entries.push_back({std::move(entry.key), entry.version, entry.size, entry.ttl});
  return converted;
}

Result<BlobInfoWithoutEvictable> stat_without_evictable(const Client& client, std::string_view key, Timeout timeout) {
  const Result<BlobInfo> info = client.stat(key, timeout);
  if (!info) return info.get_outcome();
  return {BlobInfoWithoutEvictable{info->version, info->size, info->ttl}, info->version};
}

// The two overloads of Client::get that are now inline.
COBLOB_API Result<View> get_by_text(const Client& client, std::string_view key) asm(
    "_ZNK6coblob6Client3getESt17basic_string_viewIcSt11char_traitsIcEE");
COBLOB_API Result<View> get_by_handle(const Client& client,
                                      const KeyHandle& key) asm("_ZNK6coblob6Client3getERKNS_9KeyHandleE");

Result<View> get_by_text(const Client& client, std::string_view key) { return client.get(key); }
Result<View> get_by_handle(const Client& client, const KeyHandle& key) { return client.get(key); }

// Client::close without a result, which the inline destructor called too.
COBLOB_API void close_without_outcome(Client& client) noexcept asm("_ZN6coblob6Client5closeEv");

void close_without_outcome(Client& client) noexcept { ClientAccess::close_and_print_failure(client); }

// Client::connect from before ClientOptions::prefault.
struct OptionsWithoutPrefault {
  std::chrono::nanoseconds timeout;
  std::function<bool()> should_interrupt;
  size_t max_async_count;
  size_t max_async_bytes;
};

COBLOB_API Result<Client> connect_without_prefault(std::string_view, OptionsWithoutPrefault) asm(
    "_ZN6coblob6Client7connectESt17basic_string_viewIcSt11char_traitsIcEENS_13ClientOptionsE");

Result<Client> connect_without_prefault(std::string_view socket_path, OptionsWithoutPrefault options) {
  return Client::connect(socket_path, {options.timeout, std::move(options.should_interrupt), options.max_async_count,
                                       options.max_async_bytes});
}

// The writes from before WriteOptions::durable.
struct OptionsWithoutDurable {
  std::optional<uint64_t> if_version;
  bool if_absent;
  std::chrono::nanoseconds ttl;
  Timeout timeout;

  WriteOptions convert_options() const { return {if_version, if_absent, ttl, timeout}; }
};

#define COBLOB_WRITE_SYMBOL(name, parameters) \
  asm("_ZNK6coblob6Client" name "ESt17basic_string_viewIcSt11char_traitsIcEE" parameters "RKNS_12WriteOptionsE")

COBLOB_API Outcome put_without_durable(const Client&, std::string_view, ByteSpan, const OptionsWithoutDurable&)
    COBLOB_WRITE_SYMBOL("3put", "St4spanIKSt4byteLm18446744073709551615EE");
COBLOB_API Outcome remove_without_durable(const Client&, std::string_view, const OptionsWithoutDurable&)
    COBLOB_WRITE_SYMBOL("6remove", "");
COBLOB_API Outcome put_async_without_durable(const Client&, std::string_view, ByteSpan, Client::WriteCallback,
                                             const OptionsWithoutDurable&)
    COBLOB_WRITE_SYMBOL("9put_async", "St4spanIKSt4byteLm18446744073709551615EESt8functionIFvRKNS_7OutcomeEEE");
COBLOB_API Outcome remove_async_without_durable(const Client&, std::string_view, Client::WriteCallback,
                                                const OptionsWithoutDurable&)
    COBLOB_WRITE_SYMBOL("12remove_async", "St8functionIFvRKNS_7OutcomeEEE");
COBLOB_API Outcome publish_without_durable(const Client&, std::string_view, const Buffer&, const OptionsWithoutDurable&)
    COBLOB_WRITE_SYMBOL("7publish", "RKNS_6BufferE");

Outcome put_without_durable(const Client& client, std::string_view key, ByteSpan value,
                            const OptionsWithoutDurable& options) {
  return client.put(key, value, options.convert_options());
}

Outcome remove_without_durable(const Client& client, std::string_view key, const OptionsWithoutDurable& options) {
  return client.remove(key, options.convert_options());
}

Outcome put_async_without_durable(const Client& client, std::string_view key, ByteSpan value,
                                  Client::WriteCallback callback, const OptionsWithoutDurable& options) {
  return client.put_async(key, value, std::move(callback), options.convert_options());
}

Outcome remove_async_without_durable(const Client& client, std::string_view key, Client::WriteCallback callback,
                                     const OptionsWithoutDurable& options) {
  return client.remove_async(key, std::move(callback), options.convert_options());
}

Outcome publish_without_durable(const Client& client, std::string_view key, const Buffer& buffer,
                                const OptionsWithoutDurable& options) {
  return client.publish(key, buffer, options.convert_options());
}

// Copies the fields that precede durable. Null options equal those that are all zero.
static coblob_write_options extend_write_options(const void* options) {
  coblob_write_options extended{};
  if (options != nullptr) std::memcpy(&extended, options, offsetof(coblob_write_options, durable));
  return extended;
}

}  // namespace coblob::client

// This file is outside the unity build, so that these affect no other.
#undef coblob_connect_with_options
#undef coblob_put
#undef coblob_delete
#undef coblob_put_async
#undef coblob_delete_async
#undef coblob_publish
#undef coblob_stat

extern "C" {

COBLOB_API coblob_status coblob_connect_with_options(const char* socket_path, const void* options,
                                                     coblob_client** client) {
  coblob_client_options extended{};
  if (options != nullptr) std::memcpy(&extended, options, offsetof(coblob_client_options, prefault));
  return coblob_connect_with_options_v2(socket_path, &extended, client);
}

COBLOB_API coblob_status coblob_put(coblob_client* client, const char* key, size_t key_size, const void* data,
                                    size_t size, const void* options, uint64_t* version) {
  const coblob_write_options extended = coblob::client::extend_write_options(options);
  return coblob_put_v2(client, key, key_size, data, size, &extended, version);
}

COBLOB_API coblob_status coblob_delete(coblob_client* client, const char* key, size_t key_size, const void* options) {
  const coblob_write_options extended = coblob::client::extend_write_options(options);
  return coblob_delete_v2(client, key, key_size, &extended);
}

COBLOB_API coblob_status coblob_put_async(coblob_client* client, const char* key, size_t key_size, const void* data,
                                          size_t size, const void* options, coblob_write_callback callback,
                                          void* context) {
  const coblob_write_options extended = coblob::client::extend_write_options(options);
  return coblob_put_async_v2(client, key, key_size, data, size, &extended, callback, context);
}

COBLOB_API coblob_status coblob_delete_async(coblob_client* client, const char* key, size_t key_size,
                                             const void* options, coblob_write_callback callback, void* context) {
  const coblob_write_options extended = coblob::client::extend_write_options(options);
  return coblob_delete_async_v2(client, key, key_size, &extended, callback, context);
}

COBLOB_API coblob_status coblob_publish(coblob_client* client, const char* key, size_t key_size, coblob_buffer* buffer,
                                        const void* options, uint64_t* version) {
  const coblob_write_options extended = coblob::client::extend_write_options(options);
  return coblob_publish_v2(client, key, key_size, buffer, &extended, version);
}

COBLOB_API coblob_status coblob_stat(coblob_client* client, const char* key, size_t key_size, uint64_t timeout_ns,
                                     void* info) {
  coblob_blob_info extended{};
  const coblob_status status = coblob_stat_v2(client, key, key_size, timeout_ns, info != nullptr ? &extended : nullptr);
  if (info != nullptr) std::memcpy(info, &extended, offsetof(coblob_blob_info, is_evictable));
  return status;
}

}  // extern "C"
