#include "server/runtime/metrics/node_exposition.h"

#include "common/protocol/server_health.h"

namespace fieldlock {
namespace {

struct NamedCounter {
  std::string_view event;
  std::string_view name;
  std::string_view help;
};

/// These exist from the start, so that `increase` sees their first event.
constexpr auto named_counters = std::to_array<NamedCounter>({
    {"session.refused_calls", "refused_operations", "Operations that admission control refused."},
    {"session.slow_calls", "slow_operations", "Operations that exceeded slow_operation_ms."},
    {"session.revokes", "revokes", "Grants that were revoked from clients."},
    {"session.lease_expired_during_revoke", "revoke_timeouts",
     "Leases that expired with a revoke unanswered."},
    {"session.evicted", "evictions", "Sessions that an administrator evicted."},
    {"recall.explicit_lock_expired", "broken_locks", "Explicit locks that a waiter broke."},
    {"raft.election_started", "elections", "Elections that this server started."},
    {"replication.leadership_acquired", "leaderships_acquired", "Times that this server became a leader."},
    {"replication.leadership_lost", "leaderships_lost", "Times that this server ceased to be a leader."},
    {"replication.snapshot_installed", "snapshots_installed", "Shards that this server received whole."},
    {"health.degraded", "degradations", "Times that its peers found this server slow."},
});

void write_operations(ExpositionWriter& writer, const CallMetrics& calls) {
  writer.begin_family("fieldlock_operations_total", "counter", "Operations that this session server ended.");
  for (std::size_t operation = 0; operation < calls.size(); ++operation) {
    for (std::size_t index = 0; index < calls.at(operation).status_counts.size(); ++index) {
      const auto status = static_cast<Status>(index);
      const std::uint64_t count = calls.at(operation).status_counts.at(index);
      if (count == 0 && status != Status::ok && status != Status::retry && status != Status::unknown)
        continue;
      writer.write_sample(fmt::format(R"(operation="{}",status="{}")", operation_names.at(operation),
                                      get_status_name(status)),
                          count);
    }
  }
  writer.begin_family("fieldlock_operation_duration_seconds", "histogram",
                      "Time from an operation's arrival at its session server to its result.");
  for (std::size_t operation = 0; operation < calls.size(); ++operation)
    writer.write_histogram(fmt::format(R"(operation="{}")", operation_names.at(operation)),
                           calls.at(operation).latency);
}

void write_sessions(ExpositionWriter& writer, const SessionMetrics& sessions) {
  writer.write_gauge("fieldlock_sessions", "Sessions, with closed ones whose lease has not expired.",
                     sessions.session_count);
  writer.write_gauge("fieldlock_grants", "Grants on record, with expired ones not yet swept.",
                     sessions.client_grant_count);
  writer.write_gauge("fieldlock_replicas", "Keys that this session server caches.",
                     sessions.cached_value_count);
  writer.write_gauge("fieldlock_revoking_keys", "Keys with a revoke that a client has not acknowledged.",
                     sessions.revoking_key_count);
}

void write_leadership(ExpositionWriter& writer, const NodeMetrics& metrics) {
  const StatusResult& status = metrics.status;
  writer.write_gauge("fieldlock_ready", "1 if /readyz succeeds.",
                     explain_unreadiness(metrics).empty() ? 1 : 0);
  writer.write_gauge("fieldlock_shards", "Shards of the cluster.", status.shard_count);
  writer.write_gauge("fieldlock_failure_tolerance", "Servers that may fail.", status.failure_tolerance);
  writer.write_gauge("fieldlock_led_shards", "Shards that this server leads and serves.",
                     status.led_shard_count);
  writer.write_gauge("fieldlock_leaderless_shards", "Shards with a replica here and no known leader.",
                     metrics.replication.leaderless_shard_count);
  writer.write_gauge("fieldlock_awaited_servers", "Silent servers that a recovery election waits for.",
                     status.awaited_servers.size());
  writer.begin_family("fieldlock_degraded", "gauge",
                      "1 while this server hands its shards and sessions to other servers.");
  if (status.degradation == Degradation::none) {
    writer.write_sample({}, 0);
  } else {
    writer.write_sample(fmt::format(R"(cause="{}")", get_degradation_name(status.degradation)), 1);
  }
  const auto write_links = [&](std::string_view name, std::string_view help,
                               const std::vector<ServerId>& peers) {
    writer.begin_family(name, "gauge", help);
    if (peers.empty()) writer.write_sample({}, 0);
    for (const ServerId peer : peers)
      writer.write_sample(fmt::format(R"(peer="{}")", std::to_underlying(peer)), 1);
  };
  write_links("fieldlock_failed_links", "1 for each peer that is reached only through other servers.",
              status.detoured_servers);
  write_links("fieldlock_slow_links", "1 for each peer that is reached much faster through another server.",
              status.slow_link_servers);
}

void write_replication(ExpositionWriter& writer, const NodeMetrics& metrics) {
  writer.begin_family("fieldlock_journal_sync_duration_seconds", "histogram",
                      "Time to make a journal batch durable.");
  writer.write_histogram({}, metrics.histograms.at("journal_sync"));
  writer.begin_family("fieldlock_commit_duration_seconds", "histogram",
                      "Time from proposal to commit, of one entry at a time in each led shard.");
  const auto commits = metrics.histograms.find("commit");
  writer.write_histogram({}, commits == metrics.histograms.end() ? LatencyHistogram{} : commits->second);
  writer.write_gauge("fieldlock_journal_sync_age_seconds", "Age of the journal sync in flight.",
                     convert_to_seconds(metrics.replication.sync_age));
  writer.write_gauge("fieldlock_disk_read_latency_seconds",
                     "Mean duration of the store's recent disk reads, or the age of the oldest in progress.",
                     convert_to_seconds(metrics.replication.read_latency));
  writer.begin_family("fieldlock_peer_round_trip_seconds", "gauge", "Mean round trip of the last 5 s.");
  for (const auto& [server, round_trip] : metrics.replication.round_trips)
    writer.write_sample(fmt::format(R"(peer="{}")", std::to_underlying(server)),
                        convert_to_seconds(round_trip));
  writer.write_gauge("fieldlock_retained_log_bytes", "Log entries on the disk that some server lacks.",
                     metrics.replication.retained_log_bytes);
  writer.write_gauge("fieldlock_checkpoint_backlog_bytes", "Committed changes that the store lacks.",
                     metrics.replication.uncheckpointed_bytes);
  writer.begin_family("fieldlock_follower_lag_entries", "gauge",
                      "Committed entries of the led shards that a follower has not acknowledged.");
  for (const auto& [server, lag] : metrics.replication.follower_lags)
    writer.write_sample(fmt::format(R"(follower="{}")", std::to_underlying(server)), lag);
}

void write_storage(ExpositionWriter& writer, const StorageStatus& storage) {
  writer.write_gauge("fieldlock_disk_low", "1 if growth would leave no room to compact the store.",
                     storage.is_disk_low ? 1 : 0);
  writer.write_gauge("fieldlock_disk_full", "1 if writes wait for disk space, or are about to.",
                     storage.is_disk_full ? 1 : 0);
  writer.write_gauge("fieldlock_out_of_space", "1 if this server refuses growth with ENOSPC.",
                     storage.is_out_of_space ? 1 : 0);
  writer.write_gauge("fieldlock_rebuilding", "1 until damaged data has been replaced from other servers.",
                     storage.is_rebuilding ? 1 : 0);
}

void write_counters(ExpositionWriter& writer, const std::vector<CounterValue>& counters) {
  for (const NamedCounter& named : named_counters) {
    const auto counter = std::ranges::find(counters, named.event, &CounterValue::name);
    writer.write_counter(fmt::format("fieldlock_{}_total", named.name), named.help,
                         counter == counters.end() ? 0 : counter->value);
  }
  writer.begin_family("fieldlock_events_total", "counter", "Internal events. Their names may change.");
  for (const auto& [event, value] : counters) writer.write_sample(fmt::format(R"(event="{}")", event), value);
}

}  // namespace

void write_node_metrics(ExpositionWriter& writer, const NodeMetrics& metrics) {
  write_operations(writer, metrics.sessions.calls);
  write_sessions(writer, metrics.sessions);
  write_leadership(writer, metrics);
  write_replication(writer, metrics);
  write_storage(writer, metrics.status.storage);
  write_counters(writer, metrics.status.counters);
}

std::string explain_unreadiness(const NodeMetrics& metrics) {
  if (!metrics.sessions.is_connected) return "the server is drained, removed, or hears from too few servers";
  if (metrics.replication.sync_age > max_participation_lag)
    return fmt::format("a sync of the journal has not finished for {} s", metrics.replication.sync_age / 1s);
  if (!metrics.status.is_up) return "the server is catching up";
  if (metrics.status.degradation != Degradation::none)
    return fmt::format("the server is degraded: {}", get_degradation_name(metrics.status.degradation));
  const std::uint32_t count = metrics.replication.leaderless_shard_count;
  return count == 0 ? "" : fmt::format("{} shards of this server have no leader", count);
}

}  // namespace fieldlock
