#include "server/maintenance/inspection/loop_reports.h"

#include <algorithm>
#include <functional>

#include "server/maintenance/inspection/cluster_queries.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_activity_row_count = 1024;

std::vector<ActivityRow<ClientDescription>> describe_rows(const SessionInspector& sessions,
                                                          std::vector<ActivityRow<ClientId>> rows) {
  std::ranges::sort(rows, {}, &ActivityRow<ClientId>::key);
  std::vector<ClientId> clients;
  std::vector<ActivityRow<ClientDescription>> described;
  for (const auto& [client, totals] : rows) {
    clients.push_back(client);
    described.push_back({{std::to_underlying(client)}, totals});
  }
  for (ClientDescription& client : sessions.describe_clients(clients)) {
    const auto index = std::ranges::lower_bound(clients, ClientId{client.id}) - clients.begin();
    described[index].key = std::move(client);
  }
  return described;
}

template <class Element>
void append_all(std::vector<Element>& destination, const std::vector<Element>& source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

/// Sums the rows whose keys have the same `get_identity`, and keeps the most frequent.
template <class Key, class Projection = std::identity>
void combine_rows(std::vector<ActivityRow<Key>>& rows, Projection get_identity = {}) {
  std::map<std::remove_cvref_t<std::invoke_result_t<Projection, Key&>>, std::size_t> indexes;
  for (ActivityRow<Key>& row : std::exchange(rows, {})) {
    const auto [position, is_new] = indexes.try_emplace(std::invoke(get_identity, row.key), rows.size());
    if (is_new) {
      rows.push_back(std::move(row));
    } else {
      add_totals(rows[position->second].totals, row.totals);
    }
  }
  if (rows.size() <= max_activity_row_count) return;
  std::ranges::sort(rows, std::greater{}, [](const auto& row) { return row.totals.call_count; });
  rows.resize(max_activity_row_count);
}

template <std::size_t Size>
void add_counts(std::array<std::uint64_t, Size>& sums, const std::array<std::uint64_t, Size>& counts) {
  std::ranges::transform(sums, counts, sums.begin(), std::plus{});
}

void add_histogram(LatencyHistogram& sum, const LatencyHistogram& histogram) {
  add_counts(sum.counts, histogram.counts);
  sum.sum_seconds += histogram.sum_seconds;
}

}  // namespace

PeerAnswer answer_on_loop(const InspectedLoop& loop, const PeerQuery& query) {
  PeerAnswer answer{.id = query.id, .clients = loop.sessions.describe_clients(query.clients)};
  for (const GrantKey& key : query.keys)
    answer.locks.push_back({.holders = loop.sessions.list_grant_holders(key)});
  loop.query_shards(query, answer);
  for (LockReport& lock : answer.locks) {
    lock.holder_count = lock.holders.size();
    limit_holders(lock.holders, max_reported_holder_count);
  }
  return answer;
}

PeerAnswer merge_answers(const std::vector<PeerAnswer>& answers) {
  PeerAnswer merged{.id = answers.front().id};
  merged.locks.resize(answers.front().locks.size());
  for (const PeerAnswer& answer : answers) {
    merged.is_complete = merged.is_complete && answer.is_complete;
    for (std::size_t index = 0; index < answer.locks.size(); ++index)
      merge_report(merged.locks[index], answer.locks[index]);
    append_all(merged.clients, answer.clients);
    append_all(merged.parents, answer.parents);
    append_all(merged.waits, answer.waits);
    append_all(merged.shards, answer.shards);
  }
  for (LockReport& lock : merged.locks) limit_holders(lock.holders, max_reported_holder_count);
  return merged;
}

ServerActivity summarize_activity(const InspectedLoop& loop, const ActivityWindow& window) {
  Activity activity{
      .users = window.users.select_top_rows(max_activity_row_count),
      .clients = describe_rows(loop.sessions, window.clients.select_top_rows(max_activity_row_count))};
  for (std::size_t index = 0; index < operation_names.size(); ++index) {
    const CallTotals& totals = window.operations.at(index);
    add_totals(activity.totals, totals);
    if (totals.call_count > 0)
      activity.operations.push_back({std::string{operation_names.at(index)}, totals});
  }
  for (const auto& [hash, totals] : window.jobs.select_top_rows(max_activity_row_count))
    activity.jobs.push_back({window.job_names.at(hash), totals});
  return {std::move(activity), window.targets.select_top_rows(max_activity_row_count)};
}

ServerActivity merge_activities(const std::vector<ServerActivity>& activities) {
  ServerActivity merged;
  for (const auto& [activity, targets] : activities) {
    add_totals(merged.activity.totals, activity.totals);
    append_all(merged.activity.operations, activity.operations);
    append_all(merged.activity.users, activity.users);
    append_all(merged.activity.clients, activity.clients);
    append_all(merged.activity.jobs, activity.jobs);
    append_all(merged.targets, targets);
  }
  combine_rows(merged.activity.operations);
  combine_rows(merged.activity.users);
  combine_rows(merged.activity.clients, &ClientDescription::id);
  combine_rows(merged.activity.jobs);
  combine_rows(merged.targets);
  return merged;
}

LoopMetrics merge_metrics(const std::vector<LoopMetrics>& metrics) {
  LoopMetrics merged{.sessions = {.is_connected = true}};
  SessionMetrics& sums = merged.sessions;
  for (const auto& [sessions, histograms] : metrics) {
    sums.is_connected = sums.is_connected && sessions.is_connected;
    sums.session_count += sessions.session_count;
    sums.cached_value_count += sessions.cached_value_count;
    sums.client_grant_count += sessions.client_grant_count;
    sums.revoking_key_count += sessions.revoking_key_count;
    for (std::size_t index = 0; index < sums.calls.size(); ++index) {
      add_histogram(sums.calls.at(index).latency, sessions.calls.at(index).latency);
      add_counts(sums.calls.at(index).status_counts, sessions.calls.at(index).status_counts);
    }
    for (const auto& [name, histogram] : histograms) add_histogram(merged.histograms[name], histogram);
  }
  return merged;
}

SessionPage merge_session_lists(std::vector<SessionList> lists) {
  SessionList merged;
  for (SessionList& list : lists) merged.merge(list);
  SessionPage page;
  for (auto& [connection, session] : merged) {
    if (page.sessions.size() == max_page_session_count) {
      page.next = connection;
      break;
    }
    page.sessions.push_back(std::move(session));
  }
  return page;
}

}  // namespace fieldlock
