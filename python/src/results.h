// Conversion of the results of coblob::Client to Python objects.
#pragma once

#include "arguments.h"
#include "base/operations.h"
#include "coblob/dataset.h"

namespace coblob::python {

void bind_record_types(nb::module_& module);

nb::object convert_view(View&& view);
// An absent key gives None, and any other failure throws.
nb::list convert_views(std::vector<Result<View>> results, const KeyList& keys);
nb::object convert_event(const SubscriptionEvent& event, bool is_text_key);
nb::object convert_blob_info(const BlobInfo& info);
nb::object convert_listed_key(const ListedKey& listed, bool is_text_key);
nb::object convert_dataset_entry(const DatasetEntry& entry, bool is_text_key);
nb::object convert_pin_info(const PinInfo& pin);
nb::object convert_policy_info(const PolicyInfo& info);
nb::object convert_admin_reply(const std::string& reply);

}  // namespace coblob::python
