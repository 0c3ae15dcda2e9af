#include "server/session/content_router.h"

#include <algorithm>
#include <map>

namespace fieldlock {
namespace {

ShardId get_item_shard(InodeId inode) { return get_home_shard(inode); }
ShardId get_item_shard(const ContentId& content) { return get_home_shard(content.inode); }
ShardId get_item_shard(const RemovalRecord& record) { return get_item_shard(record.content); }

template <class Request>
std::map<ShardId, ContentCall> divide_request(const Request& request) {
  std::map<ShardId, ContentCall> calls;
  if constexpr (requires { request.items; }) {
    for (const auto& item : request.items) {
      ContentCall& call = calls.try_emplace(get_item_shard(item), Request{}).first->second;
      std::get<Request>(call.request).items.push_back(item);
    }
  } else if constexpr (requires { request.shard; }) {
    calls[request.shard] = {request};
  } else if constexpr (requires { request.inode; }) {
    calls[get_item_shard(request.inode)] = {request};
  } else {
    calls[get_home_shard(root_inode)] = {request};
  }
  return calls;
}

std::map<ShardId, ContentCall> divide_call(const ContentCall& call) {
  return std::visit([](const auto& request) { return divide_request(request); }, call.request);
}

}  // namespace

Task<ContentResult> ContentRouter::forward_call(ContentCall call) {
  // All parts leave at once, so a shard without a leader delays no report to the others.
  std::vector<Router::Pending<ContentResult>> parts;
  for (auto& [shard, part] : divide_call(call)) parts.push_back(router_.call(shard, std::move(part)));
  ContentResult result;
  std::vector<ContentUsage> usages;
  std::vector<InodeId> removed_inodes;
  for (const auto& part : parts) {
    result = co_await part;
    if (const auto* part_usages = std::get_if<std::vector<ContentUsage>>(&result.reply))
      std::ranges::copy(*part_usages, std::back_inserter(usages));
    if (const auto* inodes = std::get_if<std::vector<InodeId>>(&result.reply))
      std::ranges::copy(*inodes, std::back_inserter(removed_inodes));
  }
  if (std::holds_alternative<ContentUsageRead>(call.request)) result.reply = std::move(usages);
  if (std::holds_alternative<OpenFileReport>(call.request)) result.reply = std::move(removed_inodes);
  co_return result;
}

Task<NamespaceIdentity> ContentRouter::read_identity() {
  const ContentResult result = co_await forward_call({IdentityRead{}});
  co_return known_identity_ = std::get<NamespaceDescription>(result.reply).identity;
}

bool is_valid_content_call(const ContentCall& call, const ClusterMap& cluster_map) {
  const auto is_shard = [&](ShardId shard) { return std::to_underlying(shard) < cluster_map.shard_count; };
  return std::visit(
      [&](const auto& request) {
        if constexpr (requires { request.items; }) {
          return request.items.size() <= max_content_item_count &&
                 std::ranges::all_of(request.items, is_shard,
                                     [](const auto& item) { return get_item_shard(item); });
        } else if constexpr (requires { request.shard; }) {
          return is_shard(request.shard);
        } else if constexpr (requires { request.inode; }) {
          return is_shard(get_item_shard(request.inode));
        } else {
          return true;
        }
      },
      call.request);
}

}  // namespace fieldlock
