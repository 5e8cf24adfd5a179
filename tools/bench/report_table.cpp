#include "bench/report_table.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "bench/progress_printer.h"

namespace coblob::bench {
namespace {

constexpr size_t kMaxListedFaultCount = 20;
constexpr size_t kMaxListedOwnerCount = 3;

using Row = std::vector<std::string>;

// Divides value by factor until it has at most three digits before the point, and appends the matching unit.
std::string format_scaled(double value, double factor, std::initializer_list<const char*> units) {
  const auto* unit = units.begin();
  for (; value >= 999.5 && unit + 1 != units.end(); ++unit) value /= factor;
  const int precision = value == 0 || value >= 99.95 ? 0 : (value >= 9.995 ? 1 : 2);
  return fmt::format("{:.{}f}{}", value, precision, *unit);
}

std::string format_nanoseconds(double value) { return format_scaled(value, 1000, {" ns", " us", " ms", " s"}); }
std::string format_milliseconds(double value) { return format_nanoseconds(value * kMillisecond); }
std::string format_rate(double value) { return format_scaled(value, 1000, {"", "k", "M", "G"}); }
// Rounds down, so that a result below a target is never shown as reaching it.
std::string format_fraction(double value) { return fmt::format("{:.2f}%", std::floor(value * 10'000) / 100); }

std::string format_table(const std::vector<Row>& rows) {
  if (rows.size() == 1) return {};
  std::vector<size_t> widths(rows[0].size());
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const Row& row : rows) {
    text += fmt::format("{:<{}}", row[0], widths[0]);
    for (size_t column = 1; column < row.size(); ++column) text += fmt::format("  {:>{}}", row[column], widths[column]);
    text += '\n';
  }
  return text + '\n';
}

// operation is "reads", "writes" or "deletes".
std::string format_operations(const Json& report, const std::string& operation) {
  const bool is_read = operation == "reads";
  std::vector<Row> rows = {{operation, "offered/s", "achieved/s", "mean", "p50", "p99", "p99.9", "max", "errors"}};
  if (is_read) rows[0].insert(rows[0].end(), {"hit ratio", "within 1 us"});
  const auto add_row = [&](const std::string& name, const Json& figures) {
    if (figures["scheduled_count"] == 0) return;
    Row& row = rows.emplace_back(
        Row{"  " + name, format_rate(figures["offered_per_second"]), format_rate(figures["achieved_per_second"])});
    for (const char* key : {"mean_ns", "p50_ns", "p99_ns", "p999_ns", "max_ns"})
      row.push_back(format_nanoseconds(figures[key]));
    row.push_back(figures["error_count"].dump());
    if (is_read)
      row.insert(row.end(), {format_fraction(figures["hit_ratio"]), format_fraction(figures["fraction_within_1us"])});
  };
  for (const auto& [name, group] : report["groups"].items()) add_row(name, group[operation]);
  if (rows.size() > 2) add_row("total", report[operation]);
  return format_table(rows);
}

std::string format_faults(const Json& faults) {
  if (faults.size() > kMaxListedFaultCount) {
    const auto skipped_count =
        std::count_if(faults.begin(), faults.end(), [](const Json& fault) -> bool { return fault["is_skipped"]; });
    return fmt::format("{} faults, of which {} were skipped; --report lists them\n\n", faults.size(), skipped_count);
  }
  std::vector<Row> rows = {{"faults", "nodes", "at", "duration", "full replication after"}};
  const auto format_seconds = [](const Json& value) {
    return value.is_null() ? "not reached" : fmt::format("{:.1f} s", value.get<double>());
  };
  for (const Json& fault : faults) {
    rows.push_back({"  " + fault["kind"].get<std::string>(), fault["nodes"].dump(), format_seconds(fault["at_seconds"]),
                    format_seconds(fault["duration_seconds"]),
                    fault["is_skipped"] ? "(skipped)" : format_seconds(fault["full_replication_after_seconds"])});
  }
  return format_table(rows);
}

// Returns nothing if there are no parts.
std::string format_line(std::string_view label, const std::vector<std::string>& parts) {
  return parts.empty() ? "" : fmt::format("{:<22}{}\n", label, fmt::join(parts, ", "));
}

std::vector<std::string> list_counts(const Json& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts.items()) {
    if (count != 0) parts.push_back(count.dump() + " " + name);
  }
  return parts;
}

std::string format_errors(const Json& report) {
  std::string text;
  for (const std::string operation : {"reads", "writes", "deletes"}) {
    Json counts = report[operation]["errors_by_status"];
    counts["not issued in time"] = report[operation]["skipped_count"];
    text += format_line("Failed " + operation, list_counts(counts));
  }
  return text;
}

std::string format_read_waits(const Json& waits) {
  std::vector<std::string> causes;
  for (const auto& [name, cause] : waits["by_cause"].items()) {
    if (const double seconds = cause["seconds"]; seconds > 0) {
      causes.push_back(fmt::format("{} {} ({:.2f}%{})", name, format_nanoseconds(seconds * kSecond),
                                   100 * cause["worker_time_fraction"].get<double>(),
                                   causes.empty() ? " of worker time" : ""));
    }
  }
  std::vector<std::string> owners;
  for (const Json& owner : waits["by_owner"]) {
    if (owners.size() == kMaxListedOwnerCount) break;
    owners.push_back(absl::CHexEscape(owner["name"].get<std::string>()) + " " +
                     format_nanoseconds(owner["seconds"].get<double>() * kSecond));
  }
  return format_line("Read waits", causes) + format_line("Owners waited for", owners);
}

std::string format_daemons(const Json& daemons) {
  const Json& mean = daemons["mean"];
  const Json& maximum = daemons["max"];
  const Json& totals = daemons["totals"];
  if (mean.empty()) return {};
  return format_line("Daemon CPU", {fmt::format("{:.3f} cores per node (max {:.3f})", mean["cpu_cores"].get<double>(),
                                                maximum["cpu_cores"].get<double>())}) +
         format_line("Daemon memory", {fmt::format("{} per node (max {})", format_bytes(mean["peak_resident_bytes"]),
                                                   format_bytes(maximum["peak_resident_bytes"]))}) +
         format_line("Sent per node", {format_rate(mean["messages_sent_per_second"]) + " messages/s",
                                       format_rate(mean["socket_writes_per_second"]) + " socket writes/s",
                                       format_bytes(mean["message_bytes_sent_per_second"]) + "/s"}) +
         (maximum.contains("max_batch_duration_ms")
              ? format_line("Longest control batch", {format_milliseconds(maximum["max_batch_duration_ms"])})
              : "") +
         format_line("Reconfigurations", list_counts({{"takeovers", totals["takeovers"]},
                                                      {"backup replacements", totals["backup_replacements"]},
                                                      {"handovers", totals["handovers"]},
                                                      {"degradations", totals["degradations"]}}));
}

std::string format_replication(const Json& replication) {
  std::vector<std::string> parts =
      list_counts({{"shards still under-replicated", replication["under_replicated_shard_count"]},
                   {"shards lost", replication["lost_shard_count"]}});
  if (const double seconds = replication["longest_under_replication_seconds"]; seconds > 0) {
    parts.push_back(fmt::format("incomplete for up to {:.1f} s", seconds));
  }
  return format_line("Replication", parts);
}

std::string format_machines(const Json& machines) {
  if (machines.size() == 1) return {};
  std::map<std::string, std::vector<uint32_t>> indices_by_state;
  double clock_error = 0;
  for (const Json& machine : machines) {
    if (machine.value("incomplete_peer_count", 0) > 0)
      indices_by_state["lacked write records"].push_back(machine["index"]);
    if (machine["is_healthy"]) {
      clock_error = std::max<double>(clock_error, machine["clock_error_ms"]);
    } else {
      indices_by_state[machine["is_lost"] ? "lost" : "paused or partitioned"].push_back(machine["index"]);
    }
  }
  std::string text = fmt::format("{}; clock error at most {}", machines.size(), format_milliseconds(clock_error));
  for (const auto& [state, indices] : indices_by_state)
    text += fmt::format("; {} {}", describe_machines(indices), state);
  return format_line("Machines", {text});
}

std::string format_overrides(const Json& overrides) {
  std::vector<std::string> parts;
  for (const auto& [name, value] : overrides.items()) {
    if (value.is_array()) parts.insert(parts.end(), value.begin(), value.end());
    if (value.is_object()) parts.push_back(name + "=" + value.dump(-1, ' ', true, Json::error_handler_t::replace));
    if (value.is_boolean() && value.get<bool>()) parts.push_back(name);
  }
  const Json& read_timeout = overrides["read_timeout_ms"];
  if (read_timeout != Options().read_timeout_ms) parts.push_back("read_timeout_ms=" + read_timeout.dump());
  return format_line("Overrides", parts);
}

std::string format_verdict(const Json& report) {
  const Json& healthy = report["healthy_nodes"];
  const Json& checks = report["checks"];
  std::vector<std::string> stalls = {format_milliseconds(report["longest_write_stall_ms"])};
  std::string text;
  if (healthy["reads"]["scheduled_count"] != report["reads"]["scheduled_count"] ||
      healthy["writes"]["scheduled_count"] != report["writes"]["scheduled_count"]) {
    stalls = {stalls[0] + " on healthy nodes", format_milliseconds(report["writes"]["longest_stall_ms"]) + " on all"};
    text = format_line("On healthy nodes",
                       {format_fraction(healthy["reads"]["fraction_within_1us"]) + " of reads within 1 us",
                        healthy["reads"]["error_count"].dump() + " refused",
                        healthy["writes"]["error_count"].dump() + " failed writes"});
  }
  text += format_line("Longest write stall", stalls);
  text += format_line("Checked", list_counts({{"reads", report["reads"]["count"]},
                                              {"held views", checks["held_view_count"]},
                                              {"reads on cut-off nodes", checks["cut_off_read_count"]},
                                              {"notified reads", checks["notified_read_count"]},
                                              {"blobs read back", checks["read_back_count"]}}));
  text +=
      format_line("Violations", report["violation_count"] == 0 ? Row{"0"} : list_counts(report["violations_by_kind"]));
  for (const Json& example : report["violation_examples"]) text += fmt::format("  {}\n", example.get<std::string>());
  return text + format_line("Reads within 1 us", {format_fraction(report["reads"]["fraction_within_1us"])});
}

std::string format_roles(const Json& report) {
  if (report["cache_node_count"] == 0) return "";
  std::string text;
  for (const auto& [role, reads] : report["reads_by_role"].items()) {
    text += format_line(
        role == "cache" ? "Cache-only nodes" : "Storage nodes",
        {fmt::format("{:.2f}% of the reads answered, {:.2f}% hits, {:.2f}% within 1 us",
                     100 * reads["fraction_answered"].get<double>(), 100 * reads["fraction_hit"].get<double>(),
                     100 * reads["fraction_within_1us"].get<double>())});
  }
  return text;
}

}  // namespace

std::string format_bytes(double byte_count) {
  return format_scaled(byte_count, 1024, {" B", " KiB", " MiB", " GiB", " TiB"});
}

std::string format_report(const Json& report) {
  return fmt::format("\n{}: {} nodes x {} workers, {:g} s\n\n", report["name"].get<std::string>(),
                     report["node_count"].dump(), report["workers_per_node"].dump(),
                     report["duration_seconds"].get<double>()) +
         format_operations(report, "reads") + format_operations(report, "writes") +
         format_operations(report, "deletes") + format_faults(report["faults"]) +
         format_overrides(report["overrides"]) + format_machines(report["machines"]) +
         format_daemons(report["daemons"]) + format_line("Record changes", list_counts(report["record_changes"])) +
         format_replication(report["replication"]) + format_read_waits(report["read_waits"]) + format_roles(report) +
         format_errors(report) + format_verdict(report);
}

}  // namespace coblob::bench
