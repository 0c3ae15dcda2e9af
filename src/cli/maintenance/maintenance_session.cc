#include "cli/maintenance/maintenance_session.h"

#include "client/errors.h"

namespace fieldlock {
namespace {

/// What the workers of run_tasks share.
struct TaskQueue {
  std::size_t task_count = 0;
  const MaintenanceSession::IndexedTask& make_task;
  Future<OrError<>> outcome;
  std::size_t started_count = 0;
  std::size_t finished_count = 0;
};

Task<> run_worker(TaskQueue& queue) {
  while (queue.started_count < queue.task_count && !queue.outcome.is_set()) {
    OrError<> result = co_await queue.make_task(queue.started_count++);
    if (!result || ++queue.finished_count == queue.task_count) queue.outcome.set(std::move(result));
  }
}

}  // namespace

Task<OrError<>> MaintenanceSession::run_tasks(std::size_t task_count, std::size_t concurrency,
                                              IndexedTask make_task) {
  if (task_count == 0) co_return {};
  TaskQueue queue{task_count, make_task, Future<OrError<>>{get_scheduler()}};
  TaskScope workers;
  for (std::size_t index = 0; index < concurrency; ++index) workers.spawn(run_worker(queue));
  co_return co_await queue.outcome;
}

std::uint32_t MaintenanceSession::limit_page_size(std::uint32_t row_count) const {
  if (row_limiter_.get_rate() == 0) return row_count;
  return std::min<std::uint64_t>(row_count, 1 + (row_limiter_.get_rate() / (2 * get_concurrency())));
}

Task<> MaintenanceSession::pace_rows(std::uint64_t row_count) {
  const Duration pause = row_limiter_.charge_units(get_scheduler().get_time(), row_count);
  if (pause != Duration{}) co_await sleep_for(get_scheduler(), pause);
}

std::unexpected<Error> MaintenanceSession::make_server_error(ServerId server, Status status,
                                                             std::string_view message) {
  return client::make_error(status, fmt::format("server {}: {}", std::to_underlying(server), message));
}

Task<Result<std::string>> MaintenanceSession::exchange(ServerId server, std::string request,
                                                       Duration timeout) {
  Result<ResultBody> body = co_await caller_.call(server, MaintenanceCall{std::move(request)}, timeout);
  if (!body) co_return make_server_error(server, body.error().status, body.error().message);
  auto* result = std::get_if<MaintenanceResult>(&*body);
  if (result == nullptr) co_return make_server_error(server, Status::invalid_argument, "unexpected reply");
  if (result->status != Status::ok) co_return make_server_error(server, result->status, result->body);
  co_return std::move(result->body);
}

Task<Result<std::vector<ServerId>>> MaintenanceSession::find_servers() {
  std::vector<ServerId> answering_servers;
  Error error;
  // An answer may reveal further servers.
  for (std::uint32_t asked_count = 0; asked_count < server_count_;) {
    std::vector<ServerId> servers;
    while (asked_count < server_count_) servers.push_back(static_cast<ServerId>(asked_count++));
    const std::vector<Result<ClusterMap>> maps = co_await broadcast(servers, ClusterMapRequest{});
    for (std::size_t index = 0; index < servers.size(); ++index) {
      const Result<ClusterMap>& map = maps[index];
      if (!map && error.status != Status::access_denied) error = map.error();
      if (!map) continue;
      if (answering_servers.empty() || map->membership.version > cluster_map_.membership.version)
        cluster_map_ = *map;
      answering_servers.push_back(servers[index]);
    }
    server_count_ =
        std::max(server_count_,
                 caller_.get_transport().learn_addresses(cluster_map_.membership.get_client_addresses()));
  }
  if (answering_servers.empty()) co_return std::unexpected(std::move(error));
  const std::vector<ServerId> members = cluster_map_.get_members();
  std::erase_if(answering_servers,
                [&](ServerId server) { return !std::ranges::binary_search(members, server); });
  if (!answering_servers.empty() &&
      std::ranges::count(answering_servers, members[member_index_ % members.size()]) == 0) {
    member_index_ = std::ranges::find(members, answering_servers.front()) - members.begin();
  }
  co_return answering_servers;
}

Task<OrError<bool>> MaintenanceSession::query_store_presence() {
  if (const auto servers = co_await find_servers(); !servers)
    co_return std::unexpected(servers.error().message);
  co_return co_await call_any_server(StorePresenceRequest{});
}

}  // namespace fieldlock
