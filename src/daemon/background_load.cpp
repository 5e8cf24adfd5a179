#include "daemon/background_load.h"

#include <asio/post.hpp>

namespace coblob::daemon {
namespace {

constexpr size_t kMaxAllocationsPerEvent = 1024;
constexpr size_t kMaxLoadStepsPerEvent = 512;
constexpr size_t kMaxLoadStepsPerRequest = 8 * kMaxLoadStepsPerEvent;

}  // namespace

// Stands for a value until its step is applied, and has its bytes once the control thread has allocated them.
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
    load_.run_request({steps_, values_});
    steps_.clear();
    values_.clear();
  }
  void add_step(protocol::LoadStep step) {
    if (protocol::SavedBlob* blob = protocol::find_step_blob(step); blob != nullptr && blob->value)
      blob->value = Value(static_cast<const DeferredValue&>(*blob->value).get_value());
    steps_.push_back(std::move(step));
    if (steps_.size() == kMaxLoadStepsPerRequest) finish_allocations();
  }

 private:
  BackgroundLoad& load_;
  std::vector<protocol::LoadStep> steps_;
  std::vector<std::shared_ptr<DeferredValue>> values_;
};

BackgroundLoad::BackgroundLoad(asio::io_context& io_context, ValueAllocator& allocator,
                               protocol::LoadStepSink apply_step, Load load)
    : io_context_(io_context), allocator_(allocator), apply_step_(std::move(apply_step)) {
  std::packaged_task<std::vector<protocol::LoadedCheckpoint>()> task([this, load = std::move(load)] {
    DeferredAllocator deferred_allocator(*this);
    auto checkpoints = load(deferred_allocator, std::bind_front(&DeferredAllocator::add_step, &deferred_allocator));
    deferred_allocator.finish_allocations();
    return checkpoints;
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
  cancel_load();
  if (result_.valid()) result_.wait();
}

void BackgroundLoad::cancel_load() {
  {
    const std::lock_guard lock(mutex_);
    is_cancelled_ = true;
    request_ = {};
  }
  condition_.notify_all();
}

void BackgroundLoad::wake_control_thread() {
  condition_.notify_all();
  asio::post(io_context_, wake_handler_);
}

void BackgroundLoad::run_request(Request request) {
  std::unique_lock lock(mutex_);
  if (!is_cancelled_) request_ = request;
  lock.unlock();
  wake_control_thread();
  lock.lock();
  condition_.wait(lock, [this] { return request_.is_empty(); });
  if (is_cancelled_) throw std::runtime_error("the load was cancelled");
}

void BackgroundLoad::continue_request() try {
  std::unique_lock lock(mutex_);
  auto& [steps, values] = request_;
  const size_t step_count = std::min(steps.size(), kMaxLoadStepsPerEvent);
  for (protocol::LoadStep& step : steps.first(step_count)) apply_step_(std::move(step));
  steps = steps.subspan(step_count);
  const size_t value_count = steps.empty() ? std::min(values.size(), kMaxAllocationsPerEvent) : 0;
  for (const auto& value : values.first(value_count)) value->allocate_bytes(allocator_);
  values = values.subspan(value_count);
  const bool is_done = request_.is_empty();
  lock.unlock();
  is_done ? condition_.notify_all() : wake_control_thread();
} catch (const std::exception&) {
  cancel_load();  // A step is lost, so the replicas must not be saved.
  throw;
}

std::vector<protocol::LoadedCheckpoint> BackgroundLoad::wait_for_result() {
  while (!is_finished_) {
    continue_request();
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_finished_ || !request_.is_empty(); });
  }
  return result_.get();
}

}  // namespace coblob::daemon
