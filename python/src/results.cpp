#include "results.h"

#include <nanobind/stl/string.h>

#include "bindings.h"

namespace coblob::python {
namespace {

PyTypeObject* blob_info_type = nullptr;
PyTypeObject* list_entry_type = nullptr;
PyTypeObject* event_type = nullptr;
PyTypeObject* dataset_entry_type = nullptr;
PyTypeObject* pin_info_type = nullptr;
PyTypeObject* policy_info_type = nullptr;

PyTypeObject* bind_record_type(nb::module_& module, const char* name, PyStructSequence_Desc& description) {
  PyTypeObject* type = PyStructSequence_NewType(&description);
  module.attr(name) = steal_or_throw(reinterpret_cast<PyObject*>(type)).release();
  return type;
}

template <typename... Fields>
nb::object create_record(PyTypeObject* type, Fields... fields) {
  nb::object record = steal_or_throw(PyStructSequence_New(type));
  Py_ssize_t index = 0;
  (PyStructSequence_SetItem(record.ptr(), index++, fields.release().ptr()), ...);
  return record;
}

nb::object convert_ttl(Duration ttl) {
  if (ttl == Duration::zero()) return nb::none();
  return nb::float_(std::chrono::duration<double>(ttl).count());
}

}  // namespace

void bind_record_types(nb::module_& module) {
  static PyStructSequence_Field fields[] = {
      {"key"}, {"version"}, {"size"}, {"ttl", "The remaining time to live in seconds, or None."}, {"is_evictable"}, {}};
  static PyStructSequence_Desc blob_info = {"coblob.BlobInfo", "The result of Client.stat.", fields + 1, 3};
  // The later fields are only attributes, so that each record unpacks into three variables.
  static PyStructSequence_Desc list_entry = {"coblob.ListEntry", "One result of Client.list.", fields, 3};
  blob_info_type = bind_record_type(module, "BlobInfo", blob_info);
  list_entry_type = bind_record_type(module, "ListEntry", list_entry);
  static PyStructSequence_Field event_fields[] = {
      {"key"}, {"version"}, {"is_deleted"}, {"is_gap", "Events may be missing here, so list the prefix again."}, {}};
  static PyStructSequence_Desc event = {"coblob.SubscriptionEvent", "One event of a Subscription.", event_fields, 4};
  event_type = bind_record_type(module, "SubscriptionEvent", event);
  static PyStructSequence_Field entry_fields[] = {{"key"}, {"size"}, {}};
  static PyStructSequence_Desc entry = {"coblob.DatasetEntry", "One result of DatasetSnapshot.list.", entry_fields, 2};
  dataset_entry_type = bind_record_type(module, "DatasetEntry", entry);
  static PyStructSequence_Field pin_fields[] = {
      {"name"}, {"generation"}, {"ttl", "The remaining time to live in seconds."}, {}};
  static PyStructSequence_Desc pin = {"coblob.PinInfo", "One result of Dataset.list_pins.", pin_fields, 3};
  pin_info_type = bind_record_type(module, "PinInfo", pin);
  static PyStructSequence_Field policy_fields[] = {
      {"prefix"}, {"quota", "In bytes, or None."}, {"is_evictable"}, {"used_bytes"}, {"evictable_bytes"}, {}};
  static PyStructSequence_Desc policy = {"coblob.PolicyInfo", "One result of Client.list_policies.", policy_fields, 5};
  policy_info_type = bind_record_type(module, "PolicyInfo", policy);
}

nb::object convert_view(View&& view) { return steal_or_throw(wrap_view(std::move(view))); }

nb::list convert_views(std::vector<Result<View>> results, const KeyList& keys) {
  nb::list views;
  for (size_t index = 0; index < results.size(); ++index) {
    Result<View>& result = results[index];
    if (!result && result.get_status() != Status::kNotFound) throw_error(result, keys.get_object(index));
    views.append(result ? convert_view(std::move(*result)) : nb::none());
  }
  return views;
}

nb::object convert_event(const SubscriptionEvent& event, bool is_text_key) {
  return create_record(event_type, decode_key(event.key, is_text_key), nb::int_(event.version),
                       nb::bool_(event.is_deleted), nb::bool_(event.is_gap));
}

nb::object convert_blob_info(const BlobInfo& info) {
  return create_record(blob_info_type, nb::int_(info.version), nb::int_(info.size), convert_ttl(info.ttl),
                       nb::bool_(info.is_evictable));
}

nb::object convert_listed_key(const ListedKey& listed, bool is_text_key) {
  return create_record(list_entry_type, decode_key(listed.key, is_text_key), nb::int_(listed.version),
                       nb::int_(listed.size), convert_ttl(listed.time_to_live), nb::bool_(listed.is_evictable.value));
}

nb::object convert_dataset_entry(const DatasetEntry& entry, bool is_text_key) {
  return create_record(dataset_entry_type, decode_key(entry.key, is_text_key), nb::int_(entry.size));
}

nb::object convert_pin_info(const PinInfo& pin) {
  return create_record(pin_info_type, decode_key(pin.name, /*is_text=*/true), nb::int_(pin.generation),
                       convert_ttl(pin.ttl));
}

nb::object convert_policy_info(const PolicyInfo& info) {
  const nb::object quota = info.policy.quota_bytes != 0 ? nb::object(nb::int_(info.policy.quota_bytes)) : nb::none();
  return create_record(policy_info_type, decode_key(info.prefix, /*is_text=*/true), quota,
                       nb::bool_(info.policy.is_evictable), nb::int_(info.used_bytes), nb::int_(info.evictable_bytes));
}

nb::object convert_admin_reply(const std::string& reply) { return nb::module_::import_("json").attr("loads")(reply); }

}  // namespace coblob::python
