#include "etcd/metadata_client.h"

#include <random>

#include "etcd/gateway.h"
#include "etcd/operations.h"

namespace coblob::etcd {
namespace {

// A generator with a seed would repeat its numbers after the restore of a memory snapshot.
uint64_t draw_attempt_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

std::function<TransactionResult(Endpoint&)> make_attempt(const EtcdOptions& options, const MetadataCall& call) {
  return [&options, make_transaction = call.make_transaction](Endpoint& endpoint) {
    const uint64_t attempt_id = draw_attempt_id();
    TransactionResult result = post_transaction(endpoint, options, make_transaction(attempt_id));
    result.attempt_id = attempt_id;
    return result;
  };
}

struct RankedEndpoint {
  DataRank rank;
  const Endpoint* endpoint = nullptr;
};

struct EndpointSurvey {
  RankedEndpoint newest;  // The first answer wins a tie.
  size_t answer_count = 0;

  void add_answer(const RankedEndpoint& answer) {
    if (answer_count++ == 0 || answer.rank > newest.rank) newest = answer;
  }
  // A majority includes a current endpoint if only one is outdated, and does not wait for a silent minority.
  bool is_decided(size_t endpoint_count) const {
    return newest.rank != DataRank() && 2 * answer_count > endpoint_count;
  }
};

}  // namespace

struct MetadataClient::Components {
  Components(asio::io_context& io_context, EtcdOptions etcd_options)
      : options(std::move(etcd_options)), gateway(io_context, options) {}

  const EtcdOptions options;
  Gateway gateway;
};

MetadataClient::MetadataClient(asio::io_context& io_context, EtcdOptions options)
    : components_(std::make_unique<Components>(io_context, std::move(options))) {}

MetadataClient::~MetadataClient() = default;

void MetadataClient::run_transaction(const MetadataCall& call, Callback<TransactionResult> callback) {
  const EtcdOptions& options = components_->options;
  const Duration hedge_delay =
      is_write(call.make_transaction(/*attempt_id=*/1)) ? options.write_hedge_delay : options.read_hedge_delay;
  components_->gateway.run_operation<TransactionResult>(
      make_attempt(options, call),
      [is_expected = call.is_expected](const TransactionResult& result) { return !is_expected || is_expected(result); },
      hedge_delay, std::move(callback));
}

void MetadataClient::run_on_newest_endpoint(DataRanker rank_data, const MetadataCall& call,
                                            Callback<TransactionResult> callback) {
  const EtcdOptions& options = components_->options;
  Gateway& gateway = components_->gateway;
  const auto survey = std::make_shared<EndpointSurvey>();
  gateway.run_operation<RankedEndpoint>(
      [&options, rank_data = std::move(rank_data)](Endpoint& endpoint) {
        return RankedEndpoint{rank_data(std::bind_front(post_transaction, std::ref(endpoint), std::cref(options))),
                              &endpoint};
      },
      [&options, survey](const RankedEndpoint& answer) {
        survey->add_answer(answer);
        return survey->is_decided(options.endpoints.size());
      },
      options.read_hedge_delay,
      [&gateway, survey, attempt = make_attempt(options, call),
       callback = std::move(callback)](const std::optional<RankedEndpoint>& answer) {
        if (!answer) return callback(std::nullopt);
        gateway.prefer_endpoint(*survey->newest.endpoint);
        gateway.run_single_attempt<TransactionResult>(attempt, callback);
      });
}

void MetadataClient::read_space_alarm(Callback<bool> callback) {
  const EtcdOptions& options = components_->options;
  components_->gateway.run_single_attempt<bool>(
      [&options](Endpoint& endpoint) { return etcd::read_space_alarm(endpoint, options); }, std::move(callback));
}

const std::string& MetadataClient::get_last_error() const { return components_->gateway.get_last_error(); }

}  // namespace coblob::etcd
