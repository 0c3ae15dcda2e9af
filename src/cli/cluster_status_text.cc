#include "cli/cluster_status_text.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/terminal_text.h"
#include "common/json/json_writer.h"

namespace fieldlock::cli {
namespace {

void write_server(JsonWriter& writer, const ServerReport& server, bool includes_counters) {
  writer.begin_object();
  writer.write("id", server.id);
  writer.write("address", server.address);
  writer.write("state", server.state);
  writer.write("is_stalled", server.is_stalled);
  writer.write("is_at_connection_limit", server.is_at_connection_limit);
  writer.write("is_disk_low", server.is_disk_low);
  writer.write("is_disk_full", server.is_disk_full);
  writer.write("is_out_of_space", server.is_out_of_space);
  writer.write("is_rebuilding", server.is_rebuilding);
  writer.write("is_degraded", !server.degradation.empty());
  if (!server.degradation.empty()) writer.write("degradation", server.degradation);
  if (!server.build_version.empty()) writer.write("build_version", server.build_version);
  if (server.protocol_version != 0) writer.write("protocol_version", server.protocol_version);
  writer.write("led_shard_count", server.led_shard_count);
  writer.write("preferred_shard_count", server.preferred_shard_count);
  if (includes_counters) {
    writer.write_key("counters");
    writer.begin_object();
    for (const auto& [name, value] : server.counters) writer.write(name, value);
    writer.end_object();
  }
  writer.end_object();
}

/// Returns `description` with the ids of the servers that have `flag`, or nothing if none has it.
std::string format_flagged_servers(const ClusterStatus& status, bool ServerReport::* flag,
                                   std::string_view description) {
  std::vector<std::uint32_t> ids;
  for (const ServerReport& server : status.servers) {
    if (server.*flag) ids.push_back(server.id);
  }
  return ids.empty() ? "" : fmt::format("{}: {}\n", description, fmt::join(ids, " "));
}

std::string format_storage_warnings(const ClusterStatus& status) {
  std::string text =
      format_flagged_servers(status, &ServerReport::is_disk_low, "These servers are low on disk space") +
      format_flagged_servers(status, &ServerReport::is_disk_full, "These servers have a full disk") +
      format_flagged_servers(status, &ServerReport::is_out_of_space,
                             "These servers refuse growth with ENOSPC (delete files or add disk space)") +
      format_flagged_servers(status, &ServerReport::is_rebuilding,
                             "These servers are rebuilding after damage to their data, or its loss");
  if (status.get_serving_shard_count() < status.shard_count &&
      std::ranges::count_if(status.servers, &ServerReport::is_rebuilding) > status.failure_tolerance) {
    text +=
        "A shard does not recover while most of its copies are damaged or lost. See \"Damaged data\" in "
        "guide/operations.md.\n";
  }
  return text;
}

/// While a shard has no leader, its healthy servers are not up either.
std::string format_lagging_servers(const ClusterStatus& status) {
  if (status.get_serving_shard_count() < status.shard_count) return "";
  std::vector<std::uint32_t> ids;
  for (const ServerReport& server : status.servers) {
    if (server.state == ServerState::catching_up) ids.push_back(server.id);
  }
  if (ids.empty()) return "";
  return fmt::format(
      "These servers do not take part in all commits (if that lasts, check their disks and links): {}\n",
      fmt::join(ids, " "));
}

std::string format_degraded_servers(const ClusterStatus& status) {
  std::string text;
  for (const ServerReport& server : status.servers) {
    if (server.degradation.empty()) continue;
    text +=
        fmt::format("Server {} is degraded ({}). It votes, and other servers take its shards and sessions.\n",
                    server.id, server.degradation);
  }
  return text;
}

/// Recommends `declare-lost` only if it can succeed, and no awaited server is known to run.
std::string format_recovery_advice(const ClusterStatus& status) {
  const std::string ids = fmt::to_string(fmt::join(status.awaited_servers, " "));
  const std::string text = ids.empty() ? "" : fmt::format("Recovery is waiting for these servers: {}\n", ids);
  if (status.shard_count_without_quorum > 0) {
    return text +
           fmt::format("{} shards have no quorum, and serve only after enough of their servers return.\n",
                       status.shard_count_without_quorum);
  }
  if (ids.empty()) return "";
  const auto is_running = [&](std::uint32_t id) {
    return id < status.servers.size() &&
           (status.servers[id].is_stalled || !status.servers[id].build_version.empty());
  };
  if (std::ranges::any_of(status.awaited_servers, is_running))
    return text + "Some of them are running. Check their processes, disks and network.\n";
  return text +
         fmt::format("Start them. Only if they will never return, run: fieldlock cluster declare-lost {}\n",
                     ids);
}

}  // namespace

std::string format_critical_racks(const std::vector<std::string>& racks) {
  if (racks.empty()) return "";
  return fmt::format("The cluster cannot lose these racks, each of which holds most copies of a shard: {}\n",
                     escape_for_terminal(fmt::to_string(fmt::join(racks, " "))));
}

std::string format_status_json(const ClusterStatus& status, bool includes_counters) {
  std::string output;
  JsonWriter writer{output};
  writer.begin_object();
  const auto write_setting = [&](std::string_view key, std::uint64_t value) {
    writer.write_key(key);
    writer.write_raw(status.shard_count == 0 ? "null" : std::to_string(value));
  };
  write_setting("lease_ms", status.lease_ms);
  write_setting("failure_tolerance", status.failure_tolerance);
  write_setting("shard_count", status.shard_count);
  write_setting("membership_version", status.membership_version);
  write_setting("active_version", status.active_version);
  write_setting("min_client_version", status.min_client_version);
  writer.write("is_membership_changing", status.is_membership_changing);
  writer.write("awaited_servers", status.awaited_servers);
  write_setting("shard_count_without_quorum", status.shard_count_without_quorum);
  const auto write_links = [&](std::string_view key, const auto& links) {
    writer.write_key(key);
    writer.begin_array();
    for (const auto& [first, second] : links) writer.write_value(std::vector{first, second});
    writer.end_array();
  };
  write_links("failed_links", status.failed_links);
  write_links("slow_links", status.slow_links);
  writer.write("critical_racks", status.critical_racks);
  if (!status.store_warnings.empty()) writer.write("store_warnings", status.store_warnings);
  writer.write_key("servers");
  writer.begin_array();
  for (const ServerReport& server : status.servers) write_server(writer, server, includes_counters);
  writer.end_array();
  writer.end_line();
  return output;
}

std::string format_status_table(const ClusterStatus& status, bool includes_counters) {
  constexpr std::string_view row_format = "{:>6}  {:<24}  {:<11}  {:>10}  {}\n";
  std::string text = fmt::format(row_format, "SERVER", "ADDRESS", "STATE", "LED SHARDS", "BUILD");
  for (const ServerReport& server : status.servers) {
    text += fmt::format(row_format, server.id, escape_for_terminal(server.address),
                        get_enum_name(server.state), server.led_shard_count,
                        server.build_version.empty() ? "-" : escape_for_terminal(server.build_version));
    if (!includes_counters) continue;
    for (const auto& [name, value] : server.counters) text += fmt::format("{:8}{} {}\n", "", name, value);
  }
  const std::string warnings =
      format_lagging_servers(status) + format_degraded_servers(status) + format_storage_warnings(status) +
      format_flagged_servers(status, &ServerReport::is_stalled,
                             "These servers are stalled (they accept connections, but do not answer)") +
      format_flagged_servers(status, &ServerReport::is_at_connection_limit,
                             "These servers refuse new sessions at their descriptor limit (ulimit -Hn)");
  if (status.shard_count == 0) return text + "\nNo server answers.\n" + warnings;
  text += fmt::format("\n{} of {} shards serve. Failure tolerance: {}. Lease: {} ms.\n",
                      status.get_serving_shard_count(), status.shard_count, status.failure_tolerance,
                      status.lease_ms);
  for (const auto& [first, second] : status.failed_links) {
    text += fmt::format("The link between servers {} and {} has failed. Other servers relay its traffic.\n",
                        first, second);
  }
  for (const auto& [first, second] : status.slow_links) {
    text += fmt::format("The link between servers {} and {} is slow. Another server relays its traffic.\n",
                        first, second);
  }
  text += format_critical_racks(status.critical_racks);
  for (const std::string& warning : status.store_warnings) text += escape_for_terminal(warning) + '\n';
  if (std::ranges::max(status.servers, {}, &ServerReport::protocol_version).protocol_version >
      status.active_version) {
    text += fmt::format(
        "The cluster runs protocol version {}. When all servers have the new build, run `fieldlock cluster "
        "finalize`.\n",
        status.active_version);
  }
  if (status.is_membership_changing)
    text +=
        "A change of membership is in progress. It needs each new server, and a majority of "
        "the future copies of each shard, to be up.\n";
  return text + warnings + format_recovery_advice(status);
}

}  // namespace fieldlock::cli
