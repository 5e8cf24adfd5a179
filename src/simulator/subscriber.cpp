#include "simulator/subscriber.h"

#include "simulator/object_format.h"

namespace coblob::simulator {

std::shared_ptr<Subscriber> Subscriber::subscribe(Cluster& cluster, DaemonProcess& daemon, const std::string& prefix) {
  auto subscriber = std::make_shared<Subscriber>(cluster, daemon, prefix);
  subscriber->start_subscription(/*is_resumed=*/false);
  return subscriber;
}

std::shared_ptr<Subscriber> Subscriber::resume_subscription(DaemonProcess& daemon) const {
  auto subscriber = std::make_shared<Subscriber>(cluster_, daemon, prefix_);
  subscriber->versions_ = versions_;
  subscriber->start_subscription(/*is_resumed=*/true);
  return subscriber;
}

void Subscriber::start_subscription(bool is_resumed) {
  const auto record_status = [this](Status status) {
    context_.write_trace("n{} client: subscription to {:?}: {}", daemon_.get_id(), prefix_, get_status_name(status));
    status_ = status;
    last_gap_time_ = context_.get_time();
  };
  daemon_.get_loop().post_handler([self = shared_from_this(), record_status, is_resumed](Time now) {
    self->id_ = self->daemon_.get_service().start_subscription(
        {self->prefix_, kDefaultTimeout, is_resumed}, now,
        [self, record_status](Status status) { record_status(status); },
        std::bind_front(&Subscriber::record_event, self));
  });
}

void Subscriber::unsubscribe() {
  if (!daemon_.is_running()) return;
  daemon_.get_loop().post_handler(
      [self = shared_from_this()](Time /*now*/) { self->daemon_.get_service().end_subscription(self->id_); });
}

void Subscriber::record_event(const ChangeEvent& event) {
  if (context_.is_tracing()) context_.write_trace("n{} client: {}", daemon_.get_id(), format_object(event));
  events_.push_back(event);
  if (event.is_gap()) {
    last_gap_time_ = context_.get_time();
    for (ShardId shard{}; shard < context_.config.node.cluster.shard_count; ++shard) {
      if (!context_.get_shard_keys(shard).empty())
        gap_terms_[shard] = cluster_.get_assignment(shard).update.record.term;
    }
    return;
  }
  ++context_.coverage.subscription_events;
  std::set<Version>& versions = versions_[context_.get_key_index(event.changed_key)];
  if (!event.changed_key.starts_with(prefix_) || versions.lower_bound(event.version) != versions.end()) {
    context_.report_violation("wrong_event", "the subscription of n{} to {:?} got {}, which is foreign or out of order",
                              daemon_.get_id(), prefix_, format_object(event));
  }
  if (const WriteRecord* write = find_unreported_write(&event)) {
    context_.report_violation("missed_event", "the subscription of n{} to {:?} got neither w{} nor a gap before {}",
                              daemon_.get_id(), prefix_, write->id, format_object(event));
  }
  versions.insert(event.version);
  cluster_.checker.check_event(event);
}

const WriteRecord* Subscriber::find_unreported_write(const ChangeEvent* later_event) const {
  if (has_ended() || !status_) return nullptr;
  for (const WriteRecord& write : cluster_.checker.get_writes()) {
    if (write.status != Status::kOk || write.start_time <= last_gap_time_ ||
        !context_.config.keys[write.request.key].starts_with(prefix_)) {
      continue;
    }
    if (later_event != nullptr && (write.version >= later_event->version ||
                                   context_.config.keys[write.request.key] != later_event->changed_key)) {
      continue;
    }
    const auto term = gap_terms_.find(context_.get_shard(write.request.key));
    if (term != gap_terms_.end() && write.version < make_version(term->second, 0)) continue;
    const auto versions = versions_.find(write.request.key);
    if (versions == versions_.end() || !versions->second.contains(write.version)) return &write;
  }
  return nullptr;
}

void Subscriber::check_completeness() {
  context_.poll_until([this] { return find_unreported_write() == nullptr; }, kDefaultTimeout);
  if (const WriteRecord* write = find_unreported_write()) {
    context_.report_violation("missed_event", "the subscription of n{} to {:?} got neither w{} nor a later gap",
                              daemon_.get_id(), prefix_, write->id);
  }
}

}  // namespace coblob::simulator
