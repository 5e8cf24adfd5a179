#include <future>

#include "blocking.h"
#include "calls.h"
#include "client/async_write_calls.h"
#include "client/single_requests.h"
#include "failure_reports.h"
#include "writer_identity.h"

namespace coblob::python {

using namespace nb::literals;
using namespace std::chrono_literals;

namespace {

struct PendingWrite {
  std::shared_ptr<AsyncWrite> write;
  std::shared_future<void> completion;
  pid_t process_id;

  bool wait_for_outcome(std::chrono::milliseconds timeout) const {
    return completion.wait_for(timeout) == std::future_status::ready;
  }
  bool is_done() const { return wait_for_outcome(0ms); }

  uint64_t retrieve_version() const {
    if (!write->outcome) raise_write_failure(write, write->outcome);
    return write->outcome.get_version();
  }

  uint64_t wait_for_version() const {
    if (is_done()) return retrieve_version();
    if (process_id != getpid()) {
      throw_error(Outcome(Status::kOutcomeUnknown, "the write was started by the parent process"));
    }
    call_without_gil([&] {
      while (!wait_for_outcome(50ms)) {
        if (run_signal_handlers()) return false;
      }
      return true;
    });
    return retrieve_version();
  }
};

using OptionalVersion = std::optional<uint64_t>;

Duration convert_ttl_argument(const Seconds& ttl) {
  const Timeout time_to_live = convert_duration(ttl, "ttl");
  if (time_to_live == 0ns) throw_invalid_argument(nb::str("ttl must be above 0 seconds, or None for no expiry"));
  return time_to_live.value_or(0ns);
}

// Binds function(self, key, value, options) with the keyword arguments that all forms of put share.
template <typename Self, typename Return, typename Value>
void bind_put(nb::class_<Self>& self_class, const char* name, const char* value_name,
              Return (*function)(const Self&, nb::handle, Value, const WriteOptions&), const char* docstring = "") {
  self_class.def(
      name,
      [function](const Self& self, nb::handle key, Value value, OptionalVersion if_version, bool if_absent,
                 const Seconds& ttl, bool keep_ttl, std::optional<bool> evictable, bool durable,
                 const Seconds& timeout) {
        return function(self, key, value,
                        {if_version, if_absent, convert_ttl_argument(ttl), convert_duration(timeout), durable,
                         evictable, keep_ttl});
      },
      "key"_a, nb::arg(value_name), nb::kw_only(), "if_version"_a = nb::none(), "if_absent"_a = false,
      "ttl"_a = nb::none(), "keep_ttl"_a = false, "evictable"_a = nb::none(), "durable"_a = false,
      "timeout"_a = nb::none(), docstring);
}

template <typename Self, typename Return>
void bind_delete(nb::class_<Self>& self_class, const char* name,
                 Return (*function)(const Self&, nb::handle, const WriteOptions&), const char* docstring = "") {
  self_class.def(
      name,
      [function](const Self& self, nb::handle key, OptionalVersion if_version, bool durable, const Seconds& timeout) {
        return function(self, key,
                        {.if_version = if_version, .timeout = convert_duration(timeout), .durable = durable});
      },
      "key"_a, nb::kw_only(), "if_version"_a = nb::none(), "durable"_a = false, "timeout"_a = nb::none(), docstring);
}

template <typename Self, typename Return>
void bind_set_ttl(nb::class_<Self>& self_class,
                  Return (*function)(const Self&, nb::handle, Duration, const WriteOptions&),
                  const char* docstring = "") {
  self_class.def(
      "set_ttl",
      [function](const Self& self, nb::handle key, const Seconds& ttl, OptionalVersion if_version, bool durable,
                 const Seconds& timeout) {
        return function(self, key, convert_ttl_argument(ttl),
                        {.if_version = if_version, .timeout = convert_duration(timeout), .durable = durable});
      },
      "key"_a, "ttl"_a.none(), nb::kw_only(), "if_version"_a = nb::none(), "durable"_a = false,
      "timeout"_a = nb::none(), docstring);
}

// Calls write(key) and returns the version.
template <typename Write>
uint64_t run_write(nb::handle key_object, const Write& write) {
  const Key key(key_object);
  return call_checked([&] { return write(key.get_bytes()); }, key_object).get_version();
}

// Afterwards, self.failure_log is that of this process.
std::shared_ptr<AsyncWrite> create_async_write(const BoundClient& self, nb::handle key) {
  auto write = std::make_shared<AsyncWrite>(register_writer());
  write->key = Key(key).get_bytes();
  write->is_text_key = PyUnicode_Check(key.ptr());
  const SharedStateLock lock;
  self.register_for_exit();
  if (self.waiting_close_count > 0) throw_error(Outcome(Status::kUnavailable, "the client is being closed"), key);
  return write;
}

// Calls start(key, callback).
template <typename Start>
PendingWrite start_write(const BoundClient& self, nb::handle key_object, const Start& start) {
  const std::shared_ptr<AsyncWrite> write = create_async_write(self, key_object);
  const auto promise = std::make_shared<std::promise<void>>();
  PendingWrite pending{write, promise->get_future(), self.failure_log->get_process_id()};
  Client::WriteCallback callback = [write, promise, log = self.failure_log](const Outcome& outcome) {
    log->finish_write(write, outcome);
    promise->set_value();
  };
  run_write(key_object, [&](std::string_view key) { return start(key, std::move(callback)); });
  self.finish_writes_if_exiting();
  return pending;
}

uint64_t put_value(const BoundClient& self, nb::handle key_object, nb::handle value, const WriteOptions& options) {
  const BufferExport source(value, BufferExport::Role::kSource);
  return run_write(key_object, [&](std::string_view key) { return self.client.put(key, source.get_bytes(), options); });
}

PendingWrite start_put(const BoundClient& self, nb::handle key_object, nb::handle value, const WriteOptions& options) {
  const BufferExport source(value, BufferExport::Role::kSource);
  return start_write(self, key_object, [&](std::string_view key, Client::WriteCallback callback) {
    return self.client.put_async(key, source.get_bytes(), std::move(callback), options);
  });
}

uint64_t delete_key(const BoundClient& self, nb::handle key_object, const WriteOptions& options) {
  return run_write(key_object, [&](std::string_view key) { return self.client.remove(key, options); });
}

uint64_t set_ttl(const BoundClient& self, nb::handle key_object, Duration ttl, const WriteOptions& options) {
  return run_write(key_object, [&](std::string_view key) { return self.client.set_ttl(key, ttl, options); });
}

PendingWrite start_delete(const BoundClient& self, nb::handle key_object, const WriteOptions& options) {
  return start_write(self, key_object, [&](std::string_view key, Client::WriteCallback callback) {
    return self.client.remove_async(key, std::move(callback), options);
  });
}

Buffer create_buffer(const BoundClient& self, size_t size) {
  return *call_checked([&] { return self.client.create_buffer(size); });
}

uint64_t publish_buffer(const BoundClient& self, nb::handle key_object, const Buffer& buffer,
                        const WriteOptions& options) {
  return run_write(key_object, [&](std::string_view key) { return self.client.publish(key, buffer, options); });
}

// A flush and close wait for a write with is_async.
PreparedCall prepare_write(const CallFactory& factory, nb::handle key, const Result<client::RequestPointer>& request,
                           Timeout timeout, bool is_async = false) {
  check_outcome(request, key);
  const auto get_version = [](const client::BackgroundCall& call) {
    return nb::int_(call.get_outcome().get_version());
  };
  if (!is_async)
    return prepare_call(factory, std::make_shared<client::RequestCall>(*request, timeout), key, get_version);
  std::shared_ptr<AsyncWrite> write = create_async_write(factory.get_bound_client(), key);
  auto callback = std::bind_front(&WriteFailureLog::finish_write, factory.get_bound_client().failure_log, write);
  PreparedCall prepared = prepare_call(
      factory, std::make_shared<client::AsyncWriteCall>(*request, timeout, std::move(callback)), key, get_version);
  prepared.async_write = std::move(write);
  return prepared;
}

template <bool kIsAsync>
PreparedCall prepare_put(const CallFactory& factory, nb::handle key_object, nb::handle value,
                         const WriteOptions& options) {
  const Key key(key_object);
  const BufferExport source(value, BufferExport::Role::kSource);
  const auto create_request = [&] {
    return client::create_put_request(factory.get_client(), key.get_bytes(), source.get_bytes(), options);
  };
  return prepare_write(factory, key_object, call_copying(source.get_bytes().size(), create_request), options.timeout,
                       kIsAsync);
}

PreparedCall prepare_publish(const CallFactory& factory, nb::handle key, const Buffer& buffer,
                             const WriteOptions& options) {
  const auto request = client::create_publish_request(factory.get_client(), Key(key).get_bytes(), buffer, options);
  return prepare_write(factory, key, request, options.timeout);
}

template <bool kIsAsync>
PreparedCall prepare_delete(const CallFactory& factory, nb::handle key, const WriteOptions& options) {
  return prepare_write(factory, key, client::create_delete_request(Key(key).get_bytes(), options), options.timeout,
                       kIsAsync);
}

PreparedCall prepare_set_ttl(const CallFactory& factory, nb::handle key, Duration ttl, const WriteOptions& options) {
  return prepare_write(factory, key, client::create_ttl_request(Key(key).get_bytes(), ttl, options), options.timeout);
}

int export_buffer(PyObject* self, Py_buffer* description, int flags) {
  if (!nb::inst_ready(self)) {
    PyErr_SetString(PyExc_TypeError, "a Buffer must be created by Client.create_buffer");
    return -1;
  }
  const Buffer& buffer = *nb::inst_ptr<Buffer>(self);
  return PyBuffer_FillInfo(description, self, buffer.data(), std::ssize(buffer), /*readonly=*/0, flags);
}

}  // namespace

void bind_writes(nb::module_& module, nb::class_<BoundClient>& client_class, nb::class_<CallFactory>& factory_class) {
  static PyType_Slot buffer_slots[] = {{Py_bf_getbuffer, reinterpret_cast<void*>(export_buffer)}, {}};
  nb::class_<Buffer>(module, "Buffer", "Writable memory for one value.", nb::type_slots(buffer_slots), nb::is_final())
      .def("__len__", &Buffer::size);
  nb::class_<PendingWrite>(module, "PendingWrite", "The future result of an asynchronous write.", nb::is_final())
      .def("done", &PendingWrite::is_done, "Return whether the write has finished.")
      .def("result", &PendingWrite::wait_for_version, "Wait for the write. Return its version or raise its error.");

  bind_put(client_class, "put", "value", put_value, "Store the bytes of a buffer object and return their version.");
  bind_put(client_class, "put_async", "value", start_put, "Copy value, start a put and return a PendingWrite.");
  bind_put(client_class, "publish", "buffer", publish_buffer, "Like put, for a Buffer, with one copy less.");
  bind_delete(client_class, "delete", delete_key, "Delete the key and return the version, or raise NotFoundError.");
  bind_delete(client_class, "delete_async", start_delete, "Start a delete and return a PendingWrite.");
  bind_set_ttl(client_class, set_ttl, "Restart the time to live, or remove it with None. Return the new version.");
  bind_set_ttl(factory_class, prepare_set_ttl);
  bind_put(factory_class, "put", "value", prepare_put<false>);
  bind_put(factory_class, "put_async", "value", prepare_put<true>);
  bind_put(factory_class, "publish", "buffer", prepare_publish);
  bind_delete(factory_class, "delete", prepare_delete<false>);
  bind_delete(factory_class, "delete_async", prepare_delete<true>);
  client_class.def("create_buffer", create_buffer, "size"_a, "Return a Buffer of size zero bytes.");
}

}  // namespace coblob::python
