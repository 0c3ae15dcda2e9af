#include "server/namespace/workspace.h"

#include <utility>

namespace fieldlock {

std::optional<InodeRow> Workspace::read_inode(InodeId inode) {
  std::optional<InodeRow> row = read<InodeRow>(make_key(RowKind::inode, inode));
  latest_inode_ = inode;
  latest_inode_usage_ = row ? InodeUsage::make(*row) : InodeUsage{};
  return row;
}

void Workspace::change_inode_usage(InodeId inode, const InodeUsage& usage) {
  if (inode != latest_inode_) std::ignore = read_inode(inode);
  const InodeUsage old_usage = std::exchange(latest_inode_usage_, usage);
  if (usage == old_usage) return;
  InodeUsage difference{old_usage.owner, -old_usage.file_count, -old_usage.byte_count};
  if (old_usage.file_count != 0 && old_usage.owner != usage.owner)
    owner_changes_.push_back({inode, std::exchange(difference, {})});
  difference = {usage.owner, difference.file_count + usage.file_count,
                difference.byte_count + usage.byte_count};
  if (difference != InodeUsage{}) owner_changes_.push_back({inode, difference});
}

void Workspace::put_inode(InodeId inode, const InodeRow& row) {
  change_inode_usage(inode, InodeUsage::make(row));
  put(make_key(RowKind::inode, inode), row);
}

void Workspace::insert_inode(InodeId inode, const InodeRow& row) {
  latest_inode_ = inode;
  latest_inode_usage_ = {};
  change_inode_usage(inode, InodeUsage::make(row));
  insert(make_key(RowKind::inode, inode), row);
}

void Workspace::erase_inode_row(InodeId inode) {
  change_inode_usage(inode, {});
  erase(make_key(RowKind::inode, inode));
}

std::optional<PartRow> Workspace::read_part(InodeId directory) {
  const RowValue bytes = read_bytes(make_key(RowKind::part, directory));
  if (!bytes) return std::nullopt;
  return space_->latest_part.decode_bytes(*bytes);
}

std::optional<PartRow::OwnedFragment> Workspace::find_fragment(InodeId directory, std::uint64_t name_hash) {
  const RowValue bytes = read_untracked_bytes(make_key(RowKind::part, directory));
  if (!bytes) return std::nullopt;
  for (const PartRow::OwnedFragment& fragment : space_->latest_part.decode_bytes(*bytes).fragments) {
    if (fragment.range.contains(name_hash)) return fragment;
  }
  return std::nullopt;
}

void Workspace::put_changed_part(InodeId directory, PartRow part,
                                 std::optional<PartRow::OwnedFragment> fragment) {
  ++part.contribution.version;
  const bool becomes_unreported = !std::exchange(part.is_unreported, true);
  if (becomes_unreported) insert(make_key(RowKind::unreported, directory), std::monostate{});
  put_bytes(make_key(RowKind::part, directory), auto(space_->latest_part.encode_row(std::move(part))));
  part_changes_.push_back({directory, becomes_unreported, fragment});
}

void Workspace::record_uncounted_link(InodeId directory, InodeId inode) {
  // The observers of a PartChange read its part at the commit, when no row can be loaded any more.
  std::ignore = read_part(directory);
  part_changes_.push_back({.directory = directory, .inodes = {inode}});
}

void Workspace::erase_part(InodeId directory) {
  std::optional<PartRow> part = read_part(directory);
  if (!part) return;
  space_->name_watches.notify_directory(directory);
  // The step that takes these bytes out of their quotas is only prepared here. A later report erases the
  // part.
  if (const ByteCount bytes = part->contribution.direct.bytes;
      !part->quotas.empty() && bytes != ByteCount{}) {
    part->fragments.clear();
    part->contribution = {.version = part->contribution.version, .direct = {.bytes = bytes}};
    return put_changed_part(directory, std::move(*part));
  }
  erase(make_key(RowKind::part, directory));
  if (part->is_unreported) erase(make_key(RowKind::unreported, directory));
}

QuotaIds Workspace::read_quotas(InodeId directory) {
  if (!space_->usage.has_quotas()) return {};
  const RowValue bytes = read_untracked_bytes(make_key(RowKind::part, directory));
  if (!bytes) return {};
  QuotaIds quotas = space_->latest_part.decode_bytes(*bytes).quotas;
  std::erase_if(quotas, [this](QuotaId quota) { return !space_->usage.has_quota(quota); });
  return quotas;
}

std::vector<Xattr> Workspace::read_xattrs(InodeId inode, const InodeRow& row) {
  if (row.xattr.xattr_count == 0) return {};
  return read_existing<std::vector<Xattr>>(make_key(RowKind::xattrs, inode));
}

std::vector<ExplicitHold> Workspace::read_holds(InodeId inode, const InodeRow& row) {
  if (!row.has_explicit_locks) return {};
  return read_existing<std::vector<ExplicitHold>>(make_key(RowKind::explicit_locks, inode));
}

void Workspace::put_holds(InodeId inode, InodeRow row, std::vector<ExplicitHold> holds) {
  std::erase_if(holds, [](const ExplicitHold& hold) { return hold.groups == Groups::none; });
  row.has_explicit_locks = !holds.empty();
  put_inode(inode, row);
  if (holds.empty()) {
    erase(make_key(RowKind::explicit_locks, inode));
  } else {
    put(make_key(RowKind::explicit_locks, inode), holds);
  }
}

void Workspace::discard_changes() {
  discard_writes();
  part_changes_.clear();
  owner_changes_.clear();
  quota_changes_.clear();
  latest_inode_ = {};
  latest_inode_usage_ = {};
  result_sources_.clear();
  results_.clear();
  skipped_steps_.clear();
  pending_work_keys_.clear();
}

void Workspace::commit() {
  apply();
  for (const auto& [inode, usage] : owner_changes_)
    space_->usage.add_owner_usage(inode, usage.owner, usage.get_amount());
  for (const auto& [quota, amount] : quota_changes_) space_->usage.add_quota_usage(quota, amount);
  if (!part_changes_.empty()) {
    ++space_->part_change_count;
    if (!is_cross_shard_) space_->on_local_part_changes(part_changes_);
  }
  for (const AddResultSourcesStep& step : result_sources_) space_->result_sources.add_sources(step);
  for (const RecordResultStep& step : results_) {
    const Mutation mutation{.client = step.client,
                            .sequence = step.sequence,
                            .sequence_floor = step.sequence_floor,
                            .epoch = step.epoch,
                            .is_resent = step.is_resent,
                            .retained_sequences = step.retained_sequences};
    if (!space_->results.record_result(mutation, step.result, step.epoch))
      skip_step({{}, "a client has used one sequence number for two mutations"});
    if (Delegation* delegation = space_->find_delegation(step.client, step.sequence))
      delegation->is_applied = true;
  }
  for (const std::string& key : pending_work_keys_) {
    for (const auto& observer : space_->pending_work_observers) observer(key);
  }
  for (const Inconsistency& cause : skipped_steps_) space_->on_inconsistency(cause);
  for (const PartChange& change : part_changes_) space_->on_part_changed(change);
}

}  // namespace fieldlock
