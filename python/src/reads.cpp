#include "bindings.h"
#include "blocking.h"
#include "get_dispatch.h"
#include "results.h"

namespace coblob::python {
namespace {

using namespace nb::literals;

// Returns a new reference, or null with the error indicator set. Releases the GIL only on a miss.
PyObject* read_view(const Client& client, nb::handle key_object, const ReadOptions& options) {
  const Key key(key_object);
  Result<View> result = client.get_cached(key.get_bytes(), options);
  if (result.get_status() == Status::kUnavailable) [[unlikely]] {
    result = call_without_gil([&] { return client.get(key.get_bytes(), options); });
  }
  if (result) return wrap_view(std::move(*result));
  set_error(result, key_object);
  return nullptr;
}

nb::object get_with_options(const BoundClient& self, nb::handle key_object, bool linearizable, uint64_t min_version,
                            const Seconds& timeout) {
  return steal_or_throw(read_view(self.client, key_object, {linearizable, min_version, convert_duration(timeout)}));
}

PyObject* read_with_defaults(const BoundClient& self, nb::handle key_object) {
  static constexpr ReadOptions kDefaultOptions;
  return read_view(self.client, key_object, kDefaultOptions);
}

nb::tuple copy_value(const BoundClient& self, nb::handle key_object, nb::handle destination_object, bool linearizable,
                     uint64_t min_version, const Seconds& timeout) {
  const Key key(key_object);
  const BufferExport destination(destination_object, BufferExport::Role::kDestination);
  const ReadOptions options{linearizable, min_version, convert_duration(timeout)};
  const Result<size_t> size =
      call_checked([&] { return self.client.get_into(key.get_bytes(), destination.get_bytes(), options); }, key_object);
  return nb::make_tuple(*size, size.get_version());
}

nb::list get_many(const BoundClient& self, nb::handle iterable, bool linearizable, const Seconds& timeout) {
  const KeyList keys(iterable);
  const ReadOptions options{.linearizable = linearizable, .timeout = convert_duration(timeout)};
  return convert_views(call_without_gil([&] { return self.client.get_many(keys.get_keys(), options); }), keys);
}

nb::list get_snapshot(const BoundClient& self, nb::handle iterable, const Seconds& seconds) {
  const KeyList keys(iterable);
  const Timeout timeout = convert_duration(seconds);
  return convert_views(*call_checked([&] { return self.client.get_snapshot(keys.get_keys(), timeout); }), keys);
}

void prefetch_keys(const BoundClient& self, nb::handle iterable) {
  const KeyList keys(iterable);
  std::ignore = call_checked([&] { return self.client.prefetch(keys.get_keys()); });
}

nb::object wait_for_change(const BoundClient& self, nb::handle key_object, uint64_t version, const Seconds& seconds) {
  const Key key(key_object);
  const Timeout timeout = convert_duration(seconds);
  return convert_view(
      *call_checked([&] { return self.client.wait_for_change(key.get_bytes(), version, timeout); }, key_object));
}

nb::object get_blob_info(const BoundClient& self, nb::handle key_object, const Seconds& seconds) {
  const Key key(key_object);
  const Timeout timeout = convert_duration(seconds);
  return convert_blob_info(*call_checked([&] { return self.client.stat(key.get_bytes(), timeout); }, key_object));
}

}  // namespace

void bind_reads(nb::class_<BoundClient>& client_class) {
  GetDispatch<BoundClient, read_with_defaults>::bind_get(
      client_class,
      nb::cpp_function(get_with_options, nb::name("get"), nb::is_method(), "key"_a, nb::kw_only(),
                       "linearizable"_a = false, "min_version"_a = 0, "timeout"_a = nb::none()),
      "get($self, /, key, *, linearizable=False, min_version=0, timeout=None)\n--\n\n"
      "Return a View of the value without copying it, or raise NotFoundError.");

  client_class
      .def("get_into", copy_value, "key"_a, "destination"_a, nb::kw_only(), "linearizable"_a = false,
           "min_version"_a = 0, "timeout"_a = nb::none(), "Copy the value to destination and return (size, version).")
      .def("get_many", get_many, "keys"_a, nb::kw_only(), "linearizable"_a = false, "timeout"_a = nb::none(),
           "Return one View per key, or None for an absent key.")
      .def("get_snapshot", get_snapshot, "keys"_a, nb::kw_only(), "timeout"_a = nb::none(),
           "Like get_many, with results that were all current at one instant.")
      .def("prefetch", prefetch_keys, "keys"_a, "Start to load the keys into this node's cache.")
      .def("wait_for_change", wait_for_change, "key"_a, "version"_a = 0, "timeout"_a = nb::none(),
           "Return the value that replaces version, or raise NotFoundError if it is deleted.\n\n"
           "With version 0, wait until the key is present. timeout=None selects the timeout of connect;\n"
           "math.inf waits without limit.")
      .def("stat", get_blob_info, "key"_a, nb::kw_only(), "timeout"_a = nb::none(),
           "Return the version, size and remaining ttl without moving the value, or raise NotFoundError.");
}

}  // namespace coblob::python
