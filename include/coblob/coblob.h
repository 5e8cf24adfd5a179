/* The C client of coblob: a thin layer over coblob::Client. coblob/client.h states the contract of each call.
 *
 * Options may be NULL, and zero-initialized options select the defaults. Output parameters named version and
 * deleted_count may be NULL. A timeout_ns of 0 selects the client's timeout; UINT64_MAX means unlimited. */
#pragma once

/* NOLINTBEGIN(modernize-*,readability-identifier-naming) */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "coblob/export.h"

#ifdef __cplusplus
extern "C" {
#endif

/* For a write, every status but COBLOB_OK and COBLOB_OUTCOME_UNKNOWN means that it never takes effect. */
typedef enum {
  COBLOB_OK = 0,
  COBLOB_NOT_FOUND,
  COBLOB_VERSION_MISMATCH,
  COBLOB_UNAVAILABLE,
  COBLOB_TIMEOUT,
  COBLOB_OUTCOME_UNKNOWN,
  COBLOB_OUT_OF_MEMORY,
  COBLOB_RESOURCE_EXHAUSTED,
  COBLOB_INVALID_ARGUMENT,
  COBLOB_PERMISSION_DENIED,
  COBLOB_DATA_LOST,
  COBLOB_SNAPSHOT_EXPIRED,
  COBLOB_QUOTA_EXCEEDED
} coblob_status;

typedef enum { COBLOB_EVICTABLE_BY_POLICY = 0, COBLOB_EVICTABLE, COBLOB_NOT_EVICTABLE } coblob_evictability;

typedef struct coblob_client coblob_client;
typedef struct coblob_key_handle coblob_key_handle;
typedef struct coblob_subscription coblob_subscription;
typedef struct coblob_dataset coblob_dataset;
typedef struct coblob_dataset_snapshot coblob_dataset_snapshot;
typedef struct coblob_transaction coblob_transaction;

typedef struct {
  const char* data;
  size_t size;
} coblob_key;

/* Valid until coblob_release_view. After COBLOB_NOT_FOUND, version is that of the absence. */
typedef struct {
  const void* data;
  size_t size;
  uint64_t version;
  uint64_t opaque[3];
} coblob_view;

typedef struct {
  coblob_key key;
  uint64_t version;
} coblob_known_version;

typedef struct {
  size_t index;
  bool is_deleted;
  coblob_view view;
} coblob_key_change;

typedef struct {
  char key[1025]; /* key_size bytes and a NUL. */
  size_t key_size;
  uint64_t version;
  bool is_deleted;
  bool is_gap;
} coblob_subscription_event;

/* Initially zero. Valid until coblob_publish or coblob_release_buffer. */
typedef struct {
  void* data;
  size_t size;
  void* opaque;
} coblob_buffer;

typedef struct {
  uint64_t version;
  uint64_t size;
  uint64_t ttl_ns; /* The remaining time to live; 0 means unlimited. */
  bool is_evictable;
} coblob_blob_info;

typedef struct {
  uint64_t quota_bytes; /* 0 means unlimited. */
  bool is_evictable;
} coblob_policy;

typedef struct {
  coblob_key prefix;
  coblob_policy policy;
  uint64_t used_bytes;
  uint64_t evictable_bytes;
} coblob_policy_info;

typedef struct {
  coblob_key key;
  uint64_t version;
  uint64_t size;
} coblob_list_entry;

/* Valid until coblob_release_list_page. */
typedef struct {
  const coblob_list_entry* entries;
  size_t entry_count;
  bool has_more;
  void* opaque;
} coblob_list_page;

typedef struct {
  uint64_t timeout_ns; /* 0 selects 10 s. */
  bool (*should_interrupt)(void* context);
  void* context;
  const bool* prefault; /* NULL selects the environment variable COBLOB_PREFAULT. Read during the call only. */
} coblob_client_options;

/* The symbol without the suffix is for programs that were built without prefault, and does not read that field. */
#define coblob_connect_with_options coblob_connect_with_options_v2

typedef struct {
  bool linearizable;
  uint64_t min_version;
  uint64_t timeout_ns;
} coblob_read_options;

typedef struct {
  const uint64_t* if_version; /* NULL means no condition. Read during the call only. */
  bool if_absent;
  uint64_t ttl_ns;
  uint64_t timeout_ns;
  bool durable; /* COBLOB_OK also means that the write survives a power loss. It needs persistence.enabled. */
  bool keep_ttl;
  uint8_t evictable; /* A coblob_evictability. */
} coblob_write_options;

/* The symbols without the suffix are for programs that were built without is_evictable and the fields from durable on.
 */
#define coblob_stat coblob_stat_v2
#define coblob_put coblob_put_v2
#define coblob_delete coblob_delete_v2
#define coblob_put_async coblob_put_async_v2
#define coblob_delete_async coblob_delete_async_v2
#define coblob_publish coblob_publish_v2

typedef struct {
  coblob_key start_after;
  uint32_t limit; /* 0 selects 1,000. */
  uint64_t timeout_ns;
} coblob_list_options;

typedef struct {
  uint32_t retained_generation_count; /* 0 keeps the setting of the dataset. */
  uint64_t collection_interval_ns;    /* The same. */
  bool subscribe;
  uint64_t timeout_ns;
} coblob_dataset_options;

typedef struct {
  coblob_key pin;             /* A size of 0 means no pin. */
  const uint64_t* generation; /* NULL selects the current or the pinned one. Read during the call only. */
  bool linearizable;
  uint64_t timeout_ns;
} coblob_snapshot_options;

typedef struct {
  const uint64_t* generation; /* NULL selects the current one. Read during the call only. */
  uint64_t timeout_ns;
} coblob_pin_options;

typedef struct {
  const uint64_t* if_generation; /* NULL means no condition. Read during the call only. */
  uint64_t timeout_ns;
  bool durable;
} coblob_commit_options;

/* key, name and info are valid during the call only. */
typedef void (*coblob_policy_visitor)(void* context, const coblob_policy_info* info);
typedef void (*coblob_entry_visitor)(void* context, coblob_key key, uint64_t size);
typedef void (*coblob_pin_visitor)(void* context, coblob_key name, uint64_t generation, uint64_t ttl_ns);

/* Runs on the client's background thread, where coblob_get_last_error_message describes a failure. */
typedef void (*coblob_write_callback)(void* context, coblob_status status, uint64_t version);

/* Returns a static string such as "not_found". */
COBLOB_API const char* coblob_get_status_name(coblob_status status);
/* Names the cause of this thread's last failure other than COBLOB_NOT_FOUND. Valid until this thread's next call. */
COBLOB_API const char* coblob_get_last_error_message(void);

/* A NULL or empty socket_path selects the environment variable COBLOB_SOCKET. */
COBLOB_API coblob_status coblob_connect(const char* socket_path, coblob_client** client);
COBLOB_API coblob_status coblob_connect_with_options(const char* socket_path, const coblob_client_options* options,
                                                     coblob_client** client);
/* Waits for the asynchronous writes, frees client, and returns the first failure of such a write. client may be NULL,
 * and no other thread may be using it. Views and buffers stay valid. */
COBLOB_API coblob_status coblob_close(coblob_client* client);

COBLOB_API coblob_status coblob_get(coblob_client* client, const char* key, size_t key_size,
                                    const coblob_read_options* options, coblob_view* view);
/* Has no effect on NULL, on a released view or on the view of a failed call. */
COBLOB_API void coblob_release_view(coblob_view* view);
COBLOB_API coblob_status coblob_get_into(coblob_client* client, const char* key, size_t key_size, void* destination,
                                         size_t capacity, const coblob_read_options* options, size_t* size,
                                         uint64_t* version);

COBLOB_API coblob_status coblob_create_key_handle(const char* key, size_t key_size, coblob_key_handle** handle);
COBLOB_API void coblob_release_key_handle(coblob_key_handle* handle);
COBLOB_API coblob_status coblob_get_by_handle(coblob_client* client, const coblob_key_handle* handle,
                                              const coblob_read_options* options, coblob_view* view);

/* These fill key_count views and statuses. They return the first status other than COBLOB_OK and COBLOB_NOT_FOUND, or
 * COBLOB_OK. Release every view, also after a failure. */
COBLOB_API coblob_status coblob_get_many(coblob_client* client, const coblob_key* keys, size_t key_count,
                                         const coblob_read_options* options, coblob_view* views,
                                         coblob_status* statuses);
COBLOB_API coblob_status coblob_get_snapshot(coblob_client* client, const coblob_key* keys, size_t key_count,
                                             uint64_t timeout_ns, coblob_view* views, coblob_status* statuses);

COBLOB_API coblob_status coblob_prefetch(coblob_client* client, const coblob_key* keys, size_t key_count);
COBLOB_API coblob_status coblob_wait_for_change(coblob_client* client, const char* key, size_t key_size,
                                                uint64_t known_version, uint64_t timeout_ns, coblob_view* view);
/* changes has room for key_count elements. Release the views of the first change_count, which is 0 after a failure. */
COBLOB_API coblob_status coblob_wait_for_any(coblob_client* client, const coblob_known_version* keys, size_t key_count,
                                             uint64_t timeout_ns, coblob_key_change* changes, size_t* change_count);

COBLOB_API coblob_status coblob_subscribe(coblob_client* client, const char* prefix, size_t prefix_size,
                                          uint64_t timeout_ns, coblob_subscription** subscription);
COBLOB_API coblob_status coblob_wait_for_event(coblob_subscription* subscription, uint64_t timeout_ns,
                                               coblob_subscription_event* event);
/* Ends and frees subscription, also after coblob_close. It may be NULL, and no other thread may be using it. */
COBLOB_API void coblob_close_subscription(coblob_subscription* subscription);

/* After COBLOB_VERSION_MISMATCH, version is the current version, or 0 if the key is absent. */
COBLOB_API coblob_status coblob_put(coblob_client* client, const char* key, size_t key_size, const void* data,
                                    size_t size, const coblob_write_options* options, uint64_t* version);
COBLOB_API coblob_status coblob_delete(coblob_client* client, const char* key, size_t key_size,
                                       const coblob_write_options* options);
/* A ttl_ns of 0 removes the time to live. */
COBLOB_API coblob_status coblob_set_ttl(coblob_client* client, const char* key, size_t key_size, uint64_t ttl_ns,
                                        const coblob_write_options* options, uint64_t* version);

/* callback may be NULL. It runs exactly once if the call returns COBLOB_OK, and otherwise never. */
COBLOB_API coblob_status coblob_put_async(coblob_client* client, const char* key, size_t key_size, const void* data,
                                          size_t size, const coblob_write_options* options,
                                          coblob_write_callback callback, void* context);
COBLOB_API coblob_status coblob_delete_async(coblob_client* client, const char* key, size_t key_size,
                                             const coblob_write_options* options, coblob_write_callback callback,
                                             void* context);
COBLOB_API coblob_status coblob_flush(coblob_client* client, uint64_t timeout_ns);
COBLOB_API coblob_status coblob_sync_writes(coblob_client* client, uint64_t timeout_ns);

COBLOB_API coblob_status coblob_create_buffer(coblob_client* client, size_t size, coblob_buffer* buffer);
/* Releases buffer, whatever the status. */
COBLOB_API coblob_status coblob_publish(coblob_client* client, const char* key, size_t key_size, coblob_buffer* buffer,
                                        const coblob_write_options* options, uint64_t* version);
COBLOB_API void coblob_release_buffer(coblob_buffer* buffer);

COBLOB_API coblob_status coblob_stat(coblob_client* client, const char* key, size_t key_size, uint64_t timeout_ns,
                                     coblob_blob_info* info);
COBLOB_API coblob_status coblob_list(coblob_client* client, const char* prefix, size_t prefix_size,
                                     const coblob_list_options* options, coblob_list_page* page);
COBLOB_API void coblob_release_list_page(coblob_list_page* page);
COBLOB_API coblob_status coblob_delete_prefix(coblob_client* client, const char* prefix, size_t prefix_size,
                                              uint64_t timeout_ns, uint64_t* deleted_count);

COBLOB_API coblob_status coblob_set_policy(coblob_client* client, const char* prefix, size_t prefix_size,
                                           const coblob_policy* policy, uint64_t timeout_ns);
COBLOB_API coblob_status coblob_delete_policy(coblob_client* client, const char* prefix, size_t prefix_size,
                                              uint64_t timeout_ns);
COBLOB_API coblob_status coblob_list_policies(coblob_client* client, uint64_t timeout_ns, coblob_policy_visitor visitor,
                                              void* context);

/* coblob/dataset.h states the contract of the calls of datasets. Each release function accepts NULL, also after
 * coblob_close, and the three kinds of objects can be released in any order. */
COBLOB_API coblob_status coblob_open_dataset(coblob_client* client, const char* name, size_t name_size,
                                             const coblob_dataset_options* options, coblob_dataset** dataset);
COBLOB_API void coblob_release_dataset(coblob_dataset* dataset);
COBLOB_API coblob_status coblob_dataset_begin_transaction(coblob_dataset* dataset, coblob_transaction** transaction);
COBLOB_API coblob_status coblob_dataset_get_snapshot(coblob_dataset* dataset, const coblob_snapshot_options* options,
                                                     coblob_dataset_snapshot** snapshot);
COBLOB_API coblob_status coblob_dataset_wait_for_change(coblob_dataset* dataset, uint64_t known_generation,
                                                        uint64_t timeout_ns, coblob_dataset_snapshot** snapshot);
/* snapshot may be NULL. */
COBLOB_API coblob_status coblob_dataset_pin_snapshot(coblob_dataset* dataset, const char* pin, size_t pin_size,
                                                     uint64_t ttl_ns, const coblob_pin_options* options,
                                                     coblob_dataset_snapshot** snapshot);
COBLOB_API coblob_status coblob_dataset_renew_pin(coblob_dataset* dataset, const char* pin, size_t pin_size,
                                                  uint64_t ttl_ns, uint64_t timeout_ns);
COBLOB_API coblob_status coblob_dataset_delete_pin(coblob_dataset* dataset, const char* pin, size_t pin_size,
                                                   uint64_t timeout_ns);
COBLOB_API coblob_status coblob_dataset_list_pins(coblob_dataset* dataset, uint64_t timeout_ns,
                                                  coblob_pin_visitor visitor, void* context);
COBLOB_API coblob_status coblob_dataset_collect_garbage(coblob_dataset* dataset, uint64_t timeout_ns,
                                                        uint64_t* deleted_count);

COBLOB_API coblob_status coblob_transaction_put(coblob_transaction* transaction, const char* key, size_t key_size,
                                                const void* data, size_t size);
/* Releases buffer, whatever the status. */
COBLOB_API coblob_status coblob_transaction_publish(coblob_transaction* transaction, const char* key, size_t key_size,
                                                    coblob_buffer* buffer);
COBLOB_API coblob_status coblob_transaction_delete(coblob_transaction* transaction, const char* key, size_t key_size);
COBLOB_API coblob_status coblob_transaction_clear(coblob_transaction* transaction);
COBLOB_API coblob_status coblob_transaction_upload_values(coblob_transaction* transaction, uint64_t timeout_ns);
/* generation may be NULL. After COBLOB_VERSION_MISMATCH, it is the current generation. */
COBLOB_API coblob_status coblob_transaction_commit(coblob_transaction* transaction,
                                                   const coblob_commit_options* options, uint64_t* generation);
/* Also needed after a commit. */
COBLOB_API void coblob_release_transaction(coblob_transaction* transaction);

/* Returns 0 for NULL. */
COBLOB_API uint64_t coblob_snapshot_get_generation(const coblob_dataset_snapshot* snapshot);
COBLOB_API coblob_status coblob_snapshot_get(const coblob_dataset_snapshot* snapshot, const char* key, size_t key_size,
                                             uint64_t timeout_ns, coblob_view* view);
/* As coblob_get_many. */
COBLOB_API coblob_status coblob_snapshot_get_many(const coblob_dataset_snapshot* snapshot, const coblob_key* keys,
                                                  size_t key_count, uint64_t timeout_ns, coblob_view* views,
                                                  coblob_status* statuses);
COBLOB_API coblob_status coblob_snapshot_list(const coblob_dataset_snapshot* snapshot, const char* prefix,
                                              size_t prefix_size, coblob_entry_visitor visitor, void* context);
COBLOB_API void coblob_release_snapshot(coblob_dataset_snapshot* snapshot);

/* reply receives a NUL-terminated JSON document. Release it with free. */
COBLOB_API coblob_status coblob_run_admin_command(coblob_client* client, const char* command, uint64_t timeout_ns,
                                                  char** reply);
COBLOB_API uint64_t coblob_get_miss_count(const coblob_client* client);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*,readability-identifier-naming) */
