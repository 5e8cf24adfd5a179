#include "bench/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "bench/field_reader.h"
#include "bench/random_faults.h"
#include "bench/workload_override.h"
#include "platform/system_error.h"

namespace coblob::bench {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMaxFileSize = 1 << 20;
constexpr int64_t kMaxNodeCount = 10'000;
constexpr int64_t kMaxWorkersPerNode = 1024;
constexpr size_t kMaxGroupCount = 100;
constexpr int64_t kMaxBlobCount = 100'000'000;
constexpr double kMaxSeconds = 86'400;
constexpr double kMaxMilliseconds = 3'600'000;
constexpr double kMaxRate = 1e9;
constexpr double kMaxZipfExponent = 100;

uint32_t parse_reader_node_count(const Field& field, const Group& group, uint32_t node_count) {
  const int64_t minimum = group.reads_per_second_per_node > 0 ? 1 : 0;
  const int64_t count = field.get_node().value_exact<int64_t>().value_or(-1);
  if (count < minimum || count >= node_count) {
    field.throw_mismatch(fmt::format("\"all\" or an integer from {} to nodes - 1 = {}", minimum, node_count - 1));
  }
  return count;
}

void parse_optional_group_fields(const Field& table, Group& group) {
  if (auto field = table.find_member("zipf_exponent")) group.zipf_exponent = field->get_number(0, kMaxZipfExponent);
  if (auto field = table.find_member("write_zipf_exponent")) {
    group.write_zipf_exponent = field->get_number(0, kMaxZipfExponent);
  }
  if (auto field = table.find_member("write_mode")) {
    group.creates_keys = field->get_choice_index(std::array{"overwrite"sv, "create"sv}) == 1;
  }
  if (auto field = table.find_member("read_mode")) {
    group.copies_values = field->get_choice_index(std::array{"view"sv, "copy"sv}) == 1;
  }
  if (auto field = table.find_member("read_consistency")) {
    group.is_linearizable = field->get_choice_index(std::array{"default"sv, "linearizable"sv}) == 1;
  }
  if (auto field = table.find_member("burst_period_ms")) {
    group.burst_period = field->get_duration(kMillisecond, 0, kMaxMilliseconds);
  }
  if (auto field = table.find_member("view_hold_ms")) {
    group.view_hold_time = field->get_duration(kMillisecond, 0, kMaxMilliseconds);
    if (group.copies_values && group.view_hold_time > 0) field->throw_error("requires read_mode = \"view\"");
  }
  if (auto field = table.find_member("preload_cache")) group.preload_cache = field->get_boolean();
  if (auto field = table.find_member("subscribe")) {
    group.is_subscribed = field->get_boolean();
    if (group.is_subscribed && group.reader_node_count.value_or(1) != 1)
      field->throw_error("requires reader_nodes = 1 or \"all\", because a key names only one reader");
  }
}

void parse_cache_node_blob_count(const Field& field, const Workload& workload, Group& group) {
  if (group.is_on_cache_nodes || group.creates_keys || group.is_subscribed || !group.reader_node_count)
    field.throw_error("requires overwritten blobs of storage nodes, with a number as reader_nodes and no subscribe");
  group.cache_node_blob_count =
      field.get_integer(0, static_cast<int64_t>(group.blob_count / workload.storage_node_count));
}

Group parse_group(const Field& table, const Workload& workload) {
  table.check_member_keys({"name", "blob_count", "blob_count_per_node", "size_bytes", "zipf_exponent",
                           "write_zipf_exponent", "reader_nodes", "reads_per_second_per_node", "writes_per_second",
                           "writes_per_second_per_node", "write_mode", "burst_period_ms", "read_mode", "view_hold_ms",
                           "read_consistency", "preload_cache", "subscribe", "node_role", "cache_node_blob_count"});
  Group group;
  group.name = table.get_member("name").get_name();
  if (auto field = table.find_member("node_role")) {
    group.is_on_cache_nodes = field->get_choice_index(std::array{"storage"sv, "cache"sv}) == 1;
    if (workload.get_writer_count(group) < 2) field->throw_error("requires cache_nodes = 2 or more");
  }
  const uint32_t node_count = workload.get_writer_count(group);

  const auto [count, is_count_per_node] = table.get_either_member("blob_count", "blob_count_per_node");
  const int64_t count_factor = is_count_per_node ? node_count : 1;
  group.is_per_node = is_count_per_node;
  group.blob_count = count.get_integer(1, kMaxBlobCount / count_factor) * count_factor;

  const Field size = table.get_member("size_bytes");
  size.check_member_keys({"min", "max"});
  group.min_size = size.get_member("min").get_integer(0, kMaxValueSize);
  group.max_size = size.get_member("max").get_integer(static_cast<int64_t>(group.min_size), kMaxValueSize);

  group.reads_per_second_per_node = table.get_member("reads_per_second_per_node").get_number(0, kMaxRate);
  const auto [rate, is_rate_per_node] = table.get_either_member("writes_per_second", "writes_per_second_per_node");
  group.writes_per_second = rate.get_number(0, kMaxRate) * (is_rate_per_node ? node_count : 1);

  const Field readers = table.get_member("reader_nodes");
  if (readers.get_node().value<std::string_view>() != "all") {
    group.reader_node_count = parse_reader_node_count(readers, group, node_count);
  }
  parse_optional_group_fields(table, group);
  if (auto field = table.find_member("cache_node_blob_count")) parse_cache_node_blob_count(*field, workload, group);
  return group;
}

std::vector<Group> parse_groups(const Field& array, const Workload& workload) {
  const std::vector<Field> tables = array.get_elements();
  if (tables.empty() || tables.size() > kMaxGroupCount) {
    array.throw_error(fmt::format("must have 1 to {} elements, but has {}", kMaxGroupCount, tables.size()));
  }
  std::vector<Group> groups;
  for (const Field& table : tables) {
    Group group = parse_group(table, workload);
    if (std::ranges::count(groups, group.name, &Group::name) != 0) table.get_member("name").throw_mismatch("unique");
    groups.push_back(std::move(group));
  }
  return groups;
}

FaultKind parse_fault_kind(const Field& field) {
  return static_cast<FaultKind>(field.get_choice_index(kFaultKindNames));
}

std::vector<uint32_t> parse_fault_nodes(const Field& array, FaultKind kind, const Workload& workload) {
  const uint32_t node_count = workload.node_count;
  std::vector<uint32_t> nodes;
  if (array.get_node().value<std::string_view>() == "all") {
    while (nodes.size() < node_count) nodes.push_back(nodes.size());
  } else if (array.get_node().value<std::string_view>() == "cache") {
    for (uint32_t node = workload.storage_node_count; node < node_count; ++node) nodes.push_back(node);
  } else {
    if (!array.get_node().is_array()) array.throw_mismatch("\"all\", \"cache\" or an array of node indices");
    for (const Field& element : array.get_elements()) {
      const uint32_t node = element.get_integer(0, node_count - 1);
      if (std::ranges::count(nodes, node) != 0) element.throw_mismatch("unique");
      nodes.push_back(node);
    }
  }
  if (is_link_fault(kind) && nodes.size() != 2) array.throw_error("must list the two ends of the link");
  if (is_etcd_fault(kind) != nodes.empty()) {
    array.throw_error(
        fmt::format("must {}be empty for kind = \"{}\"", nodes.empty() ? "not " : "", get_fault_kind_name(kind)));
  }
  return nodes;
}

// Parses the fields that depend on fault.kind, and refuses those of other kinds.
void parse_fault_parameters(const Field& table, Fault& fault) {
  const auto parse_parameter = [&](FaultKind kind, std::string_view key, cluster::ParameterRange range, double& value) {
    if (fault.kind == kind) {
      value = table.get_member(key).get_number(range.minimum, range.maximum);
    } else if (auto field = table.find_member(key)) {
      field->throw_error(fmt::format("requires kind = \"{}\"", get_fault_kind_name(kind)));
    }
  };
  cluster::BandwidthLimit& limit = fault.bandwidth_limit;
  parse_parameter(FaultKind::kLimitBandwidth, "mbit_per_second", cluster::kMbitPerSecondRange, limit.mbit_per_second);
  if (table.find_member("queue_ms")) {
    parse_parameter(FaultKind::kLimitBandwidth, "queue_ms", cluster::kQueueMsRange, limit.queue_ms);
  }
  if (table.find_member("packet_overhead_bytes")) {
    parse_parameter(FaultKind::kLimitBandwidth, "packet_overhead_bytes", cluster::kPacketOverheadBytesRange,
                    limit.packet_overhead_bytes);
  }
  parse_parameter(FaultKind::kPacketLoss, "percent", cluster::kLossPercentRange, fault.loss_percent);
  parse_parameter(FaultKind::kSlowCpu, "cores", cluster::kCoreCountRange, fault.core_count);
  parse_parameter(FaultKind::kDelay, "delay_ms", {0, 60'000}, fault.delay_ms);
}

Fault parse_fault(const Field& table, const Workload& workload) {
  table.check_member_keys({"kind", "at_seconds", "duration_seconds", "nodes", "mbit_per_second", "queue_ms",
                           "packet_overhead_bytes", "percent", "cores", "delay_ms"});
  Fault fault;
  fault.kind = parse_fault_kind(table.get_member("kind"));
  parse_fault_parameters(table, fault);
  const Field start = table.get_member("at_seconds");
  fault.start = start.get_duration(kSecond, 0, kMaxSeconds);
  if (fault.start >= workload.duration) {
    start.throw_mismatch(fmt::format("below the workload's duration_seconds = {}", to_seconds(workload.duration)));
  }
  const Nanoseconds duration = table.get_member("duration_seconds").get_duration(kSecond, 0, kMaxSeconds);
  fault.end = std::min(fault.start + duration, workload.duration);
  if (!is_etcd_fault(fault.kind) || table.find_member("nodes")) {
    fault.nodes = parse_fault_nodes(table.get_member("nodes"), fault.kind, workload);
  }
  return fault;
}

RandomFaultOptions parse_random_fault_options(const Field& table) {
  table.check_member_keys({"mean_gap_seconds", "duration_seconds", "kinds"});
  RandomFaultOptions options;
  options.mean_gap = table.get_member("mean_gap_seconds").get_duration(kSecond, 0.5, kMaxSeconds);
  const Field duration = table.get_member("duration_seconds");
  duration.check_member_keys({"min", "max"});
  options.min_duration = duration.get_member("min").get_duration(kSecond, 0, kMaxSeconds);
  options.max_duration =
      duration.get_member("max").get_duration(kSecond, to_seconds(options.min_duration), kMaxSeconds);
  if (auto kinds = table.find_member("kinds")) {
    for (const Field& element : kinds->get_elements()) options.kinds.push_back(parse_fault_kind(element));
    if (options.kinds.empty()) kinds->throw_error("must not be empty");
  } else {
    // kDelay is not a default, because its emulator forwards every packet of the whole run.
    for (size_t index = 0; index < static_cast<size_t>(FaultKind::kDelay); ++index)
      options.kinds.push_back(static_cast<FaultKind>(index));
  }
  return options;
}

std::vector<Fault> parse_faults(const Field& root, const Workload& workload) {
  std::vector<Fault> faults;
  if (auto table = root.find_member("random_faults")) {
    faults = generate_random_faults(workload, parse_random_fault_options(*table));
  }
  if (auto array = root.find_member("fault")) {
    for (const Field& table : array->get_elements()) faults.push_back(parse_fault(table, workload));
  }
  std::ranges::stable_sort(faults, {}, &Fault::start);
  return faults;
}

toml::table parse_document(std::string_view text, const std::string& file_name) {
  try {
    return toml::parse(text, file_name);
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("{}:{}: invalid TOML: {}", file_name, error.source().begin.line, error.description()));
  }
}

std::string read_text(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxFileSize + 1, '\0');
  if (!file || file.read(text.data(), static_cast<std::streamsize>(text.size())).bad()) {
    throw_errno("cannot read the workload file " + path);
  }
  text.resize(file.gcount());
  if (text.size() > kMaxFileSize) {
    throw std::runtime_error(fmt::format("{}: a workload file is limited to {} bytes", path, kMaxFileSize));
  }
  return text;
}

// Replaces the field "extends" with those top-level fields of the named file that document lacks.
void merge_base_document(toml::table& document, const std::string& file_name) {
  const std::optional<Field> field = Field(document, file_name, "").find_member("extends");
  if (!field) return;
  const std::string path = std::filesystem::path(file_name).parent_path() / field->get_name();
  toml::table base = parse_document(read_text(path), path);
  if (base.contains("extends")) field->throw_error("names a file that itself extends another");
  document.erase("extends");
  for (auto&& [key, value] : base) document.insert(key, std::move(value));
}

}  // namespace

Workload parse_workload(std::string_view text, const std::string& file_name,
                        const std::vector<std::string>& overrides) {
  toml::table document = parse_document(text, file_name);
  merge_base_document(document, file_name);
  for (const std::string& assignment : overrides) apply_override(document, assignment);

  const Field root(document, file_name, "");
  root.check_member_keys({"name", "nodes", "cache_nodes", "workers_per_node", "warmup_seconds", "duration_seconds",
                          "seed", "tick_ms", "cache_bytes_per_node", "group", "fault", "random_faults"});
  Workload workload;
  workload.name = root.get_member("name").get_name();
  workload.node_count = workload.storage_node_count = root.get_member("nodes").get_integer(3, kMaxNodeCount);
  if (auto field = root.find_member("cache_nodes")) workload.node_count += field->get_integer(0, kMaxNodeCount);
  workload.workers_per_node = root.get_member("workers_per_node").get_integer(1, kMaxWorkersPerNode);
  workload.warmup = root.get_member("warmup_seconds").get_duration(kSecond, 0, kMaxSeconds);
  workload.duration = root.get_member("duration_seconds").get_duration(kSecond, 0.1, kMaxSeconds);
  workload.seed = root.get_member("seed").get_integer(INT64_MIN, INT64_MAX);
  if (auto field = root.find_member("tick_ms")) workload.tick = field->get_duration(kMillisecond, 0.001, 60'000);
  if (auto field = root.find_member("cache_bytes_per_node")) {
    workload.cache_bytes_per_node = field->get_integer(0, int64_t{1} << 44);
  }
  workload.groups = parse_groups(root.get_member("group"), workload);
  workload.faults = parse_faults(root, workload);
  workload.canonical_text = (std::ostringstream() << document).str();
  return workload;
}

Workload read_workload(const std::string& path, const std::vector<std::string>& overrides) {
  return parse_workload(read_text(path), path, overrides);
}

}  // namespace coblob::bench
