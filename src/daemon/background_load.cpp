#include "daemon/background_load.h"

#include <asio/post.hpp>

namespace coblob::daemon {
namespace {

constexpr size_t kMaxAllocationsPerEvent = 1024;

}  // namespace

// Stands for a value until the load has ended, and has its bytes once the control thread has allocated them.
class BackgroundLoad::DeferredValue final : public ValueBuffer {
 public:
  explicit DeferredValue(size_t size) : ValueBuffer(nullptr, size) {}

  void allocate_bytes(ValueAllocator& allocator) {
    const MutableValue value = allocator.allocate_value(size());
    set_data(value->data());
    lock_.emplace(value);
  }
  const Value& get_value() const { return lock_->get_value(); }
  void prepare_pages(size_t end) const override { get_value()->prepare_pages(end); }

 private:
  std::optional<AddressLock> lock_;
};

class BackgroundLoad::DeferredAllocator final : public ValueAllocator {
 public:
  explicit DeferredAllocator(BackgroundLoad& load) : load_(load) {}

  MutableValue allocate_value(size_t size) override {
    return values_.emplace_back(std::make_shared<DeferredValue>(size));
  }
  void finish_allocations() override {
    load_.request_allocations(values_);
    values_.clear();
  }

 private:
  BackgroundLoad& load_;
  std::vector<std::shared_ptr<DeferredValue>> values_;
};

BackgroundLoad::BackgroundLoad(asio::io_context& io_context, ValueAllocator& allocator,
                               std::function<protocol::SavedState(ValueAllocator&)> load)
    : io_context_(io_context), allocator_(allocator) {
  std::packaged_task<protocol::SavedState()> task([this, load = std::move(load)] {
    DeferredAllocator deferred_allocator(*this);
    protocol::SavedState state = load(deferred_allocator);
    deferred_allocator.finish_allocations();
    for (protocol::SavedReplica& replica : state.replicas) {
      for (protocol::SavedBlob& blob : replica.blobs) {
        if (blob.value) blob.value = Value(static_cast<const DeferredValue&>(*blob.value).get_value());
      }
    }
    return state;
  });
  result_ = std::async(std::launch::async, [this, task = std::move(task)]() mutable {
    task();
    {
      const std::lock_guard lock(mutex_);
      is_finished_ = true;
    }
    wake_control_thread();
    return task.get_future().get();
  });
}

BackgroundLoad::~BackgroundLoad() {
  {
    const std::lock_guard lock(mutex_);
    is_cancelled_ = true;
    requested_values_ = {};
  }
  condition_.notify_all();
  if (result_.valid()) result_.wait();
}

void BackgroundLoad::wake_control_thread() {
  condition_.notify_all();
  asio::post(io_context_, wake_handler_);
}

void BackgroundLoad::request_allocations(std::span<const std::shared_ptr<DeferredValue>> values) {
  std::unique_lock lock(mutex_);
  if (!is_cancelled_) requested_values_ = values;
  lock.unlock();
  wake_control_thread();
  lock.lock();
  condition_.wait(lock, [this] { return requested_values_.empty(); });
  if (is_cancelled_) throw std::runtime_error("the load was cancelled");
}

void BackgroundLoad::allocate_requested_values() {
  std::unique_lock lock(mutex_);
  const size_t count = std::min(requested_values_.size(), kMaxAllocationsPerEvent);
  for (const auto& value : requested_values_.first(count)) value->allocate_bytes(allocator_);
  requested_values_ = requested_values_.subspan(count);
  const bool has_more_requests = !requested_values_.empty();
  lock.unlock();
  has_more_requests ? wake_control_thread() : condition_.notify_all();
}

protocol::SavedState BackgroundLoad::wait_for_state() {
  while (!is_finished_) {
    allocate_requested_values();
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_finished_ || !requested_values_.empty(); });
  }
  return result_.get();
}

}  // namespace coblob::daemon
