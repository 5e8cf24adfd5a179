#include "bench/machine.h"

#include <cmath>

namespace coblob::bench {
namespace {

// Returns the weights of the ranks first_rank, first_rank + stride and so on, below end_rank.
std::vector<double> list_zipf_weights(uint64_t first_rank, uint64_t end_rank, uint64_t stride, double exponent) {
  std::vector<double> weights;
  for (uint64_t rank = first_rank; rank < end_rank; rank += stride) {
    weights.push_back(std::pow(static_cast<double>(rank + 1), -exponent));
  }
  return weights;
}

double sum_weights(const std::vector<double>& weights) { return std::reduce(weights.begin(), weights.end()); }

}  // namespace

Machine::Machine(Workload workload, Options options, uint32_t first_node)
    : workload_(std::move(workload)),
      options_(std::move(options)),
      first_node_(first_node),
      nodes_(options_.sockets.size()),
      workers_(nodes_.size() * workload_.workers_per_node),
      row_counts_(workload_.node_count * workload_.groups.size()),
      lost_flags_(workload_.node_count) {
  for (uint32_t group_index = 0; group_index < workload_.groups.size(); ++group_index) {
    layouts_.emplace_back(workload_, group_index);
  }
  for (uint32_t node = 0; node < workload_.node_count; ++node) {
    for (uint32_t group_index = 0; group_index < layouts_.size(); ++group_index) {
      get_row_count(node, group_index) = layouts_[group_index].get_initial_row_count(node);
      if (has_node(node)) add_access(node, layouts_[group_index]);
    }
  }
}

void Machine::add_access(uint32_t node, const GroupLayout& layout) {
  const Group& group = layout.get_group();
  std::vector<BlobId> blobs = layout.list_readable_blobs(node);
  if (group.creates_keys) std::ranges::reverse(blobs);
  GroupAccess& access = accesses_.emplace_back(blobs, workload_.workers_per_node);
  if (!blobs.empty()) {
    access.read_ranks = get_zipf_distribution(blobs.size(), group.zipf_exponent);
    access.reads_per_second = group.reads_per_second_per_node;
  }
  if (group.writes_per_second > 0 && layout.is_writer_node(node)) plan_writes(node, layout, access);
}

void Machine::plan_writes(uint32_t node, const GroupLayout& layout, GroupAccess& access) {
  const Group& group = layout.get_group();
  const double exponent = group.write_zipf_exponent;
  const uint64_t row_count = layout.get_initial_row_count(node);
  double share = 1.0 / workload_.get_writer_count(group);
  if (layout.is_written_by_all_nodes()) {
    access.write_targets = get_zipf_distribution(group.blob_count, exponent);
  } else if (group.creates_keys) {
    share = static_cast<double>(row_count) / static_cast<double>(group.blob_count);
  } else if (group.is_per_node) {
    access.write_targets = get_zipf_distribution(row_count, exponent);
  } else {
    const std::vector<double> weights = list_zipf_weights(get_blob_index(layout.get_blob(node, 0)), group.blob_count,
                                                          workload_.get_writer_count(group), exponent);
    access.write_targets = std::make_shared<IndexDistribution>(weights);
    share = sum_weights(weights) / sum_weights(list_zipf_weights(0, group.blob_count, 1, exponent));
  }
  access.writes_per_second = group.writes_per_second * share;
}

std::shared_ptr<const IndexDistribution> Machine::get_zipf_distribution(uint64_t count, double exponent) {
  auto& distribution = zipf_distributions_[{count, exponent}];
  if (!distribution) distribution = std::make_shared<IndexDistribution>(list_zipf_weights(0, count, 1, exponent));
  return distribution;
}

}  // namespace coblob::bench
