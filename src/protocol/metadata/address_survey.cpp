#include "protocol/metadata/address_survey.h"

#include "base/codec.h"

namespace coblob::protocol {
namespace {

// Each probe is a handshake, and a machine that is off takes a timeout.
constexpr size_t kMaxPendingProbeCount = 64;

}  // namespace

void AddressSurvey::start_survey(const std::set<std::string>& addresses) {
  survey_id_ = context_.allocate_id();
  unprobed_addresses_.assign(addresses.begin(), addresses.end());
  pending_probe_count_ = 0;
  answers_.clear();
  continue_probes();
}

bool AddressSurvey::has_answered(const NodeRecord& record) const {
  const auto found = answers_.find(record.address);
  if (found == answers_.end() || !found->second.greeting) return false;
  const Greeting& greeting = *found->second.greeting;
  const uint64_t cluster_id = context_.log.get_cluster_id();
  return greeting.token == record.token &&
         (greeting.cluster_id == cluster_id || greeting.cluster_id == 0 || cluster_id == 0);
}

void AddressSurvey::continue_probes() {
  for (; !unprobed_addresses_.empty() && pending_probe_count_ < kMaxPendingProbeCount; unprobed_addresses_.pop_back()) {
    const std::string& address = unprobed_addresses_.back();
    ++pending_probe_count_;
    context_.environment.probe_address(address, [this, address, id = survey_id_](const ProbeResult& probe, Time now) {
      context_.now = now;
      if (id != survey_id_) return;
      --pending_probe_count_;
      Answer& answer = answers_[address] = {probe.state, probe.wire_version};
      if (probe.wire_version == kWireVersion)
        answer.greeting = decode_extensible_object<Greeting>(as_byte_span(probe.greeting));
      continue_probes();
    });
  }
}

}  // namespace coblob::protocol
