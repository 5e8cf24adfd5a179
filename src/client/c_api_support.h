// The checks and conversions that the entry points of the C API share.
#pragma once

#include <stdexcept>

#include "client/failures.h"
#include "client/thread_object.h"
#include "client/view.h"
#include "coblob/coblob.h"

struct coblob_client {
  coblob::Client client;
};

namespace coblob::client::c_api {

inline Outcome& get_last_failure() { return get_thread_object<Outcome>(); }

inline coblob_status report_outcome(const Outcome& outcome, uint64_t* version = nullptr) {
  if (version != nullptr) *version = outcome.get_version();
  if (!outcome && outcome.get_status() != Status::kNotFound) get_last_failure() = outcome;
  return static_cast<coblob_status>(outcome.get_status());
}

inline coblob_status report_exception() { return report_outcome(translate_exception()); }

// The require functions throw std::invalid_argument, which each entry point turns into a status.
template <typename T>
T& require_object(T* pointer, const char* name) {
  if (pointer == nullptr) throw std::invalid_argument(std::string(name) + " is NULL");
  return *pointer;
}

template <typename T>
T& require_output(T* pointer, const char* name) {
  return require_object(pointer, name) = {};
}

template <typename T>
std::span<T> require_array(T* data, size_t size, const char* name) {
  return {size == 0 ? data : &require_object(data, name), size};
}

inline const Client& require_client(const coblob_client* client) { return require_object(client, "client").client; }

inline std::string_view require_text(const char* data, size_t size, const char* name = "key") {
  return {require_array(data, size, name).data(), size};
}

inline ByteSpan require_value(const void* data, size_t size) {
  return require_array(static_cast<const std::byte*>(data), size, "data");
}

inline std::vector<std::string_view> require_keys(const coblob_key* keys, size_t key_count) {
  std::vector<std::string_view> texts;
  texts.reserve(key_count);
  for (const coblob_key& key : require_array(keys, key_count, "keys"))
    texts.push_back(require_text(key.data, key.size));
  return texts;
}

// Releases buffer.
inline Buffer take_buffer(coblob_buffer* buffer) {
  const std::unique_ptr<Buffer> owner(static_cast<Buffer*>(std::exchange(require_object(buffer, "buffer"), {}).opaque));
  return std::move(require_object(owner.get(), "buffer->opaque"));
}

inline Duration convert_duration(uint64_t nanoseconds) {
  return Duration(std::min<uint64_t>(nanoseconds, Duration::max().count()));
}

inline Timeout convert_timeout(uint64_t timeout_ns) {
  return timeout_ns == 0 ? Timeout() : convert_duration(timeout_ns);
}

inline coblob_status export_view(Result<View>&& result, coblob_view& view) {
  const ViewAccess::Fields fields = ViewAccess::take_fields(*result);
  view = {fields.data, fields.size, result.get_version(), {fields.owner}};
  return report_outcome(result);
}

// Fills the output arrays of a batch read with the results of read_batch(). Each view is releasable and each status is
// set, also after a failure of the whole call.
coblob_status export_batch(coblob_view* views, coblob_status* statuses, size_t count, const auto& read_batch) try {
  std::ranges::fill(require_array(views, count, "views"), coblob_view{});
  const std::span<coblob_status> status_array = require_array(statuses, count, "statuses");
  Result<std::vector<Result<View>>> results = read_batch();
  coblob_status batch_status = report_outcome(results);
  std::ranges::fill(status_array, batch_status);
  // The reverse order leaves the status and the message of the first failure.
  for (size_t index = results->size(); index-- > 0;) {
    statuses[index] = export_view(std::move((*results)[index]), views[index]);
    if (statuses[index] != COBLOB_OK && statuses[index] != COBLOB_NOT_FOUND) batch_status = statuses[index];
  }
  return batch_status;
} catch (const std::exception&) {
  const coblob_status status = report_exception();
  if (statuses != nullptr) std::fill_n(statuses, count, status);
  return status;
}

}  // namespace coblob::client::c_api
