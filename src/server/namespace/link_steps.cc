#include "server/namespace/step_applier.h"

#include "server/namespace/extent_maps.h"

namespace fieldlock {
namespace {

/// Moves the bytes of `row` to `parent`, which becomes the directory of its oldest link. Zero: to none.
void move_oldest_link(Workspace& workspace, InodeId inode, InodeRow& row, InodeId parent) {
  const InodeId old_parent = std::exchange(row.link.parent, parent);
  if (row.type != FileType::file || old_parent == parent) return;
  const auto move_bytes = [&](InodeId directory, std::int64_t sign) {
    if (row.size.size == 0) return workspace.record_uncounted_link(directory, inode);
    add_bytes(workspace, directory, inode, sign * static_cast<std::int64_t>(row.size.size));
  };
  if (old_parent != InodeId{}) move_bytes(old_parent, -1);
  if (parent != InodeId{}) move_bytes(parent, 1);
}

/// Sets `field` of the extra link `link_id` to `value`. Link id 0 stands for the list's end in `list_end`.
void set_neighbor(Workspace& workspace, InodeId inode, std::uint64_t link_id, std::uint64_t LinkRow::* field,
                  std::uint64_t& list_end, std::uint64_t value) {
  if (link_id == 0) {
    list_end = value;
    return;
  }
  auto link = workspace.read_existing<LinkRow>(make_link_key(inode, link_id));
  link.*field = value;
  workspace.put(make_link_key(inode, link_id), link);
}

void add_only_link(Workspace& workspace, const AddLinkStep& step, InodeRow& row) {
  MapState map = get_map_state(row);
  map.is_linkable = false;
  set_map_state(row, map);
  workspace.erase(make_work_key(WorkKind::nameless_file, step.inode));
  row.oldest_link_id = step.link_id;
  row.link.parent = {};
  move_oldest_link(workspace, step.inode, row, step.parent);
}

void add_extra_link(Workspace& workspace, const AddLinkStep& step, InodeRow& row) {
  workspace.insert(make_link_key(step.inode, step.link_id), LinkRow{step.parent, row.last_extra_link_id, 0});
  set_neighbor(workspace, step.inode, row.last_extra_link_id, &LinkRow::next_link_id, row.first_extra_link_id,
               step.link_id);
  row.last_extra_link_id = step.link_id;
  workspace.record_uncounted_link(step.parent, step.inode);
}

/// Returns the parent of the extra link that it removes.
InodeId remove_extra_link(Workspace& workspace, InodeId inode, InodeRow& row, std::uint64_t link_id) {
  const auto link = workspace.read_existing<LinkRow>(make_link_key(inode, link_id));
  set_neighbor(workspace, inode, link.previous_link_id, &LinkRow::next_link_id, row.first_extra_link_id,
               link.next_link_id);
  set_neighbor(workspace, inode, link.next_link_id, &LinkRow::previous_link_id, row.last_extra_link_id,
               link.previous_link_id);
  workspace.erase(make_link_key(inode, link_id));
  return link.parent;
}

}  // namespace

InodeRow make_inode(FileType type, InodeId parent, OwnershipGroup ownership, std::int64_t time_ns) {
  ownership.ctime_ns = time_ns;
  // The xattr group's change time stays 0 until its first write, which saves its bytes in most inodes.
  InodeRow row{.type = type, .ownership = std::move(ownership), .link = {1, parent, time_ns}};
  if (type != FileType::directory) row.size = {0, time_ns, time_ns, time_ns};
  return row;
}

void remove_generations(Workspace& workspace, InodeId inode, const ContentState& content,
                        std::uint64_t end_generation, RemovalCause cause) {
  workspace.add_removal({inode, content.generation}, {cause});
  // A truncation to 0 takes one more generation than the reservations did.
  const std::uint64_t count =
      std::min(content.last_generation - content.generation, max_reserved_generation_count + 1);
  for (auto generation = content.last_generation + 1 - count; generation < end_generation; ++generation)
    workspace.add_removal({inode, generation}, {cause});
}

void erase_inode(Workspace& workspace, InodeId inode, const InodeRow& row) {
  workspace.erase_inode_row(inode);
  if (row.xattr.xattr_count != 0) workspace.erase(make_key(RowKind::xattrs, inode));
  if (row.has_explicit_locks) workspace.erase(make_key(RowKind::explicit_locks, inode));
  if (!row.may_have_contents()) return;
  const ContentState& content = row.content;
  remove_generations(workspace, inode, content, content.last_generation + 1, RemovalCause::unlinked);
}

void add_bytes(Workspace& workspace, InodeId directory, InodeId inode, std::int64_t byte_count) {
  if (byte_count == 0) return;
  // The part is absent if the directory was removed after the unlink that this shard applies only now.
  std::optional<PartRow> part = workspace.read_part(directory);
  if (!part) return;
  part->contribution.direct.bytes.add(byte_count);
  workspace.add_quota_usage(part->quotas, Usage::make(0, byte_count));
  workspace.put_changed_part(directory, std::move(*part));
  workspace.get_last_part_change().direct.bytes.add(byte_count);
  workspace.get_last_part_change().inodes = {inode};
}

std::optional<InodeRow> StepApplier::read_changed_inode(InodeId inode, bool is_directory) const {
  std::optional<InodeRow> row = workspace_.read_inode(inode);
  if (row && (row->type == FileType::directory) == is_directory) return row;
  workspace_.skip_step({inode, row ? "the inode has another type than its name" : "the inode is absent"});
  return std::nullopt;
}

std::optional<InodeRow> StepApplier::read_linked_inode(InodeId inode, std::uint64_t link_id,
                                                       bool has_link) const {
  std::optional<InodeRow> row = read_changed_inode(inode, false);
  if (!row) return std::nullopt;
  const bool is_found =
      (link_id == row->oldest_link_id && row->link.link_count != 0) ||
      (row->first_extra_link_id != 0 && workspace_.read_bytes(make_link_key(inode, link_id)));
  if (is_found == has_link) return row;
  workspace_.skip_step({inode, is_found ? "the new link's id is in use" : "the link is absent"});
  return std::nullopt;
}

void StepApplier::operator()(const AddLinkStep& step) const {
  std::optional<InodeRow> found = read_linked_inode(step.inode, step.link_id, false);
  if (!found) return;
  InodeRow& row = *found;
  if (row.link.link_count == 0) {
    add_only_link(workspace_, step, row);
  } else {
    add_extra_link(workspace_, step, row);
  }
  ++row.link.link_count;
  row.link.ctime_ns = advance_ctime(row.link.ctime_ns, time_ns_);
  workspace_.put_inode(step.inode, row);
}

void StepApplier::operator()(const MoveLinkStep& step) const {
  std::optional<InodeRow> found = read_linked_inode(step.inode, step.link_id, true);
  if (!found) return;
  InodeRow& row = *found;
  if (step.link_id == row.oldest_link_id) {
    move_oldest_link(workspace_, step.inode, row, step.parent);
  } else {
    auto link = workspace_.read_existing<LinkRow>(make_link_key(step.inode, step.link_id));
    workspace_.record_uncounted_link(std::exchange(link.parent, step.parent), step.inode);
    workspace_.record_uncounted_link(step.parent, step.inode);
    workspace_.put(make_link_key(step.inode, step.link_id), link);
  }
  row.link.ctime_ns = advance_ctime(row.link.ctime_ns, time_ns_);
  workspace_.put_inode(step.inode, row);
}

void StepApplier::operator()(const RemoveLinkStep& step) const {
  std::optional<InodeRow> found = read_linked_inode(step.inode, step.link_id, true);
  if (!found) return;
  InodeRow& row = *found;
  if (row.link.link_count == 1) {
    const InodeId parent = row.link.parent;
    move_oldest_link(workspace_, step.inode, row, {});
    if (!uses_extent_map(workspace_.get_namespace(), row)) return erase_inode(workspace_, step.inode, row);
    row.link = {0, parent, advance_ctime(row.link.ctime_ns, time_ns_)};
    make_nameless(workspace_, step.inode, row);
    return workspace_.put_inode(step.inode, row);
  }
  if (step.link_id == row.oldest_link_id) {
    row.oldest_link_id = row.first_extra_link_id;
    move_oldest_link(workspace_, step.inode, row,
                     remove_extra_link(workspace_, step.inode, row, row.oldest_link_id));
  } else {
    workspace_.record_uncounted_link(remove_extra_link(workspace_, step.inode, row, step.link_id),
                                     step.inode);
  }
  --row.link.link_count;
  row.link.ctime_ns = advance_ctime(row.link.ctime_ns, time_ns_);
  workspace_.put_inode(step.inode, row);
}

}  // namespace fieldlock
