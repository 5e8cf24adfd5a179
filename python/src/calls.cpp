#include "calls.h"

#include <nanobind/stl/string_view.h>

#include "blocking.h"
#include "client/connection.h"
#include "client/prefix_calls.h"
#include "client/read_calls.h"
#include "client/single_requests.h"
#include "results.h"

namespace coblob::python {
namespace {

using namespace nb::literals;

// Returns None if shared memory cannot answer.
nb::object get_cached(const CallFactory& factory, nb::handle key_object, bool linearizable, uint64_t min_version,
                      const Seconds& timeout) {
  const ReadOptions options{linearizable, min_version, convert_duration(timeout)};
  Result<View> result = factory.get_client().get_cached(Key(key_object).get_bytes(), options);
  if (result) return convert_view(std::move(*result));
  if (result.get_status() == Status::kUnavailable) return nb::none();
  set_error(result, key_object);
  return {};
}

PreparedCall prepare_get(const CallFactory& factory, nb::handle key_object, bool linearizable, uint64_t min_version,
                         const Seconds& timeout) {
  const Key key(key_object);
  const ReadOptions options{linearizable, min_version, convert_duration(timeout)};
  return prepare_call(factory, std::make_shared<client::BatchReadCall>(std::array{key.get_bytes()}, options),
                      key_object, [key_object](client::BatchReadCall& call) {
                        Result<View> result = std::move(call.take_results().front());
                        check_outcome(result, key_object);
                        return convert_view(std::move(*result));
                      });
}

template <typename Call, typename Options>
PreparedCall prepare_batch(const CallFactory& factory, nb::handle iterable, const Options& options) {
  const auto keys = std::make_shared<KeyList>(iterable);
  return prepare_call(factory, std::make_shared<Call>(keys->get_keys(), options), nb::none(),
                      [keys](Call& call) { return convert_views(call.take_results(), *keys); });
}

PreparedCall prepare_get_many(const CallFactory& factory, nb::handle keys, bool linearizable, const Seconds& timeout) {
  const ReadOptions options{.linearizable = linearizable, .timeout = convert_duration(timeout)};
  return prepare_batch<client::BatchReadCall>(factory, keys, options);
}

PreparedCall prepare_get_snapshot(const CallFactory& factory, nb::handle keys, const Seconds& timeout) {
  return prepare_batch<client::SnapshotCall>(factory, keys, convert_duration(timeout));
}

PreparedCall prepare_wait_for_change(const CallFactory& factory, nb::handle key_object, uint64_t version,
                                     const Seconds& timeout) {
  const Key key(key_object);
  const std::array keys{KnownVersion{key.get_bytes(), version}};
  return prepare_call(factory, std::make_shared<client::WaitCall>(keys, convert_duration(timeout)), key_object,
                      [key_object](client::WaitCall& call) {
                        KeyChange change = std::move(call.take_changes().front());
                        if (change.is_deleted) throw_error(Outcome(Status::kNotFound, change.version), key_object);
                        return convert_view(std::move(change.view));
                      });
}

PreparedCall prepare_wait_for_any(const CallFactory& factory, nb::handle versions, const Seconds& timeout) {
  if (!nb::hasattr(versions, "values")) {
    nb::raise_type_error("versions must be a mapping from key to version, not %s", Py_TYPE(versions.ptr())->tp_name);
  }
  const auto keys = std::make_shared<KeyList>(versions);
  const nb::tuple values(versions.attr("values")());
  std::vector<KnownVersion> known_versions(keys->get_keys().size());
  for (size_t index = 0; index < known_versions.size(); ++index) {
    known_versions[index].key = keys->get_keys()[index];
    if (index >= values.size() || !nb::try_cast(values[index], known_versions[index].version)) {
      const nb::str message("the version of key {!r} must be an int from 0 to 2**64 - 1");
      throw nb::type_error(message.format(keys->get_object(index)).c_str());
    }
  }
  const auto call = std::make_shared<client::WaitCall>(known_versions, convert_duration(timeout));
  return {factory, call, [call, keys]() -> nb::object {
            const std::optional<size_t> failed_index = call->get_failed_index();
            check_outcome(call->get_outcome(), failed_index ? keys->get_object(*failed_index) : nb::none());
            nb::dict changes;
            for (KeyChange& change : call->take_changes()) {
              changes[keys->get_object(change.index)] =
                  change.is_deleted ? nb::none() : convert_view(std::move(change.view));
            }
            return changes;
          }};
}

PreparedCall prepare_list(const CallFactory& factory, nb::handle prefix, nb::handle start_after,
                          std::optional<size_t> limit, const Seconds& timeout) {
  auto call = std::make_shared<client::ListCall>(Key(prefix).get_bytes(), Key(start_after).get_bytes(),
                                                 limit.value_or(SIZE_MAX), convert_duration(timeout));
  return prepare_call(factory, std::move(call), prefix, [prefix](const client::ListCall& call) {
    nb::list entries;
    for (const ListedKey& listed : call.get_entries()) {
      entries.append(convert_listed_key(listed, PyUnicode_Check(prefix.ptr())));
    }
    return entries;
  });
}

PreparedCall prepare_delete_prefix(const CallFactory& factory, nb::handle prefix, const Seconds& timeout) {
  auto call = std::make_shared<client::RemovePrefixCall>(Key(prefix).get_bytes(), convert_duration(timeout));
  return prepare_call(factory, std::move(call), prefix,
                      [](const client::RemovePrefixCall& call) { return nb::int_(call.get_deleted_count()); });
}

PreparedCall prepare_stat(const CallFactory& factory, nb::handle key, const Seconds& timeout) {
  const client::RequestPointer request = client::create_stat_request(Key(key).get_bytes());
  return prepare_call(factory, std::make_shared<client::RequestCall>(request, convert_duration(timeout)), key,
                      [request, key](const client::RequestCall& /*call*/) {
                        const Result<BlobInfo> info = client::take_blob_info(*request);
                        check_outcome(info, key);
                        return convert_blob_info(*info);
                      });
}

PreparedCall prepare_sync(const CallFactory& factory, const Seconds& timeout) {
  const client::RequestPointer request = client::create_client_sync_request(factory.get_client());
  const auto call = std::make_shared<client::RequestCall>(request, convert_duration(timeout));
  return {factory, call, [call, request, connection = &client::ClientAccess::get_connection(factory.get_client())] {
            if (call->get_outcome().get_status() == Status::kDataLost)
              client::record_sync_report(*connection, *request);
            check_outcome(call->get_outcome());
            return nb::none();
          }};
}

PreparedCall prepare_policy_update(const CallFactory& factory, nb::handle prefix, const std::optional<Policy>& policy,
                                   const Seconds& timeout) {
  const Result<client::RequestPointer> request = client::create_policy_request(Key(prefix).get_bytes(), policy);
  check_outcome(request, prefix);
  return prepare_call(factory, std::make_shared<client::RequestCall>(*request, convert_duration(timeout)), prefix,
                      [](const client::RequestCall& /*call*/) { return nb::none(); });
}

PreparedCall prepare_set_policy(const CallFactory& factory, nb::handle prefix, std::optional<int64_t> quota,
                                bool evictable, const Seconds& timeout) {
  if (quota && *quota <= 0) throw_invalid_argument(nb::str("quota must be above 0 bytes, or None for no limit"));
  return prepare_policy_update(factory, prefix, Policy{static_cast<uint64_t>(quota.value_or(0)), evictable}, timeout);
}

PreparedCall prepare_delete_policy(const CallFactory& factory, nb::handle prefix, const Seconds& timeout) {
  return prepare_policy_update(factory, prefix, std::nullopt, timeout);
}

PreparedCall prepare_list_policies(const CallFactory& factory, const Seconds& timeout) {
  const client::RequestPointer request = client::create_policy_list_request();
  return prepare_call(factory, std::make_shared<client::RequestCall>(request, convert_duration(timeout)), nb::none(),
                      [request](const client::RequestCall& /*call*/) {
                        const Result<std::vector<PolicyInfo>> policies = client::take_policies(*request);
                        check_outcome(policies);
                        nb::list records;
                        for (const PolicyInfo& info : *policies) records.append(convert_policy_info(info));
                        return records;
                      });
}

PreparedCall prepare_admin_command(const CallFactory& factory, std::string_view command, const Seconds& timeout) {
  const client::RequestPointer request = client::create_admin_request(command);
  return prepare_call(factory, std::make_shared<client::RequestCall>(request, convert_duration(timeout)), nb::none(),
                      [request](const client::RequestCall& /*call*/) {
                        const Result<std::string> reply = request->take_payload<std::string>();
                        check_outcome(reply);
                        return convert_admin_reply(*reply);
                      });
}

nb::tuple copy_view(nb::handle key, nb::handle view_object, nb::handle destination_object) {
  const View& view = require_view(view_object);
  const BufferExport destination(destination_object, BufferExport::Role::kDestination);
  const size_t capacity = destination.get_bytes().size();
  if (view.size() > capacity) throw_error(client::make_capacity_failure(view.size(), capacity), key);
  call_copying(view.size(), [&] { return std::ranges::copy(view.get_bytes(), destination.get_bytes().begin()); });
  return nb::make_tuple(view.size(), view.version());
}

// Binds prepare as a method of CallFactory, and as a method of Client that blocks until the call has finished.
template <typename... Arguments, typename... Annotations>
void bind_both_forms(nb::class_<CallFactory>& factory_class, nb::class_<BoundClient>& client_class, const char* name,
                     PreparedCall (*prepare)(const CallFactory&, Arguments...), const Annotations&... annotations) {
  factory_class.def(name, prepare, annotations...);
  const auto run_call = [prepare](nb::pointer_and_handle<BoundClient> self, Arguments... arguments) {
    const PreparedCall prepared = prepare(CallFactory(self), arguments...);
    std::ignore = call_without_gil([&] { return client::run_call(self.p->client, prepared.call); });
    return prepared.take_result();
  };
  client_class.def(name, run_call, annotations...);
}

}  // namespace

void bind_calls(nb::class_<CallFactory>& factory_class, nb::class_<BoundClient>& client_class) {
  const auto timeout = "timeout"_a = nb::none();
  factory_class.def(nb::init<nb::pointer_and_handle<BoundClient>>())
      .def("get_cached", get_cached, "key"_a, "linearizable"_a, "min_version"_a, timeout)
      .def("get", prepare_get, "key"_a, "linearizable"_a, "min_version"_a, timeout)
      .def_static("copy_view", copy_view)
      .def("get_many", prepare_get_many, "keys"_a, "linearizable"_a, timeout)
      .def("get_snapshot", prepare_get_snapshot, "keys"_a, timeout)
      .def("wait_for_change", prepare_wait_for_change, "key"_a, "version"_a, timeout)
      .def("stat", prepare_stat, "key"_a, timeout)
      .def("run_admin_command", prepare_admin_command, "command"_a, timeout);
  bind_both_forms(factory_class, client_class, "wait_for_any", prepare_wait_for_any, "versions"_a, timeout,
                  "Wait until wait_for_change(key, version) would return for any item of versions.\n\n"
                  "Return a dict of the changed keys, with a View for each new value and None for each delete.");
  bind_both_forms(factory_class, client_class, "list", prepare_list, "prefix"_a = "", nb::kw_only(),
                  "start_after"_a = "", "limit"_a = nb::none(), timeout,
                  "Return a ListEntry for each key that starts with prefix, in byte order.");
  bind_both_forms(factory_class, client_class, "delete_prefix", prepare_delete_prefix, "prefix"_a, nb::kw_only(),
                  timeout, "Delete the keys that start with prefix and return their count. Not atomic.");
  bind_both_forms(
      factory_class, client_class, "set_policy", prepare_set_policy, "prefix"_a, nb::kw_only(), "quota"_a = nb::none(),
      "evictable"_a = false, timeout,
      "Create or replace the policy of prefix. quota is in bytes, and evictable the default of later puts.");
  bind_both_forms(factory_class, client_class, "delete_policy", prepare_delete_policy, "prefix"_a, nb::kw_only(),
                  timeout, "Delete the policy of prefix, or raise NotFoundError.");
  bind_both_forms(factory_class, client_class, "list_policies", prepare_list_policies, nb::kw_only(), timeout,
                  "Return a PolicyInfo for each policy, in byte order.");
  bind_both_forms(factory_class, client_class, "sync_writes", prepare_sync, nb::kw_only(), timeout,
                  "Wait until all writes that were acknowledged before this call survive a power loss.");
}

}  // namespace coblob::python
