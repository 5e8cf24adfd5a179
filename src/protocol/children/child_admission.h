#pragma once

#include "protocol/children/child_operations.h"
#include "protocol/children/parent_sample.h"

namespace coblob::protocol {

// Admits children, starts and ends their service, and passes on the items of their frames.
class ChildAdmission {
 public:
  ChildAdmission(Context& context, ChildStreams& streams, ChildOperations& operations, ValueAllocator& allocator)
      : context_(context), streams_(streams), operations_(operations), allocator_(allocator) {}

  // Returns false if the frame is malformed. The caller then closes the stream.
  bool receive_frame(StreamId stream, ByteSpan bytes);
  void handle_closed_stream(StreamId stream);
  void record_peer_load(NodeId peer, const ParentLoad& load) {
    if (!context_.health.is_weak(peer)) sample_.record_load(peer, load);
  }
  // Tells all children to move to other parents, and refuses new ones.
  void dismiss_children();
  // The same, for a node that has stopped its operations.
  void stop_service();
  // True once no child has a write in progress here, or can have one on its way.
  bool is_dismissal_finished() const;
  void run_timers();

 private:
  struct StartingChild {
    Time start_time;
    std::optional<uint64_t> min_revision;
  };

  // Returns the child, or nullopt if request was refused.
  std::optional<ChildIndex> admit_child(StreamId stream, const AdmissionRequest& request);
  std::string find_refusal(const AdmissionRequest& request) const;
  bool has_lost_shard() const;
  // Returns why another node would be a better parent, or an empty string.
  std::string find_better_parent(const AdmissionRequest& request) const;
  std::vector<std::string> choose_candidates(const std::string& failure_domain);
  std::string suggest_parent(const AdmissionRequest& request);
  void update_load();
  void announce_shard_faults();
  bool handle_item(ChildIndex child, AdmissionRequest& /*request*/) { return !streams_.has_applied_frame(child, 1); }
  bool handle_item(ChildIndex child, StreamStart& start);
  bool handle_item(ChildIndex child, StreamEnd& end);
  template <typename Item>
  bool handle_item(ChildIndex child, Item& item);
  void end_service(ChildIndex child, ChildStreams::State state);
  bool has_current_records(StartingChild& child) const;

  Context& context_;
  ChildStreams& streams_;
  ChildOperations& operations_;
  ValueAllocator& allocator_;
  std::mt19937_64 random_ = context_.make_random_generator("child_admission");
  std::map<ChildIndex, StartingChild> starting_children_;
  uint64_t dismissal_number_ = 0;  // Each frame from this number on follows the Dismissal of its stream.
  bool is_stopped_ = false;
  bool is_weak_ = false;  // As the children know it.
  Time next_fault_count_time_ = kDistantPast;
  ShardFaultNotice shard_faults_;
  ParentSample sample_;
};

}  // namespace coblob::protocol
