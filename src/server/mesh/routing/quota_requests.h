#pragma once

#include <utility>
#include <vector>

#include "server/mesh/routing/router.h"

namespace fieldlock {

template <class Request>
Task<typename Request::Reply> call_quota_service(Router& router, ShardId shard, Request request) {
  const auto call = router.call(shard, ShardQuotaCall{std::move(request)});
  ShardQuotaResult result = co_await call;
  co_return std::get<typename Request::Reply>(std::move(result.reply));
}

/// Sends each request to the shard with its index, all at once.
template <class Request>
Task<std::vector<typename Request::Reply>> call_quota_services(Router& router,
                                                               std::vector<Request> requests) {
  std::vector<Router::Pending<ShardQuotaResult>> calls;
  calls.reserve(requests.size());
  for (Request& request : requests)
    calls.push_back(router.call(static_cast<ShardId>(calls.size()), ShardQuotaCall{std::move(request)}));
  std::vector<typename Request::Reply> replies;
  for (const auto& call : calls) {
    ShardQuotaResult result = co_await call;
    replies.push_back(std::get<typename Request::Reply>(std::move(result.reply)));
  }
  co_return replies;
}

}  // namespace fieldlock
