#include "client/view.h"

#include "client/private_memory.h"
#include "ipc/memory_file.h"

namespace coblob {
namespace client {
namespace {

constexpr uintptr_t kPrivateOwnerTag = 1;

[[gnu::noinline]] void delete_private_owner(uintptr_t owner) {
  delete reinterpret_cast<Value*>(owner & ~kPrivateOwnerTag);
}

}  // namespace

View make_value_view(Value value, Version version) {
  const ByteSpan bytes = value->get_bytes();
  const auto address = reinterpret_cast<uintptr_t>(new Value(std::move(value)));
  return ViewAccess::make_view({bytes.data(), bytes.size(), version, address | kPrivateOwnerTag});
}

View copy_to_view(ByteSpan bytes, Version version) { return make_value_view(copy_to_private_value(bytes), version); }

View keep_private_copy(View view) {
  if ((ViewAccess::get_owner(view) & kPrivateOwnerTag) == 0) view = {};
  return view;
}

Result<View> copy_cached_value(mirror::MirrorReader& reader, mirror::HashedKey key, mirror::LookupOptions options,
                               View* earlier_view) {
  options.is_transient = true;
  mirror::PinnedValue value;
  const mirror::LookupResult result = reader.find_value(key, options, value);
  Result<View> source = make_lookup_result(result, value);
  if (!source) return source;
  if (earlier_view != nullptr && earlier_view->version() == value.version)
    return {std::move(*earlier_view), value.version};
  reader.count_private_copy();
  return {copy_to_view(source->get_bytes(), value.version), value.version};
}

// The kernel charges the file's pages to the daemon's cgroup, so the view must not keep them.
View load_file_to_view(int descriptor, size_t size, Version version) {
  const MutableValue copy = PrivateAllocator().allocate_value(size);
  if (const std::error_code error = ipc::read_file_range(descriptor, 0, {copy->data(), size})) {
    throw std::system_error(error, "cannot read the value's memory file");
  }
  return make_value_view(copy, version);
}

}  // namespace client

[[gnu::hot]] void View::release_bytes(uintptr_t owner) noexcept {
  if ((owner & client::kPrivateOwnerTag) == 0) [[likely]] {
    mirror::release_view_pin(reinterpret_cast<mirror::Pin*>(owner));
  } else {
    client::delete_private_owner(owner);
  }
}

}  // namespace coblob
