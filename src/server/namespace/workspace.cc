#include "server/namespace/workspace.h"

#include <utility>

namespace fieldlock {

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
  const std::optional<PartRow> part = read_part(directory);
  if (!part) return;
  space_->name_watches.notify_directory(directory);
  erase(make_key(RowKind::part, directory));
  if (part->is_unreported) erase(make_key(RowKind::unreported, directory));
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
  result_sources_.clear();
  results_.clear();
  skipped_steps_.clear();
  pending_work_keys_.clear();
}

void Workspace::commit() {
  apply();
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
