#include "label.h"

#include "protocol/node_components.h"

namespace coblob::protocol {

Result<CommandProgress> Node::set_label(Time now) {
  Context& context = components_->context;
  context.now = now;
  if (!context.is_feature_enabled(kLabelVersion))
    return Outcome(Status::kInvalidArgument, "labels need `coblob upgrade finalize`");
  own_label = context.config.id;
  components_->router.multicast_message(context.map.get_roster().to_vector(), LabelNotice{own_label});
  components_->metadata.sync.propose_entry({EntryKind::kLabel});
  return CommandProgress{true, absl::StrCat(own_label)};
}

}  // namespace coblob::protocol
