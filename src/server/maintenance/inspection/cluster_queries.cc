#include "server/maintenance/inspection/cluster_queries.h"

#include <fmt/format.h>

#include <set>

#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

/// Also ends the cycles that concurrent renames can put into the answers.
constexpr std::size_t max_path_depth = 64;

using ParentLinks = std::map<InodeId, ParentLink>;

/// A recalled cached value waits for its server's clients, if any of them has not acknowledged.
void replace_servers_with_clients(std::vector<LockHolder>& blockers, const std::vector<LockHolder>& holders) {
  for (const LockHolder& blocker : std::exchange(blockers, {})) {
    const std::size_t count = blockers.size();
    std::ranges::copy_if(holders, std::back_inserter(blockers), [&](const LockHolder& holder) {
      return blocker.kind == HolderKind::cached_value && holder.kind == HolderKind::grant &&
             holder.is_recalled && holder.server == blocker.server;
    });
    if (blockers.size() == count) blockers.push_back(blocker);
  }
  limit_holders(blockers, max_reported_blocker_count);
}

void finish_report(LockReport& report) {
  limit_holders(report.holders, max_reported_holder_count);
  std::ranges::sort(report.waiters, std::greater{}, &LockWaiter::wait_ms);
  report.waiters.resize(std::min(report.waiters.size(), max_reported_waiter_count));
  for (LockWaiter& waiter : report.waiters) replace_servers_with_clients(waiter.blockers, report.holders);
}

Task<> add_processes(PeerBroadcast& broadcast, std::vector<LockReport>& reports) {
  std::map<ClientId, std::vector<ClientDescription*>> mentions;
  const auto add_mention = [&](ClientDescription& client) {
    if (client.id != 0) mentions[ClientId{client.id}].push_back(&client);
  };
  for (LockReport& report : reports) {
    for (LockHolder& holder : report.holders) add_mention(holder.client);
    for (LockWaiter& waiter : report.waiters) {
      add_mention(waiter.client);
      for (LockHolder& blocker : waiter.blockers) add_mention(blocker.client);
    }
  }
  if (mentions.empty()) co_return;
  PeerQuery query;
  for (const auto& [client, descriptions] : mentions) query.clients.push_back(client);
  for (const PeerAnswer& answer : co_await broadcast.ask_servers(std::move(query))) {
    for (const ClientDescription& client : answer.clients) {
      for (ClientDescription* mention : mentions[ClientId{client.id}]) *mention = client;
    }
  }
}

std::string build_path(const ParentLinks& links, InodeId inode, PathKind kind) {
  const auto format_inode = [&] { return fmt::format("inode:{}", std::to_underlying(inode)); };
  std::string path;
  for (std::size_t depth = 0; inode != root_inode; ++depth) {
    const auto link = links.find(inode);
    if (link == links.end() || depth == max_path_depth || path.size() > max_path_bytes)
      return format_inode() + path;
    if (link->second.name || kind == PathKind::inode)
      path.insert(0, "/" + link->second.name.value_or(format_inode()));
    inode = link->second.parent;
  }
  return path.empty() ? "/" : path;
}

}  // namespace

void merge_report(LockReport& report, const LockReport& share) {
  // LockState::shared may be the default of a name's home, which yields to the shard that has the lock.
  report.state = std::max(report.state, share.state);
  report.holder_count += share.holder_count;
  report.waiter_count += share.waiter_count;
  report.holders.insert(report.holders.end(), share.holders.begin(), share.holders.end());
  report.waiters.insert(report.waiters.end(), share.waiters.begin(), share.waiters.end());
}

Task<std::vector<LockReport>> query_locks(PeerBroadcast& broadcast, std::vector<GrantKey> keys) {
  std::vector<LockReport> reports;
  reports.reserve(keys.size());
  for (const GrantKey& key : keys) reports.push_back({.inode = key.inode, .group = key.group});
  for (const PeerAnswer& answer : co_await broadcast.ask_servers({.keys = std::move(keys)})) {
    for (std::size_t index = 0; index < std::min(reports.size(), answer.locks.size()); ++index)
      merge_report(reports[index], answer.locks[index]);
  }
  for (LockReport& report : reports) finish_report(report);
  co_await add_processes(broadcast, reports);
  co_return reports;
}

Task<std::vector<std::string>> query_paths(PeerBroadcast& broadcast, std::vector<InodeId> inodes,
                                           PathKind kind) {
  ParentLinks links;
  std::set<InodeId> visited{root_inode};
  PeerQuery query;
  const auto add_to_query = [&](InodeId inode) {
    if (visited.insert(inode).second) query.inodes.push_back(inode);
  };
  for (const InodeId inode : inodes) add_to_query(inode);
  for (std::size_t depth = 0; depth < max_path_depth && !query.inodes.empty(); ++depth) {
    for (const PeerAnswer& answer : co_await broadcast.ask_servers(std::exchange(query, {}))) {
      for (const ParentLink& link : answer.parents) {
        links.emplace(link.inode, link);
        add_to_query(link.parent);
      }
    }
  }
  std::vector<std::string> paths;
  paths.reserve(inodes.size());
  for (const InodeId inode : inodes) paths.push_back(build_path(links, inode, kind));
  co_return paths;
}

}  // namespace fieldlock
