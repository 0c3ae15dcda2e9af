#include "server/namespace/step_applier.h"

namespace fieldlock {
namespace {

/// Replaces the last fragment of `part` and its sibling with their union, and so on `merge_count` times.
/// Returns false, having stopped, if `part` lacks a sibling.
bool merge_last_fragment(PartRow& part, int merge_count) {
  for (auto merged = part.fragments.end() - 1; merge_count != 0; --merge_count) {
    const PartRow::OwnedFragment added = *merged;
    if (std::ranges::count(part.fragments, added.range.get_sibling(), &PartRow::OwnedFragment::range) == 0)
      return false;
    part.fragments.erase(merged);
    merged = std::ranges::find(part.fragments, added.range.get_sibling(), &PartRow::OwnedFragment::range);
    *merged = {added.range.get_parent(), merged->entry_count + added.entry_count};
  }
  return true;
}

}  // namespace

void StepApplier::operator()(const CreateDirectoryStep& step) const {
  workspace_.insert_inode(step.directory,
                          make_inode(FileType::directory, step.name.inode, step.ownership, time_ns_));
  DirectoryRow row{.name = step.name.name, .mtime_ns = time_ns_, .atime_ns = time_ns_, .ctime_ns = time_ns_};
  for (const Fragment& fragment : step.layout.fragments) {
    if (row.find_contributor(fragment.shard) == nullptr) row.contributors.push_back({fragment.shard});
  }
  workspace_.insert(make_key(RowKind::directory, step.directory), row);
  workspace_.insert(make_key(RowKind::layout, step.directory), step.layout);
}

void StepApplier::operator()(const MoveDirectoryStep& step) const {
  std::optional<InodeRow> inode = read_changed_inode(step.directory, true);
  if (!inode) return;
  inode->link.parent = step.name.inode;
  inode->link.ctime_ns = advance_ctime(inode->link.ctime_ns, time_ns_);
  workspace_.put_inode(step.directory, *inode);
  auto row = workspace_.read_existing<DirectoryRow>(make_key(RowKind::directory, step.directory));
  row.name = step.name.name;
  workspace_.put_directory(step.directory, row);
}

void StepApplier::operator()(const EraseDirectoryStep& step) const {
  const std::optional<InodeRow> inode = read_changed_inode(step.directory, true);
  if (!inode) return;
  erase_inode(workspace_, step.directory, *inode);
  workspace_.erase(make_key(RowKind::directory, step.directory));
  workspace_.erase(make_key(RowKind::layout, step.directory));
}

void StepApplier::operator()(const ExtendPartStep& step) const {
  const std::optional<PartRow> old_part = workspace_.read_part(step.directory);
  if (!workspace_.is_complete()) return;
  if (step.ranges.empty()) {
    // If the directory was removed meanwhile, the answer to this part's report erases it.
    if (!old_part) workspace_.put_changed_part(step.directory, {});
    return;
  }
  PartRow part = old_part.value_or(PartRow{});
  for (const HashRange& range : step.ranges) part.fragments.push_back({range, 0});
  part.fragments.back().entry_count = step.entries.size();
  if (!merge_last_fragment(part, step.merge_count))
    workspace_.skip_step({step.directory, "the sibling of the merged fragment is absent"});
  for (const auto& [name, entry] : step.entries) {
    const std::uint64_t name_hash = workspace_.get_namespace().hash_name(step.directory, name);
    workspace_.defer_write(make_entry_key(step.directory, name_hash, name), encode(entry));
  }
  workspace_.put_part(step.directory, part);
}

void StepApplier::operator()(const ErasePartStep& step) const { workspace_.erase_part(step.directory); }

void StepApplier::operator()(const TagPartStep& step) const {
  // The ExtendPartStep of a new contributor holds no lock on its part, so it may still be prepared.
  (*this)(ExtendPartStep{step.directory});
  std::optional<PartRow> part = workspace_.read_part(step.directory);
  if (!part) return;
  QuotaIds quotas = workspace_.read_quotas(step.directory);
  for (const QuotaId quota : step.quotas) {
    const auto position = std::ranges::lower_bound(quotas, quota);
    if (position != quotas.end() && *position == quota) continue;
    quotas.insert(position, quota);
    workspace_.add_quota_usage({&quota, 1}, Usage::make(part->contribution.direct));
  }
  if (std::exchange(part->quotas, quotas) != quotas) workspace_.put_part(step.directory, *part);
}

void StepApplier::operator()(const AddContributorStep& step) const {
  std::optional<DirectoryRow> row = workspace_.read_directory(step.directory);
  if (!row) return workspace_.skip_step({step.directory, "the directory is absent"});
  if (row->find_contributor(step.contributor) != nullptr) return;
  row->contributors.push_back({step.contributor});
  workspace_.put_directory(step.directory, *row);
}

void StepApplier::operator()(const SetLayoutStep& step) const {
  workspace_.put(make_key(RowKind::layout, step.directory), step.layout);
}

void StepApplier::operator()(const AddResultSourcesStep& step) const { workspace_.add_result_sources(step); }

}  // namespace fieldlock
