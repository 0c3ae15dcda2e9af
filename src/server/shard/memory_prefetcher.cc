#include "server/shard/memory_prefetcher.h"

namespace fieldlock {

void MemoryPrefetcher::add_request(const ShardRequestBody& request) {
  if (const auto* read = std::get_if<ShardRead>(&request)) {
    if (read->name.empty())
      return add_inode(read->inode, read->sent_time ? read->selection.groups : Groups::none);
    add_name(read->inode, read->name, read->selection.groups, true);
  } else if (const auto* mutation = std::get_if<ShardMutation>(&request)) {
    add_mutation(mutation->mutation);
  } else if (const auto* prepare = std::get_if<PrepareRequest>(&request)) {
    for (const Query& query : prepare->queries) {
      if (const auto* name = std::get_if<NameQuery>(&query))
        add_name(name->directory, name->name, Groups::none);
      if (const auto* link = std::get_if<LastLinkQuery>(&query)) add_inode(link->inode, Groups::simple);
    }
  }
}

void MemoryPrefetcher::add_mutation(const Mutation& mutation) {
  space_.results.prefetch_client(clients_.emplace_back(mutation.client));
  const Groups groups = std::holds_alternative<SetSizeOperation>(mutation.operation)  ? Groups::size
                        : std::holds_alternative<UnlinkOperation>(mutation.operation) ? Groups::simple
                                                                                      : Groups::none;
  if (mutation.target.name.empty()) return add_inode(mutation.target.inode, groups);
  add_name(mutation.target.inode, mutation.target.name, groups);
  if (const auto* rename = std::get_if<RenameOperation>(&mutation.operation))
    add_name(rename->destination.inode, rename->destination.name, Groups::none);
}

void MemoryPrefetcher::add_name(InodeId directory, std::string_view name, Groups groups, bool is_read) {
  const std::uint64_t name_hash = hash_name(space_.cluster_map.name_hash_seed, directory, name);
  const Access& access = names_.emplace_back(GrantKey::for_name(directory, name_hash), groups, is_read,
                                             RowCache::hash_key(make_entry_key(directory, name_hash, name)));
  rows_.prefetch_slot(access.row_hash);
  grants_.prefetch_slot(access.key);
}

void MemoryPrefetcher::add_inode(InodeId inode, Groups groups) {
  if (get_home_shard(inode) != space_.shard) return;
  rows_.prefetch_slot(inode_row_hashes_.emplace_back(RowCache::hash_key(make_key(RowKind::inode, inode))));
  for (const Groups group : simple_groups) {
    if (has_any(groups, group)) grants_.prefetch_slot(GrantKey::for_group(inode, group));
  }
}

void MemoryPrefetcher::finish_batch() {
  for (Access& access : names_) access.row = rows_.prefetch_row(access.row_hash);
  for (const ClientId client : clients_) space_.results.prefetch_results(client);
  // A read of a name that has no simple lock seldom gets a grant.
  for (Access& access : names_) {
    if (access.is_read && !grants_.contains(access.key)) access.groups = Groups::none;
  }
  for (const Access& access : names_) {
    const RowValue value = access.row != nullptr ? access.row->get_value() : std::nullopt;
    // The inode is the first field of an EntryRow.
    if (InodeId inode{}; value && Decoder{*value}.read(inode)) add_inode(inode, access.groups);
  }
  for (const std::uint64_t row_hash : inode_row_hashes_) rows_.prefetch_row(row_hash);
  names_.clear();
  inode_row_hashes_.clear();
  clients_.clear();
}

}  // namespace fieldlock
