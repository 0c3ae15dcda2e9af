#include "server/maintenance/maintenance_service.h"

#include <fmt/format.h>

#include "server/maintenance/store_forwarding.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_cut_count = 8;
/// Of one cut, and of all loads.
constexpr std::size_t max_request_count = 1024;
constexpr Duration expiry_check_period = 1s;

Task<> reply_when_done(Task<MaintenanceResult> handler, MaintenanceService::ReplyCallback on_reply) {
  on_reply(co_await handler);
}

void spawn_handler(TaskScope& scope, Task<MaintenanceResult> handler,
                   MaintenanceService::ReplyCallback on_reply) {
  if (scope.get_task_count() >= max_request_count)
    return on_reply({Status::retry, fmt::format("{} maintenance requests are running", max_request_count)});
  scope.spawn(reply_when_done(std::move(handler), std::move(on_reply)));
}

}  // namespace

void MaintenanceService::start_call(const MaintenanceCall& call, ReplyCallback on_reply) {
  std::optional<MaintenanceRequest> request = decode<MaintenanceRequest>(call.request);
  if (!request) return on_reply({Status::invalid_argument, "the maintenance request is malformed"});
  std::visit([&](auto& typed) { start_request(std::move(typed), std::move(on_reply)); }, *request);
}

template <class Request>
void MaintenanceService::start_request(Request request, ReplyCallback on_reply) {
  if constexpr (std::same_as<Request, ClusterMapRequest>) {
    on_reply(make_reply(environment_.context.cluster_map));
  } else if constexpr (std::same_as<Request, CloseCutRequest>) {
    cuts_.erase(request.cut);
    on_reply(make_reply());
  } else if constexpr (std::same_as<Request, StorePresenceRequest>) {
    on_reply(make_reply(environment_.object_store != nullptr));
  } else if constexpr (OneOf<Request, CollectionRequest, MarkerRequest>) {
    spawn_handler(forwarded_requests_, forward_request(environment_, std::move(request)),
                  std::move(on_reply));
  } else if constexpr (requires { request.cut; }) {
    start_cut_request(std::move(request), std::move(on_reply));
  } else {
    spawn_handler(load_requests_, loader_.handle(std::move(request)), std::move(on_reply));
  }
}

template <class Request>
void MaintenanceService::start_cut_request(Request request, ReplyCallback on_reply) {
  if constexpr (std::same_as<Request, OpenCutRequest>) {
    cuts_.erase(request.cut);
    if (cuts_.size() >= max_cut_count)
      return on_reply(
          {Status::busy, fmt::format("{} scrubs, backups, finds or purges are running", max_cut_count)});
    open_cut(request.cut);
  }
  const auto position = cuts_.find(request.cut);
  if (position == cuts_.end())
    return on_reply({Status::stale, "the cut has expired, or the server restarted"});
  OpenCut& open_cut = position->second;
  open_cut.request_time = environment_.context.scheduler.get_time();
  if constexpr (std::same_as<Request, RenewCutRequest>) {
    on_reply(make_reply());
  } else {
    spawn_handler(open_cut.requests, open_cut.cut.handle(std::move(request)), std::move(on_reply));
  }
}

void MaintenanceService::open_cut(CutId id) {
  cuts_.try_emplace(id, environment_);
  if (!expiry_timer_.is_pending())
    expiry_timer_ = {environment_.context.scheduler, expiry_check_period, [this] { close_abandoned_cuts(); }};
}

void MaintenanceService::close_abandoned_cuts() {
  Scheduler& scheduler = environment_.context.scheduler;
  std::erase_if(cuts_, [&](const auto& element) {
    const OpenCut& open_cut = element.second;
    const bool is_expired =
        open_cut.cut.is_abandoned() || scheduler.get_time() > open_cut.request_time + cut_idle_timeout;
    if (is_expired) environment_.context.counters.record("maintenance.cut_expired");
    return is_expired;
  });
  if (!cuts_.empty()) expiry_timer_ = {scheduler, expiry_check_period, [this] { close_abandoned_cuts(); }};
}

}  // namespace fieldlock
