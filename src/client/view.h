// The construction of Views. The owner of a View is a pin or, with kPrivateOwnerTag set, private memory.
#pragma once

#include "base/value.h"
#include "coblob/client.h"
#include "mirror/reader.h"

namespace coblob::client {

struct ViewAccess {
  static uintptr_t get_owner(const View& view) { return view.fields_.owner; }
  using Fields = View::Fields;

  static View make_view(const Fields& fields) {
    View view;
    view.fields_ = fields;
    return view;
  }
  static Fields take_fields(View& view) { return std::exchange(view.fields_, {}); }
};

inline View make_pinned_view(const mirror::PinnedValue& value) {
  return ViewAccess::make_view({value.data, value.size, value.version, reinterpret_cast<uintptr_t>(value.pin)});
}

// Returns kUnavailable if the daemon must answer.
inline Result<View> make_lookup_result(mirror::LookupResult result, const mirror::PinnedValue& value) {
  if (result == mirror::LookupResult::kFound) [[likely]]
    return {make_pinned_view(value), value.version};
  if (result == mirror::LookupResult::kAbsent) return Outcome(Status::kNotFound, value.version);
  return Outcome(Status::kUnavailable);
}
// Repeats a lookup that gave kPinRefused, and returns a private copy or the failure of make_lookup_result.
// If earlier_view, a view of the same key, has the cached version, the result is moved from it instead.
Result<View> copy_cached_value(mirror::MirrorReader& reader, mirror::HashedKey key, mirror::LookupOptions options,
                               View* earlier_view = nullptr);

// Returns view if it is a private copy. Otherwise releases its pin, so that the next lookup can take that one.
View keep_private_copy(View view);

// value is from a PrivateAllocator.
View make_value_view(Value value, Version version);
View copy_to_view(ByteSpan bytes, Version version);

// Throws std::system_error.
View load_file_to_view(int descriptor, size_t size, Version version);

}  // namespace coblob::client
