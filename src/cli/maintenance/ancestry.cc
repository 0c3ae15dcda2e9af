#include "cli/maintenance/ancestry.h"

namespace fieldlock {

Task<OrError<>> Ancestry::load_ancestors(std::vector<InodeId> inodes) {
  MaintenanceSession& session = cut_.get_session();
  while (!inodes.empty()) {
    std::vector<std::vector<InodeId>> batches;
    std::ranges::sort(inodes);
    for (const InodeId inode : std::exchange(inodes, {})) {
      const ShardId shard = get_home_shard(inode);
      const bool is_valid = inode != root_inode && std::to_underlying(shard) < cut_.get_shard_count();
      if (!is_valid || !links_.try_emplace(inode).second) continue;
      if (batches.empty() || get_home_shard(batches.back().front()) != shard ||
          2 * batches.back().size() == LookupQuery::max_key_count) {
        batches.emplace_back();
      }
      batches.back().push_back(inode);
    }
    const OrError<> result =
        co_await session.run_tasks(batches.size(), session.get_concurrency(), [&](std::size_t index) {
          return load_links(get_home_shard(batches[index].front()), batches[index], inodes);
        });
    if (!result) co_return result;
  }
  co_return {};
}

Task<OrError<>> Ancestry::load_links(ShardId shard, std::vector<InodeId> inodes,
                                     std::vector<InodeId>& parents) {
  LookupQuery query;
  for (const InodeId inode : inodes) {
    query.keys.push_back(make_key(RowKind::inode, inode));
    query.keys.push_back(make_key(RowKind::directory, inode));
  }
  const auto values = co_await cut_.query_shard(shard, std::move(query));
  if (!values) co_return std::unexpected(values.error());
  for (std::size_t index = 0; index < inodes.size(); ++index) {
    const auto inode = decode<InodeRow>(values->at(2 * index).value_or(""));
    const auto directory = decode<DirectoryRow>(values->at((2 * index) + 1).value_or(""));
    if (!inode || !directory) continue;
    links_[inodes[index]] = {inode->link.parent, directory->name};
    parents.push_back(inode->link.parent);
  }
  co_return {};
}

const Ancestry::Link* Ancestry::find_link(InodeId directory) const {
  const auto position = links_.find(directory);
  return position != links_.end() && position->second ? &*position->second : nullptr;
}

std::optional<std::string> Ancestry::find_path(InodeId directory, std::string_view name) const {
  std::vector<std::string_view> names;
  if (!name.empty()) names.push_back(name);
  while (directory != root_inode) {
    const Link* link = find_link(directory);
    if (link == nullptr || names.size() > links_.size()) return std::nullopt;
    names.push_back(link->name);
    directory = link->parent;
  }
  return fmt::format("/{}", fmt::join(names.rbegin(), names.rend(), "/"));
}

std::vector<InodeId> Ancestry::find_cycles() const {
  std::vector<InodeId> cycles;
  std::map<InodeId, InodeId> walk_origins;
  for (const auto& [origin, link] : links_) {
    InodeId directory = origin;
    if (walk_origins.contains(origin)) continue;
    while (find_link(directory) != nullptr && walk_origins.emplace(directory, origin).second)
      directory = find_link(directory)->parent;
    if (find_link(directory) != nullptr && walk_origins.at(directory) == origin) cycles.push_back(directory);
  }
  return cycles;
}

}  // namespace fieldlock
