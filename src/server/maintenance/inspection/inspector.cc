#include "server/maintenance/inspection/inspector.h"

#include "common/base/overloaded.h"
#include "server/maintenance/inspection/cluster_queries.h"

namespace fieldlock {
namespace {

/// Each `fieldlock top` that is among them adds its cost to every call of the server.
constexpr std::size_t max_call_count = 8;
constexpr std::size_t max_activity_row_count = 1024;
/// A silent server must not delay the answer until a blocked write has outlasted its holder's lease.
constexpr Duration broadcast_timeout = 400ms;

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

}  // namespace

Inspector::Inspector(ServerContext context, const SlowOperationOptions& options, SessionInspector& sessions,
                     Router& router, const Replicator& replicator, ShardQueryHandler query_shards)
    : context_(context),
      sessions_(sessions),
      replicator_(replicator),
      query_shards_(std::move(query_shards)),
      broadcasts_(context),
      slow_operations_(context, options, sessions, router, broadcasts_) {
  sessions_.set_call_handler(std::bind_front(&Inspector::start_call, this));
}

void Inspector::receive(Peer sender, InspectionMessage& message) {
  std::visit(Overloaded{
                 [&](PeerQuery& query) {
                   context_.mesh.send(sender.server, Channel::inspection,
                                      InspectionMessage{answer_query(query)});
                 },
                 [&](PeerAnswer& answer) { broadcasts_.receive(sender.server, std::move(answer)); },
                 [&](auto& eviction_message) { eviction_recovery_.receive(sender.server, eviction_message); },
             },
             message);
}

PeerAnswer Inspector::answer_query(const PeerQuery& query) const {
  PeerAnswer answer{.id = query.id, .clients = sessions_.describe_clients(query.clients)};
  for (const GrantKey& key : query.keys)
    answer.locks.push_back({.holders = sessions_.list_grant_holders(key)});
  query_shards_(query, answer);
  for (LockReport& lock : answer.locks) {
    lock.holder_count = lock.holders.size();
    limit_holders(lock.holders, max_reported_holder_count);
  }
  if (query.waiter) {
    ReplicationMetrics replication = replicator_.get_metrics();
    answer.sync_age = replication.sync_age;
    for (ShardProgress& progress : answer.shards)
      progress.commit_age = replication.commit_ages[progress.shard];
  }
  return answer;
}

NodeMetrics Inspector::get_metrics(StatusResult status) const {
  return {.status = std::move(status),
          .sessions = sessions_.get_metrics(),
          .replication = replicator_.get_metrics(),
          .histograms = context_.counters.get_histograms()};
}

void Inspector::start_call(Caller caller, InspectCall call) {
  const auto reply = [&](InspectResult result) { sessions_.send_result(caller, std::move(result)); };
  std::visit(
      Overloaded{
          [&](ListSessionsQuery query) { reply({sessions_.list_sessions(query.first, caller.connection)}); },
          [&](EvictQuery query) { reply(sessions_.evict_client(query, caller.connection)); },
          [&](SlowOperationsQuery /*query*/) { reply({slow_operations_.list_recent()}); },
          [&](auto query) {
            if (calls_.get_task_count() >= max_call_count) return reply({.status = Status::busy});
            calls_.spawn(run_call(caller, std::move(query)));
          },
      },
      std::move(call.query));
}

template <class Query>
Task<> Inspector::run_call(Caller caller, Query query) {
  sessions_.send_result(caller, co_await run_query(std::move(query)));
}

Task<InspectResult> Inspector::run_query(ActivityQuery query) {
  if (query.interval <= 0s || query.interval > max_activity_interval)
    co_return {.status = Status::invalid_argument};
  ActivityWindow window;
  sessions_.get_monitor().add_window(window);
  co_await sleep_for(context_.scheduler, query.interval);
  Activity activity{
      .users = window.users.select_top_rows(max_activity_row_count),
      .clients = describe_rows(sessions_, window.clients.select_top_rows(max_activity_row_count))};
  for (std::size_t index = 0; index < operation_names.size(); ++index) {
    const CallTotals& totals = window.operations.at(index);
    add_totals(activity.totals, totals);
    if (totals.call_count > 0)
      activity.operations.push_back({std::string{operation_names.at(index)}, totals});
  }
  co_return {ServerActivity{std::move(activity), window.targets.select_top_rows(max_activity_row_count)}};
}

Task<InspectResult> Inspector::run_query(DirectoryPathsQuery query) {
  if (query.inodes.size() > max_inspected_path_count) co_return {.status = Status::invalid_argument};
  PeerBroadcast broadcast{broadcasts_, broadcast_timeout};
  co_return {co_await query_paths(broadcast, std::move(query.inodes), PathKind::directory)};
}

Task<InspectResult> Inspector::run_query(LocksQuery query) {
  const auto& [inode, groups, directory, name] = query.selection;
  std::vector<GrantKey> keys;
  if (!name.empty())
    keys.push_back(
        GrantKey::for_name(directory, hash_name(context_.cluster_map.name_hash_seed, directory, name)));
  for (const Groups group : {Groups::ownership, Groups::link, Groups::xattr, Groups::size, Groups::dirstat}) {
    if (has_any(groups, group)) keys.push_back(GrantKey::for_group(inode, group));
  }
  PeerBroadcast broadcast{broadcasts_, broadcast_timeout};
  std::vector<LockReport> locks = co_await query_locks(broadcast, std::move(keys));
  co_return {LocksQuery::Result{std::move(locks), broadcast.get_silent_servers()}};
}

}  // namespace fieldlock
