#include "etcd/metadata_client.h"

#include "etcd/operations.h"
#include "etcd/swap_batcher.h"

namespace coblob::etcd {
namespace {

// The newest items of the endpoints that have answered. Revisions of different histories are not comparable.
class EndpointSurvey {
 public:
  void add_answer(const NewestItem& answer) {
    ++answer_count_;
    if (answer.item.revision == 0) return;
    const auto vote =
        std::ranges::find_if(votes_, [&](const Vote& entry) { return entry.newest.history == answer.history; });
    if (vote == votes_.end()) return votes_.push_back({answer, 1});
    ++vote->endpoint_count;
    if (answer.item.revision > vote->newest.item.revision) vote->newest = answer;
  }

  // A majority includes a current endpoint if only one is outdated, and does not wait for a silent minority. If the
  // answers differ in their history, only a majority for one of them ends the survey early.
  bool is_decided(size_t endpoint_count) const {
    return !votes_.empty() &&
           2 * (votes_.size() == 1 ? answer_count_ : get_leading_vote().endpoint_count) > endpoint_count;
  }

  NewestItem select_newest_item() const { return votes_.empty() ? NewestItem() : get_leading_vote().newest; }

 private:
  struct Vote {
    NewestItem newest;
    size_t endpoint_count = 0;
  };

  // The history that answered first wins a tie.
  const Vote& get_leading_vote() const { return *std::ranges::max_element(votes_, {}, &Vote::endpoint_count); }

  std::vector<Vote> votes_;
  size_t answer_count_ = 0;
};

}  // namespace

struct MetadataClient::Components {
  Components(asio::io_context& io_context, EtcdOptions etcd_options)
      : options(std::move(etcd_options)), gateway(io_context, options), batcher(io_context, options, gateway) {}

  const EtcdOptions options;
  const std::string allocation_token = draw_token();
  Gateway gateway;
  SwapBatcher batcher;
};

MetadataClient::MetadataClient(asio::io_context& io_context, EtcdOptions options)
    : components_(std::make_unique<Components>(io_context, std::move(options))) {}

MetadataClient::~MetadataClient() = default;

void MetadataClient::select_newest_endpoint(const std::string& preferred_key, Callback<NewestItem> callback) {
  const EtcdOptions& options = components_->options;
  const auto survey = std::make_shared<EndpointSurvey>();
  components_->gateway.run_operation<NewestItem>(
      [&options, preferred_key](Endpoint& endpoint) { return read_newest_item(endpoint, options, preferred_key); },
      [&options, survey](const NewestItem& answer) {
        survey->add_answer(answer);
        return survey->is_decided(options.endpoints.size());
      },
      options.read_hedge_delay,
      [this, survey, callback = std::move(callback)](const std::optional<NewestItem>& answer) {
        const NewestItem newest = survey->select_newest_item();
        components_->gateway.prefer_endpoint(newest.endpoint_url);
        callback(answer ? std::optional(newest) : std::nullopt);
      });
}

void MetadataClient::allocate_node_id(const std::string& node_name, const std::string& preferred_key,
                                      Callback<NodeIdAllocation> callback) {
  auto increment_counter = [this, node_name, callback = std::move(callback)](const std::optional<NewestItem>& witness) {
    if (!witness) return callback(std::nullopt);
    const EtcdOptions& options = components_->options;
    const AllocationProof proof{node_name, components_->allocation_token};
    // A duplicate request would skip a number, so the next endpoint is tried only after a timeout.
    components_->gateway.run_operation<NodeIdAllocation>(
        [&options, item = *witness, proof](Endpoint& endpoint) {
          return increment_node_counter(endpoint, options, item, proof);
        },
        [](const NodeIdAllocation& /*allocation*/) { return true; }, options.write_timeout, callback);
  };
  select_newest_endpoint(preferred_key, std::move(increment_counter));
}

void MetadataClient::initialize_node_counter(NodeId last_node_id, Callback<HistoryId> callback) {
  const EtcdOptions& options = components_->options;
  components_->gateway.run_operation<HistoryId>(
      [&options, last_node_id](Endpoint& endpoint) {
        return etcd::initialize_node_counter(endpoint, options, last_node_id);
      },
      [](const HistoryId& /*history*/) { return true; }, options.write_timeout, std::move(callback));
}

void MetadataClient::read_metadata(Revision since_revision, const MetadataGuard& guard,
                                   Callback<MetadataChanges> callback) {
  const EtcdOptions& options = components_->options;
  components_->gateway.run_operation<MetadataChanges>(
      [&options, since_revision, guard](Endpoint& endpoint) {
        return read_changes(endpoint, options, since_revision, guard);
      },
      [guard](const MetadataChanges& changes) {
        return changes.history == guard.history && !changes.lacks_allocation_proof &&
               changes.find_item(guard.witness_key).revision >= guard.witness_revision;
      },
      options.read_hedge_delay, std::move(callback));
}

void MetadataClient::swap_metadata(MetadataItem item, const MetadataGuard& guard, Callback<SwapResult> callback) {
  components_->batcher.queue_swap(std::move(item), guard, std::move(callback));
}

void MetadataClient::read_space_alarm(Callback<bool> callback) {
  const EtcdOptions& options = components_->options;
  components_->gateway.run_operation<bool>(
      [&options](Endpoint& endpoint) { return etcd::read_space_alarm(endpoint, options); },
      [](bool /*has_alarm*/) { return true; }, options.read_timeout, std::move(callback));
}

const std::string& MetadataClient::get_last_error() const { return components_->gateway.get_last_error(); }

}  // namespace coblob::etcd
