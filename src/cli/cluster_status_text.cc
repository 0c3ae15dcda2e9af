#include "cli/cluster_status_text.h"

#include <fmt/format.h>

#include "cli/terminal_text.h"
#include "common/json/json_writer.h"

namespace fieldlock::cli {
namespace {

void write_server(JsonWriter& writer, const ServerReport& server, bool includes_counters) {
  writer.begin_object();
  writer.write("id", server.id);
  writer.write("address", server.address);
  writer.write("state", server.state);
  if (!server.build_version.empty()) writer.write("build_version", server.build_version);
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

}  // namespace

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
  writer.write("is_membership_changing", status.is_membership_changing);
  writer.write("awaited_servers", status.awaited_servers);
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
  std::uint32_t serving_shard_count = 0;
  for (const ServerReport& server : status.servers) {
    serving_shard_count += server.led_shard_count;
    text += fmt::format(row_format, server.id, escape_for_terminal(server.address),
                        get_enum_name(server.state), server.led_shard_count,
                        server.build_version.empty() ? "-" : escape_for_terminal(server.build_version));
    if (!includes_counters) continue;
    for (const auto& [name, value] : server.counters) text += fmt::format("{:8}{} {}\n", "", name, value);
  }
  if (status.shard_count == 0) return text + "\nNo server answers.\n";
  text += fmt::format("\n{} of {} shards serve. Failure tolerance: {}. Lease: {} ms.\n", serving_shard_count,
                      status.shard_count, status.failure_tolerance, status.lease_ms);
  if (status.is_membership_changing)
    text += "A change of membership is in progress. It needs each new server to be up.\n";
  if (!status.awaited_servers.empty()) {
    text += fmt::format(
        "Recovery is waiting for these servers: {0}\n"
        "Start them. Only if they will never return, run: fieldlock cluster declare-lost {0}\n",
        fmt::to_string(fmt::join(status.awaited_servers, " ")));
  }
  return text;
}

}  // namespace fieldlock::cli
