#include "arguments.h"

namespace coblob::java {
namespace {

using ClientHandle = Handle<Client>;

template <size_t kFieldCount>
std::array<jlong, kFieldCount> read_fields(JNIEnv* environment, jlongArray array) {
  std::array<jlong, kFieldCount> fields{};
  environment->GetLongArrayRegion(array, 0, kFieldCount, fields.data());
  return fields;
}

// The fields of coblob.ReadOptions.
struct ReadArgument : ReadOptions {
  using JavaType = jlongArray;

  ReadArgument(JNIEnv* environment, jlongArray array) {
    const auto fields = read_fields<3>(environment, array);
    linearizable = fields[0] != 0;
    min_version = fields[1];
    timeout = OptionalNumber(environment, fields[2]).get_duration();
  }
};

// The fields of coblob.WriteOptions.
struct WriteArgument : WriteOptions {
  using JavaType = jlongArray;

  WriteArgument(JNIEnv* environment, jlongArray array) {
    const auto fields = read_fields<7>(environment, array);
    if_version = OptionalNumber(environment, fields[0]).get_number();
    if_absent = fields[1] != 0;
    ttl = std::chrono::nanoseconds(fields[2]);
    timeout = OptionalNumber(environment, fields[3]).get_duration();
    durable = fields[4] != 0;
    if (fields[5] >= 0) evictable = fields[5] != 0;
    keep_ttl = fields[6] != 0;
  }
};

// Returns null if the JVM does not know this thread.
JNIEnv* find_environment() {
  void* environment = nullptr;
  return runtime.machine->GetEnv(&environment, JNI_VERSION_10) == JNI_OK ? static_cast<JNIEnv*>(environment) : nullptr;
}

// Attaches the client's background thread to the JVM until that thread ends. Returns null if the JVM has exited.
JNIEnv* attach_thread() {
  struct Attachment {
    Attachment() { runtime.machine->AttachCurrentThreadAsDaemon(&environment, nullptr); }
    ~Attachment() { runtime.machine->DetachCurrentThread(); }

    void* environment = nullptr;
  };
  if (JNIEnv* environment = find_environment()) return environment;
  thread_local const Attachment attachment;
  return static_cast<JNIEnv*>(attachment.environment);
}

// The call that waits cannot pass an exception of the JVM on, so this prints it.
bool clear_exception(JNIEnv* environment) {
  const bool has_exception = environment->ExceptionCheck() != JNI_FALSE;
  if (has_exception) environment->ExceptionDescribe();
  return has_exception;
}

bool is_thread_interrupted() {
  JNIEnv* const environment = find_environment();
  if (environment == nullptr) return false;
  const bool is_interrupted = environment->CallStaticBooleanMethod(runtime.native_class, runtime.is_interrupted) != 0;
  return clear_exception(environment) || is_interrupted;
}

jlong connect_client(JNIEnv* /*environment*/, const Text& socket_path, OptionalNumber timeout,
                     OptionalNumber prefault) {
  ClientOptions options{.should_interrupt = is_thread_interrupted};
  options.timeout = timeout.get_duration().value_or(options.timeout);
  if (prefault) options.prefault = *prefault != 0;
  return ClientHandle::create_address(take_value(Client::connect(*socket_path, options)));
}

void close_client(JNIEnv* /*environment*/, ClientHandle client) { check_outcome(client->close()); }

jlong get_miss_count(JNIEnv* /*environment*/, ClientHandle client) {
  return static_cast<jlong>(client->get_miss_count());
}

jboolean get_view(JNIEnv* /*environment*/, ClientHandle client, ReadFrame frame, jint key_size) {
  return frame.export_result(client->get(frame.get_key(key_size)));
}

jboolean get_with_options(JNIEnv* environment, ClientHandle client, const Text& key, const ReadArgument& options,
                          jlongArray output) {
  return export_result(environment, client->get(*key, options), output);
}

void get_many(JNIEnv* environment, ClientHandle client, const TextList& keys, const ReadArgument& options,
              jlongArray output) {
  export_results(environment, client->get_many(*keys, options), output);
}

void get_snapshot(JNIEnv* environment, ClientHandle client, const TextList& keys, jlongArray output) {
  export_results(environment, take_value(client->get_snapshot(*keys)), output);
}

void prefetch_keys(JNIEnv* /*environment*/, ClientHandle client, const TextList& keys) {
  check_outcome(client->prefetch(*keys));
}

jboolean wait_for_change(JNIEnv* environment, ClientHandle client, const Text& key, jlong version,
                         OptionalNumber timeout, jlongArray output) {
  return export_result(environment, client->wait_for_change(*key, version, timeout.get_duration()), output);
}

jobjectArray get_blob_info(JNIEnv* environment, ClientHandle client, const Text& key) {
  const Result<BlobInfo> info = client->stat(*key);
  return export_rows(environment, std::span(&*info, is_found(info) ? 1 : 0), [&](const BlobInfo& entry) {
    return make_row(*key, entry.version, entry.size, entry.ttl.count(), entry.is_evictable);
  });
}

jobjectArray list_blobs(JNIEnv* environment, ClientHandle client, const Text& prefix, const Text& start_after,
                        jint limit) {
  constexpr size_t kMaxPageSize = 10'000;
  std::vector<ListEntry> entries;
  ListOptions options{.start_after = std::string(*start_after)};
  for (bool has_more = true; has_more && std::ssize(entries) < limit;) {
    options.limit = std::min(kMaxPageSize, limit - entries.size());
    ListPage page = take_value(client->list(*prefix, options));
    std::ranges::move(page.entries, std::back_inserter(entries));
    has_more = page.has_more;
    if (has_more) options.start_after = entries.back().key;
  }
  return export_rows(environment, entries, [](const ListEntry& entry) {
    return make_row(entry.key, entry.version, entry.size, entry.ttl.count(), entry.is_evictable);
  });
}

// Returns 0 for kNotFound.
jlong get_written_version(const Outcome& outcome) {
  return is_found(outcome) ? static_cast<jlong>(outcome.get_version()) : 0;
}

jlong put_value(JNIEnv* /*environment*/, ClientHandle client, const Text& key, const ValueArgument& value,
                const WriteArgument& options) {
  if (value.is_large_array()) return get_written_version(client->publish(*key, value.copy_to_buffer(*client), options));
  return get_written_version(value.call_with_bytes([&](ByteSpan bytes) { return client->put(*key, bytes, options); }));
}

jboolean delete_key(JNIEnv* /*environment*/, ClientHandle client, const Text& key, const WriteArgument& options) {
  return is_found(client->remove(*key, options));
}

jlong set_ttl(JNIEnv* /*environment*/, ClientHandle client, const Text& key, jlong ttl, const WriteArgument& options) {
  return get_written_version(client->set_ttl(*key, std::chrono::nanoseconds(ttl), options));
}

jlong delete_prefix(JNIEnv* /*environment*/, ClientHandle client, const Text& prefix) {
  return static_cast<jlong>(take_value(client->remove_prefix(*prefix)));
}

// Calls start(callback), whose callback completes future.
template <typename Start>
void start_write(JNIEnv* environment, jobject future, Start start) {
  const std::shared_ptr<_jobject> reference(require_object(environment->NewGlobalRef(future)), [](jobject object) {
    if (JNIEnv* environment = attach_thread()) environment->DeleteGlobalRef(object);
  });
  check_outcome(start([reference](const Outcome& outcome) {
    JNIEnv* const environment = attach_thread();
    if (environment == nullptr) return;
    call_with_outcome(environment, runtime.complete_write, outcome, reference.get());
    clear_exception(environment);
  }));
}

void start_put(JNIEnv* environment, ClientHandle client, const Text& key, const ValueArgument& value,
               const WriteArgument& options, jobject future) {
  start_write(environment, future, [&](Client::WriteCallback callback) {
    return value.call_with_bytes(
        [&](ByteSpan bytes) { return client->put_async(*key, bytes, std::move(callback), options); });
  });
}

void start_delete(JNIEnv* environment, ClientHandle client, const Text& key, const WriteArgument& options,
                  jobject future) {
  start_write(environment, future,
              [&](Client::WriteCallback callback) { return client->remove_async(*key, std::move(callback), options); });
}

void sync_writes(JNIEnv* /*environment*/, ClientHandle client) { check_outcome(client->sync_writes()); }

jlong subscribe_to_prefix(JNIEnv* /*environment*/, ClientHandle client, const Text& prefix) {
  return Handle<Subscription>::create_address(take_value(client->subscribe(*prefix)));
}

jobjectArray wait_for_event(JNIEnv* environment, Handle<Subscription> subscription, OptionalNumber timeout) {
  const std::array events{take_value(subscription->wait_for_event(timeout.get_duration()))};
  return export_rows(environment, events, [](const SubscriptionEvent& event) {
    return make_row(event.key, event.version, event.is_deleted, event.is_gap);
  });
}

void close_subscription(JNIEnv* /*environment*/, Handle<Subscription> subscription) { subscription->close(); }

}  // namespace

void register_client_methods(JNIEnv* environment) {
  register_method<connect_client>(environment, "connectClient");
  register_method<close_client>(environment, "closeClient");
  register_method<get_miss_count>(environment, "getMissCount");
  register_method<get_view>(environment, "getView");
  register_method<get_with_options>(environment, "getWithOptions");
  register_method<get_many>(environment, "getMany");
  register_method<get_snapshot>(environment, "getSnapshot");
  register_method<prefetch_keys>(environment, "prefetchKeys");
  register_method<wait_for_change>(environment, "waitForChange");
  register_method<get_blob_info>(environment, "getBlobInfo");
  register_method<list_blobs>(environment, "listBlobs");
  register_method<put_value>(environment, "putValue");
  register_method<delete_key>(environment, "deleteKey");
  register_method<set_ttl>(environment, "setTtl");
  register_method<delete_prefix>(environment, "deletePrefix");
  register_method<start_put>(environment, "startPut");
  register_method<start_delete>(environment, "startDelete");
  register_method<sync_writes>(environment, "syncWrites");
  register_method<subscribe_to_prefix>(environment, "subscribeToPrefix");
  register_method<wait_for_event>(environment, "waitForEvent");
  register_method<close_subscription>(environment, "closeSubscription");
}

}  // namespace coblob::java
