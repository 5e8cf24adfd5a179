#include "client/view.h"

#include "client/private_memory.h"
#include "ipc/memory_file.h"

namespace coblob {
namespace client {
namespace {

constexpr uintptr_t kPrivateOwnerTag = 1;

// One of the two members holds the bytes.
struct PrivateOwner {
  Value value;
  Mapping mapping;
};

View make_private_view(std::unique_ptr<PrivateOwner> owner, ByteSpan bytes, Version version) {
  const auto address = reinterpret_cast<uintptr_t>(owner.release());
  return ViewAccess::make_view({bytes.data(), bytes.size(), version, address | kPrivateOwnerTag});
}

[[gnu::noinline]] void delete_private_owner(uintptr_t owner) {
  delete reinterpret_cast<PrivateOwner*>(owner & ~kPrivateOwnerTag);
}

}  // namespace

View make_value_view(Value value, Version version) {
  const ByteSpan bytes = value->get_bytes();
  auto owner = std::make_unique<PrivateOwner>();
  owner->value = std::move(value);
  return make_private_view(std::move(owner), bytes, version);
}

View copy_to_view(ByteSpan bytes, Version version) { return make_value_view(copy_to_private_value(bytes), version); }

View load_file_to_view(int descriptor, size_t size, Version version) {
  // With one mapping each, small values would exhaust vm.max_map_count long before the memory.
  if (size <= kMaxPooledBlockSize) {
    const MutableValue copy = PrivateAllocator().allocate_value(size);
    if (const std::error_code error = ipc::read_file_range(descriptor, 0, {copy->data(), size})) {
      throw std::system_error(error, "cannot read the value's memory file");
    }
    return make_value_view(copy, version);
  }
  auto owner = std::make_unique<PrivateOwner>();
  owner->mapping = Mapping::map_file(descriptor, size, Mapping::Access::kReadOnly);
  const ByteSpan bytes(owner->mapping.data(), size);
  return make_private_view(std::move(owner), bytes, version);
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
