#include "server/namespace/queries.h"

#include <algorithm>

#include "fieldlock/limits.h"
#include "server/namespace/extent_rows.h"
#include "server/namespace/unlink_condition.h"

namespace fieldlock {

using Placement = NameQuery::Fact::Placement;

Placement QueryEvaluator::explain_missing_fragment(InodeId directory) const {
  if (get_home_shard(directory) != workspace_.get_namespace().shard) return Placement::elsewhere;
  const std::optional<InodeRow> row = workspace_.read_inode(directory);
  if (!row) return Placement::no_inode;
  return row->type == FileType::directory ? Placement::elsewhere : Placement::not_directory;
}

NameQuery::Fact QueryEvaluator::operator()(const NameQuery& query) const {
  const std::uint64_t name_hash = workspace_.get_namespace().hash_name(query.directory, query.name);
  if (!workspace_.find_fragment(query.directory, name_hash))
    return {explain_missing_fragment(query.directory)};
  return {Placement::here, workspace_.read<EntryRow>(make_entry_key(query.directory, name_hash, query.name))};
}

OwnershipQuery::Fact QueryEvaluator::operator()(const OwnershipQuery& query) const {
  const std::optional<InodeRow> row = workspace_.read_inode(query.inode);
  if (!row) return {};
  return {row->type, row->ownership};
}

LinkTargetQuery::Fact QueryEvaluator::operator()(const LinkTargetQuery& query) const {
  const std::optional<InodeRow> row = workspace_.read_inode(query.inode);
  // A second link would make a committed unlink look aborted. See has_first_link.
  if (!row || (row->link.link_count == 0 && !get_map_state(*row).is_linkable)) return {};
  return {row->type, row->link.link_count >= max_link_count};
}

bool QueryEvaluator::operator()(const LastLinkQuery& query) const {
  const std::optional<InodeRow> row = workspace_.read_inode(query.inode);
  if (!row || row->link.link_count <= 1) return true;
  const LockKey key = LockKey::for_group(query.inode, Groups::link);
  return purpose_ == PlanPurpose::commit &&
         row->link.link_count <= 1 + workspace_.get_namespace().locks.count_earlier_holders(key, owner_);
}

bool QueryEvaluator::operator()(const OldestLinkQuery& query) const {
  const std::optional<InodeRow> row = workspace_.read_inode(query.inode);
  return row && row->oldest_link_id == query.link_id;
}

bool QueryEvaluator::operator()(const UnchangedInodeQuery& query) const {
  const std::optional<InodeRow> row = workspace_.read_inode(query.condition.inode);
  return row && meets_condition(*row, query.condition);
}

InodeId QueryEvaluator::operator()(const ParentQuery& query) const {
  const std::optional<InodeRow> row = workspace_.read_inode(query.directory);
  return row ? row->link.parent : InodeId{};
}

Layout QueryEvaluator::operator()(const LayoutQuery& query) const {
  return workspace_.read<Layout>(make_key(RowKind::layout, query.directory)).value_or(Layout{});
}

std::vector<ShardId> QueryEvaluator::operator()(const ContributorsQuery& query) const {
  std::vector<ShardId> shards;
  const DirectoryRow row = workspace_.read_directory(query.directory).value_or(DirectoryRow{});
  for (const DirectoryRow::Contributor& contributor : row.contributors) shards.push_back(contributor.shard);
  return shards;
}

bool QueryEvaluator::operator()(const HasPartQuery& query) const {
  return workspace_.read_part(query.directory).has_value();
}

PartRemovalQuery::Fact QueryEvaluator::operator()(const PartRemovalQuery& query) const {
  const PartRow part = workspace_.read_part(query.directory).value_or(PartRow{});
  if (std::ranges::any_of(part.fragments, [](const auto& fragment) { return fragment.entry_count != 0; })) {
    return {.has_entries = true};
  }
  const ShardNamespace& space = workspace_.get_namespace();
  if (part.fragments.empty() || space.shard == get_home_shard(query.directory)) return {};
  return {.result_sources = space.result_sources.list_for_removal(query.directory)};
}

std::uint64_t QueryEvaluator::operator()(const MtimeVersionQuery& query) const {
  return workspace_.read_part(query.directory).value_or(PartRow{}).contribution.mtime_version;
}

std::uint64_t QueryEvaluator::operator()(const SubdirectoryCountQuery& query) const {
  return workspace_.read_part(query.directory).value_or(PartRow{}).contribution.direct.subdirectory_count;
}

FileEntryQuery::Fact QueryEvaluator::operator()(const FileEntryQuery& query) const {
  if (!workspace_.get_namespace().usage.has_quotas()) return {};
  const std::optional<InodeRow> row = workspace_.read_inode(query.inode);
  if (!row || row->type != FileType::file) return {};
  if (query.is_move) return {row->link.link_count > 1, row->size.size};
  if (row->link.link_count == 0) return {.byte_count = query.quotas.empty() ? 0 : row->size.size};
  return {.is_refused = workspace_.read_quotas(row->link.parent) != query.quotas};
}

bool QueryEvaluator::operator()(const FenceQuery& query) const {
  const std::optional<InodeRow> row = workspace_.read_inode(query.inode);
  // Without the inode, the write fails for that reason.
  return !row || std::ranges::any_of(workspace_.read_holds(query.inode, *row), [&](const ExplicitHold& hold) {
    return hold.client == query.client && hold.token == query.token && has_any(hold.groups, query.group);
  });
}

bool QueryEvaluator::operator()(const LockFenceQuery& query) const {
  return !workspace_.get_namespace().has_lost_file_locks(query.lease);
}

bool QueryEvaluator::operator()(const DelegationQuery& query) const {
  const Delegation* delegation = workspace_.get_namespace().find_delegation(query.client, query.sequence);
  return delegation != nullptr && delegation->is_executable(workspace_, owner_);
}

Facts QueryEvaluator::evaluate_all(const std::vector<Query>& queries) const {
  Facts facts;
  for (const Query& query : queries) {
    facts.values.push_back(std::visit([&](const auto& typed) { return AnyFact{(*this)(typed)}; }, query));
  }
  return facts;
}

}  // namespace fieldlock
