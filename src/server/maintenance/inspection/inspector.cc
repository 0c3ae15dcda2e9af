#include "server/maintenance/inspection/inspector.h"

#include "common/base/overloaded.h"
#include "server/maintenance/inspection/cluster_queries.h"
#include "server/maintenance/inspection/loop_reports.h"
#include "server/mesh/loop_calls.h"

namespace fieldlock {
namespace {

/// Each `fieldlock top` that is among them adds its cost to every call of the server.
constexpr std::size_t max_call_count = 8;
constexpr std::size_t max_local_call_count = 1024;
/// A silent server must not delay the answer until a blocked write has outlasted its holder's lease.
constexpr Duration broadcast_timeout = 400ms;

}  // namespace

Inspector::Inspector(ServerContext context, const SlowOperationOptions& options, InspectedLoops loops,
                     const Replicator& replicator)
    : context_(context),
      loops_(std::move(loops)),
      replicator_(replicator),
      broadcasts_(context),
      slow_operations_(context, options, loops_, broadcasts_) {
  for (const InspectedLoop& loop : loops_) {
    loop.sessions.set_call_handler([this, &mesh = loop.context.mesh](Caller caller, InspectCall call) {
      mesh.post(peer_loop, [this, id = mesh.get_self().loop, caller, call = std::move(call)]() mutable {
        start_call(id, caller, std::move(call));
      });
    });
  }
}

void Inspector::receive(Peer sender, InspectionMessage& message) {
  std::visit(Overloaded{
                 [&](PeerQuery& query) {
                   // The sender repeats a query that gets no answer.
                   if (local_calls_.get_task_count() < max_local_call_count)
                     local_calls_.spawn(answer_query(sender.server, std::move(query)));
                 },
                 [&](PeerAnswer& answer) { broadcasts_.receive(sender.server, std::move(answer)); },
                 [&](auto& eviction_message) { eviction_recovery_.receive(sender.server, eviction_message); },
             },
             message);
}

Task<> Inspector::answer_query(ServerId sender, PeerQuery query) {
  const auto query_loop = [this, &query](std::size_t index) { return answer_on_loop(loops_[index], query); };
  PeerAnswer answer = merge_answers(co_await call_on_all_loops(context_, query_loop));
  if (query.waiter) {
    ReplicationMetrics replication = replicator_.get_metrics();
    answer.sync_age = replication.sync_age;
    for (ShardProgress& progress : answer.shards)
      progress.commit_age = replication.commit_ages[progress.shard];
  }
  context_.mesh.send(sender, Channel::inspection, InspectionMessage{std::move(answer)});
}

Task<NodeMetrics> Inspector::gather_metrics(StatusResult status) {
  const auto read_metrics = [this](std::size_t index) {
    return LoopMetrics{loops_[index].sessions.get_metrics(), loops_[index].context.counters.get_histograms()};
  };
  LoopMetrics metrics = merge_metrics(co_await call_on_all_loops(context_, read_metrics));
  Duration max_loop_delay{};
  for (const InspectedLoop& loop : loops_)
    max_loop_delay = std::max(max_loop_delay, loop.context.mesh.get_loop_delay());
  co_return {.status = std::move(status),
             .sessions = metrics.sessions,
             .replication = replicator_.get_metrics(),
             .histograms = std::move(metrics.histograms),
             .max_loop_delay = max_loop_delay};
}

void Inspector::start_call(LoopId loop, Caller caller, InspectCall call) {
  const auto spawn = [&](TaskScope& scope, std::size_t max_count, Task<InspectResult> query) {
    if (scope.get_task_count() >= max_count) return send_result(loop, caller, {.status = Status::busy});
    scope.spawn(run_call(loop, caller, std::move(query)));
  };
  std::visit(
      Overloaded{
          [&](ListSessionsQuery query) {
            spawn(local_calls_, max_local_call_count, list_sessions(query, caller.connection));
          },
          [&](EvictQuery query) {
            spawn(local_calls_, max_local_call_count, evict_client(query, caller.connection));
          },
          [&](SlowOperationsQuery /*query*/) { send_result(loop, caller, {slow_operations_.list_recent()}); },
          [&](auto query) { spawn(calls_, max_call_count, run_query(std::move(query))); },
      },
      std::move(call.query));
}

void Inspector::send_result(LoopId loop, Caller caller, InspectResult result) {
  context_.mesh.post(
      loop, [&sessions = loops_[std::to_underlying(loop)].sessions, caller,
             result = std::move(result)]() mutable { sessions.send_result(caller, std::move(result)); });
}

Task<> Inspector::run_call(LoopId loop, Caller caller, Task<InspectResult> query) {
  send_result(loop, caller, co_await query);
}

Task<InspectResult> Inspector::list_sessions(ListSessionsQuery query, ConnectionId caller) {
  const auto list_on_loop = [this, query, caller](std::size_t index) {
    return loops_[index].sessions.list_sessions(query.first, caller, max_page_session_count + 1);
  };
  co_return {merge_session_lists(co_await call_on_all_loops(context_, list_on_loop))};
}

Task<InspectResult> Inspector::evict_client(EvictQuery query, ConnectionId caller) {
  const auto evict_on_loop = [this, query, caller](std::size_t index) {
    return loops_[index].sessions.evict_client(query, caller);
  };
  SessionPage page;
  for (InspectResult& result : co_await call_on_all_loops(context_, evict_on_loop)) {
    if (result.status != Status::ok) co_return {.status = result.status};
    std::ranges::move(std::get<SessionPage>(result.value).sessions, std::back_inserter(page.sessions));
  }
  co_return {std::move(page)};
}

Task<InspectResult> Inspector::run_query(ActivityQuery query) {
  if (query.interval <= 0s || query.interval > max_activity_interval)
    co_return {.status = Status::invalid_argument};
  // Each element belongs to its loop. This task is destroyed early only after all loops have stopped.
  std::vector<std::unique_ptr<ActivityWindow>> windows(loops_.size());
  for (std::size_t index = 0; index < loops_.size(); ++index) {
    context_.mesh.post(static_cast<LoopId>(index), [&loop = loops_[index], &window = windows[index]] {
      window = std::make_unique<ActivityWindow>();
      loop.sessions.get_monitor().add_window(*window);
    });
  }
  co_await sleep_for(context_.scheduler, query.interval);
  const auto close_window = [this, &windows](std::size_t index) {
    return summarize_activity(loops_[index], *std::exchange(windows[index], nullptr));
  };
  co_return {merge_activities(co_await call_on_all_loops(context_, close_window))};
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
