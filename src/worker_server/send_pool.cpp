#include "worker_server/send_pool.h"

#include <unistd.h>

#include <asio/post.hpp>

#include "worker_server/channel.h"

namespace coblob::worker_server {
namespace {

constexpr size_t kSendThreadCount = 2;
// For fewer sends, the wake-up of another thread costs as much time as it saves.
constexpr size_t kMinSendsPerJob = 8;

}  // namespace

SendPool::SendPool(asio::io_context& io_context, int nice_increment)
    : io_context_(io_context), nice_increment_(nice_increment), threads_(kSendThreadCount) {}

void SendPool::start_sends(std::span<const std::shared_ptr<Channel>> channels) {
  if (is_stopped_ || channels.size() < kMinSendsPerJob) return;
  std::vector<std::shared_ptr<Channel>> senders;
  std::ranges::copy_if(channels, std::back_inserter(senders), &Channel::can_detach_output);
  std::span remainder(senders);
  for (size_t job_count = std::min(senders.size() / kMinSendsPerJob, kSendThreadCount); job_count > 0; --job_count) {
    const size_t send_count = remainder.size() / job_count;
    start_job(remainder.first(send_count));
    remainder = remainder.subspan(send_count);
  }
}

void SendPool::start_job(std::span<const std::shared_ptr<Channel>> channels) {
  const auto job = jobs_.emplace(jobs_.end());
  job->reserve(channels.size());
  for (const std::shared_ptr<Channel>& channel : channels) job->push_back({channel, channel->detach_output()});
  auto finish = lifetime_.guard([this, job] {
    if (!is_stopped_) finish_job(job);
  });
  asio::post(threads_, [this, sends = std::span(*job), finish = std::move(finish)]() mutable {
    // On Linux, this changes only the calling thread.
    [[maybe_unused]] thread_local const int nice_value = nice(nice_increment_);
    for (Send& send : sends) send.output.send_bytes();
    asio::post(io_context_, std::move(finish));
  });
}

void SendPool::finish_job(Jobs::iterator job) {
  for (Send& send : *job) send.channel->reattach_output(std::move(send.output));
  jobs_.erase(job);
}

void SendPool::stop() {
  is_stopped_ = true;
  threads_.join();
  while (!jobs_.empty()) finish_job(jobs_.begin());
}

}  // namespace coblob::worker_server
