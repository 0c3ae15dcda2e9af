#include "common/config/server_config.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <xxhash.h>

#include <set>
#include <tuple>

#include "common/config/config_reader.h"
#include "common/config/files.h"
#include "common/config/store_config.h"

namespace fieldlock {
namespace {

constexpr auto file_layout = R"(# Fieldlock server configuration. Keep it private: it holds the server's key.

server_id = {}
# A relative path starts at the directory of this file.
data_directory = {}
client_listen_address = "{}"
peer_listen_address = "{}"
# HTTP without authentication: /metrics, /livez and /readyz. Without this key, nothing listens.
{}
# An operation is logged when it has waited this long.
slow_operation_ms = {}
# The contents of a removed file are deleted when no mount has had it open for this long.
content_retention_ms = {}
# Memory for the store's blocks and filters, for the rows of the shards that the server leads, and for the log
# entries of one checkpoint. Smaller values cost CPU time.
cache_mib = {}
row_cache_mib = {}
checkpoint_mib = {}
# The share of the disk's spare space for log entries that another server has missed. Beyond it, that server copies whole shards.
retained_log_percent = {}
# Threads that serve clients, and that run the shards that the server leads. With 0, the main thread does that
# work. Without a key, the count follows the host's cores.
{}
{}
# Those threads and the main thread run on these CPUs, and the journal and the store on the rest.
{}
# Event loops and the journal get real-time priority on cores of their own, if the host has enough.
realtime_threads = {}
# Local processes reach a loopback address of this server through a Unix socket, which takes less CPU time.
unix_sockets = {}
# This server finds a peer slow from this round trip on, if its other peers are much faster. With 0, it finds none slow.
slow_server_ms = {}

# The peer address of each server, in order of server id. Servers that are added later need no entry.
peer_addresses = {}

# The cluster as it was created. These values must be equal on all servers.
[cluster]
id = {}
server_count = {}
shard_count = {}
failure_tolerance = {}
lease_ms = {}
name_hash_seed = "{:016x}"
initial_version = {}
{}
{}{})";

ClusterMap read_cluster_map(ConfigReader& reader, std::uint32_t address_count) {
  ClusterMap map{.server_count = reader.read_integer("cluster.server_count", 1, address_count, address_count),
                 .shard_count = reader.read_integer("cluster.shard_count", 1, max_shard_count),
                 .failure_tolerance = reader.read_integer("cluster.failure_tolerance", 0, max_server_count),
                 .lease_duration = reader.read_integer("cluster.lease_ms", min_lease_ms, max_lease_ms) * 1ms,
                 .name_hash_seed = reader.read_hexadecimal("cluster.name_hash_seed")};
  if (!reader.has_key("cluster.racks")) return map;
  const std::vector<std::string> racks = reader.read_strings("cluster.racks");
  if (racks.size() == map.server_count) {
    map.set_membership(make_initial_membership(racks, map.failure_tolerance));
  } else {
    reader.reject_value("cluster.racks", "must have cluster.server_count elements");
  }
  return map;
}

std::string format_racks_line(const ClusterMap& map) {
  std::vector<std::string> racks;
  for (const ServerRecord& record : map.membership.servers) racks.push_back(format_toml_string(record.rack));
  return racks.empty() ? "" : fmt::format("racks = [{}]\n", fmt::join(racks, ", "));
}

std::string format_metrics_line(const std::optional<Address>& address) {
  return address ? fmt::format("metrics_listen_address = {:?}", format_address(*address)) : "";
}

std::optional<std::uint32_t> read_loop_count(ConfigReader& reader, const std::string& key) {
  constexpr std::uint32_t max_count = 31;
  return reader.has_key(key) ? std::optional{reader.read_integer(key, 0, max_count)} : std::nullopt;
}

std::string format_loop_count_line(std::string_view key, std::optional<std::uint32_t> count) {
  return fmt::format("{}{} = {}", count ? "" : "# ", key, count.value_or(2));
}

std::vector<unsigned> read_cpu_list(ConfigReader& reader, std::string_view key) {
  std::set<unsigned> cpus;
  const std::string text = reader.read_string(key);
  for (const absl::string_view range : absl::StrSplit(text, ',')) {
    const std::vector<absl::string_view> bounds = absl::StrSplit(range, absl::MaxSplits('-', 1));
    unsigned first = 0;
    unsigned last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
        first > last || last >= CPU_SETSIZE) {
      reader.reject_value(key,
                          fmt::format(R"(must be a list of CPUs below {}, such as "0-3,8")", CPU_SETSIZE));
      return {};
    }
    for (unsigned cpu = first; cpu <= last; ++cpu) cpus.insert(cpu);
  }
  return {cpus.begin(), cpus.end()};
}

std::string format_loop_cpus_line(const std::vector<unsigned>& cpus) {
  return cpus.empty() ? R"(# loop_cpus = "0-4")" : fmt::format(R"(loop_cpus = "{}")", fmt::join(cpus, ","));
}

}  // namespace

OrError<ServerConfig> read_server_config(const std::filesystem::path& path) {
  constexpr std::uint32_t max_cache_mib = 1U << 24U;
  ConfigReader reader{path};
  if (reader.has_key("servers") && !reader.has_key("server_id"))
    return make_failure("{} configures a client; expected a server.toml", path.string());
  ServerConfig config;
  config.peer_addresses = reader.read_addresses("peer_addresses");
  const auto server_count = static_cast<std::uint32_t>(config.peer_addresses.size());
  config.server = static_cast<ServerId>(reader.read_integer("server_id", 0, server_count - 1));
  config.data_directory = reader.read_string("data_directory");
  config.client_listen_address = reader.read_address("client_listen_address");
  config.peer_listen_address = reader.read_address("peer_listen_address");
  if (reader.has_key("metrics_listen_address"))
    config.metrics_listen_address = reader.read_address("metrics_listen_address");
  config.slow_operation_ms = reader.read_integer("slow_operation_ms", 1, 3'600'000, config.slow_operation_ms);
  config.content_retention_ms =
      reader.read_integer("content_retention_ms", 1000, 3'600'000, config.content_retention_ms);
  config.cache_mib = reader.read_integer("cache_mib", 8, max_cache_mib, config.cache_mib);
  config.row_cache_mib = reader.read_integer("row_cache_mib", 8, max_cache_mib, config.row_cache_mib);
  config.checkpoint_mib = reader.read_integer("checkpoint_mib", 4, 1024, config.checkpoint_mib);
  config.retained_log_percent =
      reader.read_integer("retained_log_percent", 0, 90, config.retained_log_percent);
  config.session_loop_count = read_loop_count(reader, "session_loops");
  config.shard_loop_count = read_loop_count(reader, "shard_loops");
  if (reader.has_key("loop_cpus")) config.loop_cpus = read_cpu_list(reader, "loop_cpus");
  config.uses_realtime_threads = reader.read_boolean("realtime_threads", config.uses_realtime_threads);
  config.uses_unix_sockets = reader.read_boolean("unix_sockets", config.uses_unix_sockets);
  config.slow_server_ms = reader.read_integer("slow_server_ms", 0, 10'000, config.slow_server_ms);
  // Releases up to 0.4.1 wrote this key into every file. It has no effect.
  std::ignore = reader.read_boolean("move_slow_leaders", false);
  config.cluster_id = reader.read_string("cluster.id");
  config.cluster_map = read_cluster_map(reader, server_count);
  const std::uint32_t version = reader.read_integer("cluster.initial_version", first_negotiated_version,
                                                    UINT32_MAX, first_negotiated_version);
  config.cluster_map.membership.versions.value = {.server_version = version, .active_version = version};
  config.store = read_store_table(reader);
  config.credentials = reader.read_credentials();
  if (auto finished = reader.finish_reading(); !finished) return std::unexpected(finished.error());
  if (auto valid = validate_cluster_map(config.cluster_map); !valid) {
    return make_failure("{}: {}", path.string(), valid.error());
  }
  return config;
}

OrError<> write_server_config(const std::filesystem::path& path, const ServerConfig& config) {
  const ClusterMap& map = config.cluster_map;
  const std::string text = fmt::format(
      file_layout, std::to_underlying(config.server), format_toml_string(config.data_directory),
      format_address(config.client_listen_address), format_address(config.peer_listen_address),
      format_metrics_line(config.metrics_listen_address), config.slow_operation_ms,
      config.content_retention_ms, config.cache_mib, config.row_cache_mib, config.checkpoint_mib,
      config.retained_log_percent, format_loop_count_line("session_loops", config.session_loop_count),
      format_loop_count_line("shard_loops", config.shard_loop_count), format_loop_cpus_line(config.loop_cpus),
      config.uses_realtime_threads, config.uses_unix_sockets, config.slow_server_ms,
      format_toml_addresses(config.peer_addresses), format_toml_string(config.cluster_id), map.server_count,
      map.shard_count, map.failure_tolerance, map.lease_duration / 1ms, map.name_hash_seed,
      map.get_versions().active_version, format_racks_line(map), format_store_table(config.store),
      format_toml_credentials(config.credentials));
  return replace_file(path, text, private_file_mode);
}

std::string describe_cluster(const ServerConfig& config) {
  const ClusterMap& map = config.cluster_map;
  const std::string racks = format_racks_line(map);
  return fmt::format(
      "cluster {:?} ({} servers, {} shards, failure_tolerance {}, name_hash_seed {:016x}{})",
      config.cluster_id, map.server_count, map.shard_count, map.failure_tolerance, map.name_hash_seed,
      racks.empty() ? "" : fmt::format(", rack hash {:016x}", XXH3_64bits(racks.data(), racks.size())));
}

OrError<> validate_cluster_map(const ClusterMap& cluster_map) {
  const std::uint32_t server_count = cluster_map.server_count;
  if (server_count < 1 || server_count > max_server_count) {
    return make_failure("the server count is {}; it must be from 1 to {}", server_count, max_server_count);
  }
  if (cluster_map.shard_count < server_count || cluster_map.shard_count > max_shard_count) {
    return make_failure("shard_count is {}; it must be from the server count, {}, to {}",
                        cluster_map.shard_count, server_count, max_shard_count);
  }
  if (cluster_map.failure_tolerance > get_max_failure_tolerance(server_count)) {
    return make_failure("failure_tolerance is {}; {} servers allow at most {}", cluster_map.failure_tolerance,
                        server_count, get_max_failure_tolerance(server_count));
  }
  if (const auto lease_ms = cluster_map.lease_duration / 1ms;
      lease_ms < min_lease_ms || lease_ms > max_lease_ms) {
    return make_failure("lease_ms is {}; it must be from {} to {}", lease_ms, min_lease_ms, max_lease_ms);
  }
  return {};
}

}  // namespace fieldlock
