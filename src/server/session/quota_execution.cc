#include "server/session/quota_execution.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/protocol/permissions.h"
#include "fieldlock/limits.h"
#include "server/mesh/routing/quota_requests.h"

namespace fieldlock {
namespace {

using UsageById = absl::btree_map<std::uint32_t, Usage>;

std::pair<std::uint64_t, std::uint64_t> clamp_for_reply(const Usage& usage) {
  const RecursiveTotals totals =
      Counts{.file_count = usage.file_count, .bytes = usage.bytes}.clamp_for_reply();
  return {totals.file_count, totals.byte_count};
}

std::vector<OwnerUsage> list_owners(const UsageById& usages) {
  std::vector<OwnerUsage> owners;
  for (const auto& [id, usage] : usages) {
    const auto [file_count, byte_count] = clamp_for_reply(usage);
    owners.push_back({id, file_count, byte_count});
  }
  std::ranges::sort(owners, [](const OwnerUsage& left, const OwnerUsage& right) {
    return std::tie(right.byte_count, right.file_count, left.id) <
           std::tie(left.byte_count, left.file_count, right.id);
  });
  owners.resize(std::min(owners.size(), max_reported_owner_count));
  return owners;
}

class QuotaExecution {
 public:
  QuotaExecution(ServerContext context, Router& router, QuotaCall call)
      : shard_count_(context.cluster_map.shard_count), router_(router), call_(std::move(call)) {}

  Task<QuotaResult> run() {
    if (call_.action == QuotaAction::get_usage) co_return co_await read_owner_usage();
    if (call_.action != QuotaAction::get && !is_root(call_.credentials)) co_return {Status::not_permitted};
    InodePlacement placement = co_await read_placement(call_.inode);
    if (placement.status == Status::ok && placement.type != FileType::directory) {
      if (call_.action != QuotaAction::get) co_return {Status::not_directory};
      placement = co_await read_placement(placement.parent);
    }
    if (call_.is_change()) {
      const QuotaChange change{.directory = call_.inode,
                               .file_limit = call_.file_limit,
                               .byte_limit = call_.byte_limit,
                               .should_remove = call_.action == QuotaAction::remove,
                               .change_id = call_.change_id,
                               .is_stale = placement.status != Status::ok};
      const Status status = co_await call_quota_service(router_, quota_manager_shard, change);
      co_return {status};
    }
    if (placement.status != Status::ok) co_return {placement.status};
    if (call_.action == QuotaAction::list) co_return co_await read_quotas({});
    if (placement.quotas.empty()) co_return {};
    co_return co_await read_quotas(std::move(placement.quotas));
  }

 private:
  Task<InodePlacement> read_placement(InodeId inode) {
    return call_quota_service(router_, get_home_shard(inode), PlacementRead{inode});
  }

  /// Reads `directories` and their ancestors, one level at a time.
  Task<> read_ancestors(absl::btree_set<InodeId> directories) {
    while (!directories.empty()) {
      std::vector<std::pair<InodeId, Router::Pending<ShardQuotaResult>>> calls;
      for (const InodeId directory : std::exchange(directories, {})) {
        if (placements_.try_emplace(directory).second)
          calls.emplace_back(
              directory, router_.call(get_home_shard(directory), ShardQuotaCall{PlacementRead{directory}}));
      }
      for (const auto& [directory, call] : calls) {
        ShardQuotaResult result = co_await call;
        const InodePlacement& placement = placements_[directory] =
            std::get<InodePlacement>(std::move(result.reply));
        if (placement.status == Status::ok) directories.insert(placement.parent);
      }
    }
  }

  /// Returns `directory` and its ancestors below the root. Concurrent renames can end the list early.
  [[nodiscard]] std::vector<InodeId> list_ancestors(InodeId directory) const {
    std::vector<InodeId> ancestors;
    while (directory != root_inode && placements_.at(directory).status == Status::ok &&
           ancestors.size() < placements_.size())
      ancestors.push_back(std::exchange(directory, placements_.at(directory).parent));
    return ancestors;
  }

  [[nodiscard]] std::string format_path(const std::vector<InodeId>& ancestors, std::size_t max_bytes) const {
    std::string path;
    InodeId top = root_inode;
    for (const InodeId directory : ancestors) {
      const InodePlacement& placement = placements_.at(directory);
      if (path.size() + placement.name.size() >= max_bytes) break;
      path.insert(0, '/' + placement.name);
      top = placement.parent;
    }
    if (top != root_inode) return fmt::format("inode:{}{}", std::to_underlying(top), path);
    return path.empty() ? "/" : path;
  }

  /// Without `ids`, it reads the quotas beneath the addressed directory.
  Task<QuotaResult> read_quotas(QuotaIds ids) {
    const bool is_listing = ids.empty();
    DefinitionsRead definitions_read{std::move(ids)};
    const std::vector<QuotaDefinition> definitions =
        co_await call_quota_service(router_, quota_manager_shard, std::move(definitions_read));
    if (definitions.empty()) co_return {};
    QuotaUsageRead usage_read;
    absl::btree_set<InodeId> directories;
    for (const QuotaDefinition& definition : definitions) {
      usage_read.quotas.push_back(definition.id);
      directories.insert(definition.directory);
    }
    const std::vector<std::vector<Usage>> shares =
        co_await call_quota_services(router_, std::vector(shard_count_, usage_read));
    co_await read_ancestors(std::move(directories));

    const std::size_t max_bytes = std::min(max_path_bytes, max_client_frame_bytes / 2 / definitions.size());
    QuotaResult result;
    for (std::size_t index = 0; index < definitions.size(); ++index) {
      const auto& [id, directory, file_limit, byte_limit, state] = definitions[index];
      if (placements_.at(directory).status != Status::ok) {
        // The quota of a removed directory ends here.
        router_.send_notification(quota_manager_shard,
                                  ShardQuotaCall{QuotaChange{.directory = directory, .should_remove = true}});
        continue;
      }
      const std::vector<InodeId> ancestors = list_ancestors(directory);
      if (is_listing && call_.inode != root_inode && std::ranges::count(ancestors, call_.inode) == 0)
        continue;
      Usage usage;
      for (const std::vector<Usage>& share : shares) usage += share.at(index);
      const auto [file_count, byte_count] = clamp_for_reply(usage);
      result.quotas.push_back({directory, format_path(ancestors, max_bytes), file_limit, byte_limit,
                               file_count, byte_count, state == QuotaState::counting});
    }
    if (is_listing) {
      std::ranges::sort(result.quotas, {}, &Quota::path);
    } else {
      std::ranges::sort(result.quotas, std::greater{},
                        [&](const Quota& quota) { return list_ancestors(quota.directory).size(); });
    }
    co_return result;
  }

  Task<QuotaResult> read_owner_usage() {
    if (call_.inode != root_inode) co_return {Status::invalid_argument};
    const Credentials& caller = call_.credentials;
    QuotaResult result;
    UsageById users;
    UsageById groups;
    std::vector<OwnerUsagePage> pages =
        co_await call_quota_services(router_, std::vector<OwnerUsageRead>(shard_count_));
    for (std::size_t shard = 0; shard < shard_count_;) {
      const OwnerUsagePage page = std::move(pages[shard]);
      result.is_counting = result.is_counting || page.is_counting;
      for (const auto& [owner, usage] : page.rows) {
        if (is_root(caller) || owner.uid == caller.uid) users[owner.uid] += usage;
        if (is_root(caller) || is_group_member(caller, owner.gid)) groups[owner.gid] += usage;
      }
      if (page.next) {
        pages[shard] =
            co_await call_quota_service(router_, static_cast<ShardId>(shard), OwnerUsageRead{*page.next});
      } else {
        ++shard;
      }
    }
    result.users = list_owners(users);
    result.groups = list_owners(groups);
    co_return result;
  }

  std::size_t shard_count_;
  Router& router_;
  QuotaCall call_;
  absl::btree_map<InodeId, InodePlacement> placements_;
};

}  // namespace

Task<QuotaResult> execute_quota_call(ServerContext context, Router& router, QuotaCall call) {
  QuotaExecution execution{context, router, std::move(call)};
  co_return co_await execution.run();
}

}  // namespace fieldlock
