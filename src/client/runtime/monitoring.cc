// The monitoring calls of Cluster.

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "client/errors.h"
#include "client/runtime/server_broadcast.h"
#include "fieldlock/client.h"

namespace fieldlock {
namespace {

using client::make_error;
using client::make_local_error;

constexpr std::chrono::milliseconds answer_timeout = 3s;

template <class Query>
using Answers = ClusterReport<std::map<ServerId, typename Query::Result>>;

/// Fails if a server refuses the query, or if none answers.
template <class Query>
Result<Answers<Query>> ask_servers(Cluster::Runtime& runtime, const std::vector<ServerId>& servers,
                                   const Query& query, std::chrono::milliseconds timeout = answer_timeout) {
  auto answers = client::broadcast_call(runtime, servers, InspectCall{query}, timeout);
  if (!answers) return std::unexpected(answers.error());
  Answers<Query> results;
  std::string rejection;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    client::ServerAnswer& answer = (*answers)[index];
    const auto id = std::to_underlying(servers[index]);
    if (answer.inspection && answer.inspection->status != Status::ok) {
      const Status status = answer.inspection->status;
      return make_error(status,
                        fmt::format("server {} refused the request: {}", id,
                                    status == Status::busy ? "too many monitoring requests are in progress"
                                                           : get_status_name(status)));
    }
    if (auto* value =
            answer.inspection ? std::get_if<typename Query::Result>(&answer.inspection->value) : nullptr) {
      results.value.emplace(servers[index], std::move(*value));
    } else {
      results.silent_servers.push_back(id);
      if (!answer.rejection.empty()) rejection = fmt::format("server {}: {}", id, answer.rejection);
    }
  }
  if (!results.value.empty()) return results;
  if (!rejection.empty()) return make_error(Status::access_denied, rejection);
  return make_error(Status::retry, "no server answered");
}

/// Also finds the servers that were added after client.toml was written, and omits removed ones.
template <class Query>
Result<Answers<Query>> ask_all_servers(const Cluster& cluster, Cluster::Runtime& runtime, const Query& query,
                                       std::chrono::milliseconds timeout = answer_timeout) {
  const Result<ClusterStatus> status = cluster.get_status();
  if (!status) return std::unexpected(status.error());
  std::vector<ServerId> servers;
  std::vector<std::uint32_t> down_servers;
  for (const ServerReport& server : status->servers) {
    if (server.state == ServerState::down) {
      down_servers.push_back(server.id);
    } else if (server.state != ServerState::removed) {
      servers.push_back(static_cast<ServerId>(server.id));
    }
  }
  if (servers.empty()) return make_error(Status::retry, "no server is reachable");
  auto answers = ask_servers(runtime, servers, query, timeout);
  if (!answers) return answers;
  answers->silent_servers.insert(answers->silent_servers.end(), down_servers.begin(), down_servers.end());
  std::ranges::sort(answers->silent_servers);
  return answers;
}

/// For a query that any server answers by querying the others.
template <class Query>
Result<typename Query::Result> ask_any_server(Cluster::Runtime& runtime, const Query& query,
                                              ServerId first_server) {
  Result<Answers<Query>> answers;
  const std::uint32_t server_count = runtime.get_server_count();
  for (std::uint32_t offset = 0; offset < server_count; ++offset) {
    const auto server = static_cast<ServerId>((std::to_underlying(first_server) + offset) % server_count);
    answers = ask_servers(runtime, {server}, query);
    if (answers) return std::move(answers->value.begin()->second);
  }
  return std::unexpected(answers.error());
}

template <class Element>
void append_elements(std::vector<Element>& destination, const std::vector<Element>& source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

/// Sums the rows whose keys have the same projection, and puts the most frequent first.
template <class Key, class Projection = std::identity>
void merge_rows(std::vector<ActivityRow<Key>>& rows, Projection projection = {}) {
  std::map<std::remove_cvref_t<std::invoke_result_t<Projection, const Key&>>, ActivityRow<Key>> sums;
  for (const ActivityRow<Key>& row : std::exchange(rows, {})) {
    auto& sum = sums.try_emplace(std::invoke(projection, row.key), ActivityRow<Key>{row.key}).first->second;
    add_totals(sum.totals, row.totals);
  }
  for (auto& [key, row] : sums) rows.push_back(std::move(row));
  std::ranges::sort(rows, [&](const auto& left, const auto& right) {
    return std::tie(right.totals.call_count, std::invoke(projection, left.key)) <
           std::tie(left.totals.call_count, std::invoke(projection, right.key));
  });
}

Result<std::vector<ActivityRow<std::string>>> group_by_directory(Cluster::Runtime& runtime, ServerId server,
                                                                 std::vector<ActivityRow<InodeId>> targets) {
  merge_rows(targets);
  targets.resize(std::min(targets.size(), max_inspected_path_count));
  DirectoryPathsQuery query;
  for (const auto& target : targets) query.inodes.push_back(target.key);
  auto paths = ask_any_server(runtime, query, server);
  if (!paths) return std::unexpected(paths.error());
  std::vector<ActivityRow<std::string>> directories;
  for (std::size_t index = 0; index < std::min(targets.size(), paths->size()); ++index)
    directories.push_back({std::move((*paths)[index]), targets[index].totals});
  merge_rows(directories);
  return directories;
}

Result<ClusterReport<std::vector<SessionReport>>> send_eviction(const Cluster& cluster,
                                                                Cluster::Runtime& runtime, EvictQuery query,
                                                                std::chrono::seconds duration) {
  if (duration < 0s || duration > max_eviction_duration) {
    return make_local_error(
        Status::invalid_argument,
        fmt::format("duration is {} s; it must be 0 to {} s", duration.count(), max_eviction_duration / 1s));
  }
  query.duration = duration;
  const auto pages = ask_all_servers(cluster, runtime, query);
  if (!pages) return std::unexpected(pages.error());
  ClusterReport<std::vector<SessionReport>> sessions{.silent_servers = pages->silent_servers};
  for (const auto& [server, page] : pages->value) append_elements(sessions.value, page.sessions);
  return sessions;
}

}  // namespace

Result<ClusterReport<std::vector<SessionReport>>> Cluster::list_sessions() const {
  auto pages = ask_all_servers(*this, *runtime_, ListSessionsQuery{});
  if (!pages) return std::unexpected(pages.error());
  ClusterReport<std::vector<SessionReport>> sessions{.silent_servers = pages->silent_servers};
  for (auto& [server, page] : pages->value) {
    append_elements(sessions.value, page.sessions);
    while (page.next) {
      auto next = ask_servers(*runtime_, {server}, ListSessionsQuery{*page.next});
      if (!next) return std::unexpected(next.error());
      page = std::move(next->value.at(server));
      append_elements(sessions.value, page.sessions);
    }
  }
  return sessions;
}

Result<ClusterReport<std::vector<SessionReport>>> Cluster::evict_client(std::uint64_t client,
                                                                        std::chrono::seconds duration) const {
  return send_eviction(*this, *runtime_, {.client = ClientId{client}}, duration);
}

Result<ClusterReport<std::vector<SessionReport>>> Cluster::evict_host(const std::string& host,
                                                                      std::chrono::seconds duration) const {
  if (host.empty() || host.size() > max_process_text_bytes) {
    return make_local_error(Status::invalid_argument, fmt::format("host has {} bytes; it must have 1 to {}",
                                                                  host.size(), max_process_text_bytes));
  }
  return send_eviction(*this, *runtime_, {.host = host}, duration);
}

Result<ClusterReport<Activity>> Cluster::sample_activity(std::chrono::milliseconds interval) const {
  if (interval <= 0s || interval > max_activity_interval) {
    return make_local_error(Status::invalid_argument,
                            fmt::format("interval is {} ms; it must be 1 to {} ms", interval.count(),
                                        max_activity_interval / 1ms));
  }
  const auto answers = ask_all_servers(*this, *runtime_, ActivityQuery{interval}, interval + answer_timeout);
  if (!answers) return std::unexpected(answers.error());
  Activity activity;
  std::vector<ActivityRow<InodeId>> targets;
  for (const auto& [server, share] : answers->value) {
    add_totals(activity.totals, share.activity.totals);
    append_elements(activity.operations, share.activity.operations);
    append_elements(activity.users, share.activity.users);
    append_elements(activity.clients, share.activity.clients);
    append_elements(activity.jobs, share.activity.jobs);
    append_elements(targets, share.targets);
  }
  merge_rows(activity.operations);
  merge_rows(activity.users);
  merge_rows(activity.jobs);
  merge_rows(activity.clients, &ClientDescription::id);
  auto directories = group_by_directory(*runtime_, answers->value.begin()->first, std::move(targets));
  if (!directories) return std::unexpected(directories.error());
  activity.directories = std::move(*directories);
  return ClusterReport<Activity>{std::move(activity), answers->silent_servers};
}

Result<ClusterReport<std::vector<LockReport>>> Cluster::inspect_locks(const LockSelection& selection) const {
  return ask_any_server(*runtime_, LocksQuery{selection}, runtime_->select_server());
}

Result<ClusterReport<std::vector<SlowOperation>>> Cluster::list_slow_operations() const {
  const auto answers = ask_all_servers(*this, *runtime_, SlowOperationsQuery{});
  if (!answers) return std::unexpected(answers.error());
  ClusterReport<std::vector<SlowOperation>> operations{.silent_servers = answers->silent_servers};
  for (const auto& [server, share] : answers->value) append_elements(operations.value, share);
  std::ranges::sort(operations.value, {}, &SlowOperation::start_time_ns);
  return operations;
}

}  // namespace fieldlock
