#pragma once

#include <map>
#include <set>

#include "protocol/metadata/greeting.h"
#include "protocol/metadata/metadata_sync.h"

namespace coblob::protocol {

// Asks which daemons listen at some addresses. That needs no node ID, which two branches of the log can both have used.
class AddressSurvey {
 public:
  struct Answer {
    ProbeResult::State state = ProbeResult::State::kSilent;
    uint32_t wire_version = 0;
    std::optional<Greeting> greeting;
  };

  explicit AddressSurvey(Context& context) : context_(context) {}

  // Abandons the previous survey.
  void start_survey(const std::set<std::string>& addresses);
  bool is_complete() const { return unprobed_addresses_.empty() && pending_probe_count_ == 0; }
  const std::map<std::string, Answer>& get_answers() const { return answers_; }  // By address.
  // True if the incarnation with record has answered at its address, as a node of the cluster of this node's log.
  bool has_answered(const NodeRecord& record) const;

 private:
  void continue_probes();

  Context& context_;
  uint64_t survey_id_ = 0;
  std::vector<std::string> unprobed_addresses_;
  size_t pending_probe_count_ = 0;
  std::map<std::string, Answer> answers_;
};

}  // namespace coblob::protocol
