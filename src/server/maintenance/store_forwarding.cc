#include "server/maintenance/store_forwarding.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/base/expected.h"
#include "common/base/overloaded.h"
#include "contents/markers/markers.h"

namespace fieldlock {
namespace {

constexpr Duration max_forwarding_timeout = 600s;

MaintenanceResult refuse_without_store() {
  return {Status::not_supported, "the cluster has no content store"};
}

bool is_marker_name(std::string_view name) { return name.starts_with(marker_prefix) && !name.contains("/."); }

bool concerns_markers(const StoreRequest& request) {
  return std::visit(
      Overloaded{[](const PutRequest& put) {
                   return is_marker_name(put.name) && put.mode == PutMode::create && put.signature.empty() &&
                          !std::ranges::count(put.parts, nullptr);
                 },
                 [](const GetRequest& get) { return is_marker_name(get.name) && get.signature.empty(); },
                 [](const DeleteRequest& deletion) { return is_marker_name(deletion.name); },
                 [](const ListRequest& list) { return is_marker_name(list.prefix); }},
      request);
}

Task<StoreResult<StoreReply>> send_request(ObjectStore& store, StoreRequest request) {
  const auto make_empty_reply = [] { return StoreReply{}; };
  if (auto* put = std::get_if<PutRequest>(&request))
    co_return transform_value(co_await store.put_object(std::move(*put)), make_empty_reply);
  if (auto* deletion = std::get_if<DeleteRequest>(&request))
    co_return transform_value(co_await store.delete_object(std::move(deletion->name)), make_empty_reply);
  if (auto* get = std::get_if<GetRequest>(&request)) {
    co_return transform_value(co_await store.get_object(std::move(*get)),
                              [](std::string&& bytes) { return StoreReply{.bytes = std::move(bytes)}; });
  }
  co_return transform_value(co_await store.list_objects(std::get<ListRequest>(std::move(request))),
                            [](ObjectPage&& page) { return StoreReply{.page = std::move(page)}; });
}

}  // namespace

Task<MaintenanceResult> forward_request(const MaintenanceEnvironment& environment,
                                        CollectionRequest request) {
  const auto shard_number = std::to_underlying(request.shard);
  if (environment.object_store == nullptr) co_return refuse_without_store();
  if (shard_number >= environment.context.cluster_map.shard_count)
    co_return MaintenanceResult{Status::invalid_argument,
                                fmt::format("shard {} does not exist", shard_number)};
  Scheduler& scheduler = environment.context.scheduler;
  const Future<CollectionResult> future{scheduler};
  const std::uint64_t id = environment.router.send(request.shard, std::move(request.call),
                                                   [future](ShardId /*shard*/, ShardReplyBody&& body) {
                                                     future.set(std::get<CollectionResult>(std::move(body)));
                                                   });
  const absl::Cleanup cancel_request{[&] { environment.router.cancel(id); }};
  const Timer timer{
      scheduler, std::clamp(request.timeout, Duration{}, max_forwarding_timeout), [&] {
        future.set({.error = fmt::format("shard {} does not answer", shard_number), .is_retryable = true});
      }};
  const CollectionResult result = co_await future;
  co_return result.is_retryable ? MaintenanceResult{Status::retry, result.error} : make_reply(result);
}

Task<MaintenanceResult> forward_request(const MaintenanceEnvironment& environment, MarkerRequest request) {
  if (environment.object_store == nullptr) co_return refuse_without_store();
  if (!concerns_markers(request.request))
    co_return MaintenanceResult{Status::invalid_argument,
                                "the request must create, read, list or delete markers"};
  StoreResult<StoreReply> result =
      co_await send_request(*environment.object_store, std::move(request.request));
  if (result) co_return make_reply(MarkerRequest::Result{.reply = std::move(*result)});
  if (result.error().kind == StoreErrorKind::unavailable)
    co_return MaintenanceResult{Status::retry, result.error().message};
  co_return make_reply(MarkerRequest::Result{.error = std::move(result.error())});
}

}  // namespace fieldlock
