#include "client/private_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pool/pool.hpp>
#include <cstring>
#include <mutex>
#include <optional>

#include "platform/shared_memory.h"

namespace coblob::client {
namespace {

constexpr size_t kValueAlignment = 64;
constexpr size_t kMinChunkSize = size_t{32} << 10;
constexpr size_t kMaxChunkSize = size_t{16} << 20;
constexpr size_t kMaxRetainedBytes = size_t{8} << 20;

// A UserAllocator of boost::pool, with one Mapping per allocation. The Mapping is stored before the returned address.
struct MappingAllocator {
  using size_type = size_t;
  using difference_type = ptrdiff_t;

  static char* malloc(size_t size) try {
    Mapping mapping = Mapping::map_anonymous(kValueAlignment + size);
    auto* address = reinterpret_cast<char*>(mapping.data());
    new (address) Mapping(std::move(mapping));
    return address + kValueAlignment;
  } catch (const std::exception&) {
    return nullptr;
  }
  static void free(char* address) {
    const Mapping mapping = std::move(*reinterpret_cast<Mapping*>(address - kValueAlignment));
  }
};

// Blocks of one size. Freed blocks beyond kMaxRetainedBytes return their whole pages to the kernel.
class BlockPool {
 public:
  explicit BlockPool(size_t block_size)
      : block_size_(block_size),
        pool_(block_size, std::max<size_t>(kMinChunkSize / block_size, 1), kMaxChunkSize / block_size) {}

  // Returns null on failure.
  void* allocate_block() {
    void* address = pool_.malloc();
    if (address == nullptr) return nullptr;
    used_bytes_ += block_size_;
    peak_bytes_ = std::max(peak_bytes_, used_bytes_);
    retained_bytes_ -= std::min(retained_bytes_, block_size_);
    return address;
  }

  void free_block(void* address) {
    if (retained_bytes_ < kMaxRetainedBytes) {
      retained_bytes_ += block_size_;
    } else {
      release_pages(address);
    }
    pool_.free(address);
    used_bytes_ -= block_size_;
  }

  bool is_empty_after_burst() const { return used_bytes_ == 0 && peak_bytes_ > kMaxRetainedBytes; }

 private:
  void release_pages(void* address) const {
    const auto page_size = static_cast<size_t>(sysconf(_SC_PAGESIZE));
    size_t size = block_size_;
    if (std::align(page_size, page_size, address, size) != nullptr)
      madvise(address, round_down(size, page_size), MADV_DONTNEED);
  }

  size_t block_size_;
  boost::pool<MappingAllocator> pool_;
  size_t used_bytes_ = 0;
  size_t peak_bytes_ = 0;
  size_t retained_bytes_ = 0;
};

// Blocks are aligned to kValueAlignment. The pools of std::pmr cannot be locked for a fork, and in libstdc++ 12 they
// crash after some failures of their upstream resource.
class PrivatePool final : public std::pmr::memory_resource {
 public:
  std::mutex mutex;

 private:
  void* do_allocate(size_t size, size_t /*alignment*/) override {
    const std::lock_guard lock(mutex);
    void* address =
        size > kMaxPooledBlockSize ? MappingAllocator::malloc(size) : get_block_pool(size)->allocate_block();
    if (address == nullptr) throw std::bad_alloc();
    used_bytes_ += size;
    peak_bytes_ = std::max(peak_bytes_, used_bytes_);
    return address;
  }
  void do_deallocate(void* address, size_t size, size_t /*alignment*/) override {
    const std::lock_guard lock(mutex);
    if (size > kMaxPooledBlockSize) {
      MappingAllocator::free(static_cast<char*>(address));
    } else {
      std::optional<BlockPool>& pool = get_block_pool(size);
      pool->free_block(address);
      if (pool->is_empty_after_burst()) pool.reset();
    }
    used_bytes_ -= size;
    if (used_bytes_ != 0 || std::exchange(peak_bytes_, 0) <= kMaxRetainedBytes) return;
    for (std::optional<BlockPool>& pool : block_pools_) pool.reset();
  }
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  // The result has a value.
  std::optional<BlockPool>& get_block_pool(size_t size) {
    const size_t block_size = std::bit_ceil(std::max(size, kValueAlignment));
    std::optional<BlockPool>& pool = block_pools_[std::countr_zero(block_size)];
    if (!pool) pool.emplace(block_size);
    return pool;
  }

  std::array<std::optional<BlockPool>, std::bit_width(kMaxPooledBlockSize)> block_pools_;
  size_t used_bytes_ = 0;
  size_t peak_bytes_ = 0;
};

// Socket buffers live as long as their client, so in the pool of the values they would prevent every release.
struct PrivatePools {
  // Never destroyed, because views and background threads may outlive static objects.
  static PrivatePools& get_instance() {
    alignas(PrivatePools) static std::array<std::byte, sizeof(PrivatePools)> storage;
    static auto* const pools = new (storage.data()) PrivatePools;
    return *pools;
  }

  PrivatePool values;
  PrivatePool socket_buffers;
};

class PrivateBuffer final : public ValueBuffer {
 public:
  explicit PrivateBuffer(size_t size)
      : ValueBuffer(static_cast<std::byte*>(get_pool().allocate(get_padded_size(size), kValueAlignment)), size) {
    std::memset(data() + size, 0, get_padded_size(size) - size);
  }
  ~PrivateBuffer() override { get_pool().deallocate(data(), get_padded_size(size()), kValueAlignment); }

 private:
  static PrivatePool& get_pool() { return PrivatePools::get_instance().values; }
  static size_t get_padded_size(size_t size) { return round_up(std::max<size_t>(size, 1), kValueAlignment); }
};

}  // namespace

MutableValue PrivateAllocator::allocate_value(size_t size) { return std::make_shared<PrivateBuffer>(size); }

Value copy_to_private_value(ByteSpan bytes) {
  MutableValue copy = PrivateAllocator().allocate_value(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), copy->data());
  return copy;
}

std::pmr::memory_resource* get_socket_buffer_resource() { return &PrivatePools::get_instance().socket_buffers; }

void lock_private_memory() {
  PrivatePools::get_instance().values.mutex.lock();
  PrivatePools::get_instance().socket_buffers.mutex.lock();
}

void unlock_private_memory() {
  PrivatePools::get_instance().socket_buffers.mutex.unlock();
  PrivatePools::get_instance().values.mutex.unlock();
}

}  // namespace coblob::client
