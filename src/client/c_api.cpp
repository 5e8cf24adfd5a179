#include <cstring>

#include "client/c_api_support.h"
#include "client/pending_request.h"
#include "client/read_path.h"

struct coblob_subscription {
  coblob::Subscription subscription;
};

struct coblob_key_handle {
  coblob::KeyHandle handle;
};

namespace {

using namespace coblob::client::c_api;
using coblob::Outcome;
using coblob::Result;
using coblob::Status;
using coblob::View;
using coblob::client::ReadPath;
using coblob::client::ViewAccess;

static_assert(COBLOB_QUOTA_EXCEEDED == static_cast<int>(Status::kQuotaExceeded));

struct ListStorage {
  coblob::ListPage page;
  std::vector<coblob_list_entry> entries;
};

coblob::ClientOptions convert_options(const coblob_client_options* options) {
  coblob::ClientOptions converted;
  if (options == nullptr) return converted;
  converted.timeout = convert_timeout(options->timeout_ns).value_or(converted.timeout);
  if (options->should_interrupt != nullptr) {
    converted.should_interrupt = std::bind_front(options->should_interrupt, options->context);
  }
  if (options->prefault != nullptr) converted.prefault = *options->prefault;
  return converted;
}

coblob::ReadOptions convert_options(const coblob_read_options* options) {
  if (options == nullptr) return {};
  return {options->linearizable, options->min_version, convert_timeout(options->timeout_ns)};
}

std::optional<bool> convert_evictability(uint8_t evictability) {
  if (evictability > COBLOB_NOT_EVICTABLE) throw std::invalid_argument("options->evictable is no coblob_evictability");
  return evictability == COBLOB_EVICTABLE_BY_POLICY ? std::nullopt : std::optional(evictability == COBLOB_EVICTABLE);
}

coblob::WriteOptions convert_options(const coblob_write_options* options) {
  if (options == nullptr) return {};
  return {options->if_version == nullptr ? std::nullopt : std::optional(*options->if_version),
          options->if_absent,
          convert_duration(options->ttl_ns),
          convert_timeout(options->timeout_ns),
          options->durable,
          convert_evictability(options->evictable),
          options->keep_ttl};
}

coblob::ListOptions convert_options(const coblob_list_options* options) {
  coblob::ListOptions converted;
  if (options == nullptr) return converted;
  converted.start_after = require_text(options->start_after.data, options->start_after.size, "start_after.data");
  if (options->limit != 0) converted.limit = options->limit;
  converted.timeout = convert_timeout(options->timeout_ns);
  return converted;
}

coblob::Client::WriteCallback convert_callback(coblob_write_callback callback, void* context) {
  if (callback == nullptr) return nullptr;
  return [=](const Outcome& outcome) { callback(context, report_outcome(outcome), outcome.get_version()); };
}

template <typename Key>
[[gnu::always_inline]] inline bool export_cached_view(const coblob_client* client, const Key& key,
                                                      const coblob_read_options* options, coblob_view* view) {
  if (client == nullptr || view == nullptr) return false;
  coblob::mirror::LookupOptions lookup_options;
  if (options != nullptr) lookup_options = {options->min_version, options->linearizable};
  coblob::mirror::PinnedValue value;
  const auto result = ReadPath::find_value(client->client, ReadPath::make_hashed_key(key), lookup_options, value);
  if (result != coblob::mirror::LookupResult::kFound) return false;
  *view = {value.data, value.size, value.version, {reinterpret_cast<uintptr_t>(value.pin)}};
  return true;
}

[[gnu::noinline, gnu::cold]] coblob_status read_after_miss(const coblob_client* client, const char* key,
                                                           size_t key_size, const coblob_read_options* options,
                                                           coblob_view* view) try {
  coblob_view& output = require_output(view, "view");
  return export_view(
      ReadPath::read_after_miss(require_client(client), require_text(key, key_size), convert_options(options)), output);
} catch (const std::exception&) {
  return report_exception();
}

}  // namespace

const char* coblob_get_status_name(coblob_status status) { return get_status_name(static_cast<Status>(status)); }

const char* coblob_get_last_error_message() { return get_last_failure().get_message(); }

coblob_status coblob_connect(const char* socket_path, coblob_client** client) {
  return coblob_connect_with_options(socket_path, nullptr, client);
}

coblob_status coblob_connect_with_options(const char* socket_path, const coblob_client_options* options,
                                          coblob_client** client) try {
  coblob_client*& output = require_output(client, "client");
  Result<coblob::Client> result =
      coblob::Client::connect(socket_path != nullptr ? socket_path : "", convert_options(options));
  if (result) output = new coblob_client{std::move(*result)};
  return report_outcome(result);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_close(coblob_client* client) {
  const std::unique_ptr<coblob_client> owner(client);
  return owner ? report_outcome(owner->client.close()) : COBLOB_OK;
}

[[gnu::hot, gnu::flatten]] coblob_status coblob_get(coblob_client* client, const char* key, size_t key_size,
                                                    const coblob_read_options* options, coblob_view* view) {
  if (key != nullptr && export_cached_view(client, std::string_view(key, key_size), options, view)) return COBLOB_OK;
  return read_after_miss(client, key, key_size, options, view);
}

[[gnu::hot, gnu::flatten]] coblob_status coblob_get_by_handle(coblob_client* client, const coblob_key_handle* handle,
                                                              const coblob_read_options* options, coblob_view* view) {
  if (handle == nullptr) return read_after_miss(client, nullptr, 1, options, view);
  if (export_cached_view(client, handle->handle, options, view)) return COBLOB_OK;
  const std::string_view key = handle->handle.get_key();
  return read_after_miss(client, key.data(), key.size(), options, view);
}

[[gnu::hot]] void coblob_release_view(coblob_view* view) {
  if (view != nullptr) ViewAccess::make_view({.owner = std::exchange(*view, {}).opaque[0]});
}

coblob_status coblob_get_into(coblob_client* client, const char* key, size_t key_size, void* destination,
                              size_t capacity, const coblob_read_options* options, size_t* size,
                              uint64_t* version) try {
  size_t& output = require_output(size, "size");
  const std::span bytes = require_array(static_cast<std::byte*>(destination), capacity, "destination");
  const Result<size_t> result =
      require_client(client).get_into(require_text(key, key_size), bytes, convert_options(options));
  output = *result;
  return report_outcome(result, version);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_create_key_handle(const char* key, size_t key_size, coblob_key_handle** handle) try {
  coblob_key_handle*& output = require_output(handle, "handle");
  const std::string_view text = require_text(key, key_size);
  const Outcome outcome = coblob::ipc::validate_key(text);
  if (outcome) output = new coblob_key_handle{coblob::KeyHandle(text)};
  return report_outcome(outcome);
} catch (const std::exception&) {
  return report_exception();
}

void coblob_release_key_handle(coblob_key_handle* handle) { delete handle; }

coblob_status coblob_get_many(coblob_client* client, const coblob_key* keys, size_t key_count,
                              const coblob_read_options* options, coblob_view* views, coblob_status* statuses) {
  return export_batch(views, statuses, key_count, [&] {
    return require_client(client).get_many(require_keys(keys, key_count), convert_options(options));
  });
}

coblob_status coblob_get_snapshot(coblob_client* client, const coblob_key* keys, size_t key_count, uint64_t timeout_ns,
                                  coblob_view* views, coblob_status* statuses) {
  return export_batch(views, statuses, key_count, [&] {
    return require_client(client).get_snapshot(require_keys(keys, key_count), convert_timeout(timeout_ns));
  });
}

coblob_status coblob_prefetch(coblob_client* client, const coblob_key* keys, size_t key_count) try {
  return report_outcome(require_client(client).prefetch(require_keys(keys, key_count)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_wait_for_change(coblob_client* client, const char* key, size_t key_size, uint64_t known_version,
                                     uint64_t timeout_ns, coblob_view* view) try {
  coblob_view& output = require_output(view, "view");
  return export_view(
      require_client(client).wait_for_change(require_text(key, key_size), known_version, convert_timeout(timeout_ns)),
      output);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_wait_for_any(coblob_client* client, const coblob_known_version* keys, size_t key_count,
                                  uint64_t timeout_ns, coblob_key_change* changes, size_t* change_count) try {
  size_t& output_count = require_output(change_count, "change_count");
  const std::span outputs = require_array(changes, key_count, "changes");
  std::vector<coblob::KnownVersion> known_versions;
  known_versions.reserve(key_count);
  for (const auto& [key, version] : require_array(keys, key_count, "keys")) {
    known_versions.push_back({require_text(key.data, key.size), version});
  }
  auto result = require_client(client).wait_for_any(known_versions, convert_timeout(timeout_ns));
  for (coblob::KeyChange& change : *result) {
    coblob_key_change& output = outputs[output_count++] = {change.index, change.is_deleted};
    const uint64_t version = change.view.version();
    export_view({std::move(change.view), version}, output.view);
  }
  return report_outcome(result);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_put(coblob_client* client, const char* key, size_t key_size, const void* data, size_t size,
                         const coblob_write_options* options, uint64_t* version) try {
  return report_outcome(
      require_client(client).put(require_text(key, key_size), require_value(data, size), convert_options(options)),
      version);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_delete(coblob_client* client, const char* key, size_t key_size,
                            const coblob_write_options* options) try {
  return report_outcome(require_client(client).remove(require_text(key, key_size), convert_options(options)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_set_ttl(coblob_client* client, const char* key, size_t key_size, uint64_t ttl_ns,
                             const coblob_write_options* options, uint64_t* version) try {
  return report_outcome(
      require_client(client).set_ttl(require_text(key, key_size), convert_duration(ttl_ns), convert_options(options)),
      version);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_put_async(coblob_client* client, const char* key, size_t key_size, const void* data, size_t size,
                               const coblob_write_options* options, coblob_write_callback callback, void* context) try {
  return report_outcome(require_client(client).put_async(require_text(key, key_size), require_value(data, size),
                                                         convert_callback(callback, context),
                                                         convert_options(options)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_delete_async(coblob_client* client, const char* key, size_t key_size,
                                  const coblob_write_options* options, coblob_write_callback callback,
                                  void* context) try {
  return report_outcome(require_client(client).remove_async(
      require_text(key, key_size), convert_callback(callback, context), convert_options(options)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_flush(coblob_client* client, uint64_t timeout_ns) try {
  return report_outcome(require_client(client).flush(convert_timeout(timeout_ns)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_sync_writes(coblob_client* client, uint64_t timeout_ns) try {
  return report_outcome(require_client(client).sync_writes(convert_timeout(timeout_ns)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_create_buffer(coblob_client* client, size_t size, coblob_buffer* buffer) try {
  coblob_buffer& output = require_output(buffer, "buffer");
  Result<coblob::Buffer> result = require_client(client).create_buffer(size);
  if (result) output = {result->data(), size, new coblob::Buffer(std::move(*result))};
  return report_outcome(result);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_publish(coblob_client* client, const char* key, size_t key_size, coblob_buffer* buffer,
                             const coblob_write_options* options, uint64_t* version) try {
  const coblob::Buffer value = take_buffer(buffer);
  return report_outcome(require_client(client).publish(require_text(key, key_size), value, convert_options(options)),
                        version);
} catch (const std::exception&) {
  return report_exception();
}

void coblob_release_buffer(coblob_buffer* buffer) {
  if (buffer != nullptr) delete static_cast<coblob::Buffer*>(std::exchange(*buffer, {}).opaque);
}

coblob_status coblob_stat(coblob_client* client, const char* key, size_t key_size, uint64_t timeout_ns,
                          coblob_blob_info* info) try {
  coblob_blob_info& output = require_output(info, "info");
  const Result<coblob::BlobInfo> result =
      require_client(client).stat(require_text(key, key_size), convert_timeout(timeout_ns));
  output = {result->version, result->size, static_cast<uint64_t>(result->ttl.count()), result->is_evictable};
  return report_outcome(result);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_list(coblob_client* client, const char* prefix, size_t prefix_size,
                          const coblob_list_options* options, coblob_list_page* page) try {
  coblob_list_page& output = require_output(page, "page");
  Result<coblob::ListPage> result =
      require_client(client).list(require_text(prefix, prefix_size, "prefix"), convert_options(options));
  if (!result) return report_outcome(result);
  auto storage = std::make_unique<ListStorage>(ListStorage{std::move(*result)});
  for (const coblob::ListEntry& entry : storage->page.entries) {
    storage->entries.push_back({{entry.key.c_str(), entry.key.size()}, entry.version, entry.size});
  }
  output = {storage->entries.data(), storage->entries.size(), storage->page.has_more, storage.release()};
  return COBLOB_OK;
} catch (const std::exception&) {
  return report_exception();
}

void coblob_release_list_page(coblob_list_page* page) {
  if (page != nullptr) delete static_cast<ListStorage*>(std::exchange(*page, {}).opaque);
}

coblob_status coblob_delete_prefix(coblob_client* client, const char* prefix, size_t prefix_size, uint64_t timeout_ns,
                                   uint64_t* deleted_count) try {
  const Result<uint64_t> result =
      require_client(client).remove_prefix(require_text(prefix, prefix_size, "prefix"), convert_timeout(timeout_ns));
  if (deleted_count != nullptr) *deleted_count = *result;
  return report_outcome(result);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_set_policy(coblob_client* client, const char* prefix, size_t prefix_size,
                                const coblob_policy* policy, uint64_t timeout_ns) try {
  const auto [quota_bytes, is_evictable] = require_object(policy, "policy");
  return report_outcome(require_client(client).set_policy(require_text(prefix, prefix_size, "prefix"),
                                                          {quota_bytes, is_evictable}, convert_timeout(timeout_ns)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_delete_policy(coblob_client* client, const char* prefix, size_t prefix_size,
                                   uint64_t timeout_ns) try {
  return report_outcome(
      require_client(client).remove_policy(require_text(prefix, prefix_size, "prefix"), convert_timeout(timeout_ns)));
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_list_policies(coblob_client* client, uint64_t timeout_ns, coblob_policy_visitor visitor,
                                   void* context) try {
  const auto& visit_policy = require_object(visitor, "visitor");
  const Result<std::vector<coblob::PolicyInfo>> result =
      require_client(client).list_policies(convert_timeout(timeout_ns));
  for (const auto& [prefix, policy, used_bytes, evictable_bytes] : *result) {
    const coblob_policy_info info{
        {prefix.c_str(), prefix.size()}, {policy.quota_bytes, policy.is_evictable}, used_bytes, evictable_bytes};
    visit_policy(context, &info);
  }
  return report_outcome(result);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_subscribe(coblob_client* client, const char* prefix, size_t prefix_size, uint64_t timeout_ns,
                               coblob_subscription** subscription) try {
  coblob_subscription*& output = require_output(subscription, "subscription");
  Result<coblob::Subscription> result =
      require_client(client).subscribe(require_text(prefix, prefix_size, "prefix"), convert_timeout(timeout_ns));
  if (result) output = new coblob_subscription{std::move(*result)};
  return report_outcome(result);
} catch (const std::exception&) {
  return report_exception();
}

coblob_status coblob_wait_for_event(coblob_subscription* subscription, uint64_t timeout_ns,
                                    coblob_subscription_event* event) try {
  static_assert(sizeof(event->key) > coblob::kMaxKeySize);
  coblob_subscription_event& output = require_output(event, "event");
  const Result<coblob::SubscriptionEvent> result =
      require_object(subscription, "subscription").subscription.wait_for_event(convert_timeout(timeout_ns));
  output.key_size = result->key.copy(output.key, coblob::kMaxKeySize);
  output.version = result->version;
  output.is_deleted = result->is_deleted;
  output.is_gap = result->is_gap;
  return report_outcome(result);
} catch (const std::exception&) {
  return report_exception();
}

void coblob_close_subscription(coblob_subscription* subscription) { delete subscription; }

coblob_status coblob_run_admin_command(coblob_client* client, const char* command, uint64_t timeout_ns,
                                       char** reply) try {
  char*& output = require_output(reply, "reply");
  const Result<std::string> result =
      require_client(client).run_admin_command(&require_object(command, "command"), convert_timeout(timeout_ns));
  if (!result) return report_outcome(result);
  output = strdup(result->c_str());
  return report_outcome(Outcome(output != nullptr ? Status::kOk : Status::kOutOfMemory));
} catch (const std::exception&) {
  return report_exception();
}

uint64_t coblob_get_miss_count(const coblob_client* client) {
  return client != nullptr ? client->client.get_miss_count() : 0;
}
