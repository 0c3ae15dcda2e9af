#include "server/namespace/content_planning.h"

#include <algorithm>

namespace fieldlock {

void lock_size_without_writer(MutationPlanner& planner, LocalInode& inode) {
  planner.lock_for_write(inode.id, inode.row.type, Groups::size);
  ContentState& content = inode.row.content;
  if (content.writer == WriterId{}) return;
  Planner& plan = planner.get_planner();
  if (!plan.get_workspace().get_namespace().writer_recalls.is_expired(inode.id, content.writer))
    plan.lock(LockKey::for_group(inode.id, Groups::size), LockMode::exclusive, LockIntent::recall_writer);
  content.writer = {};
  content.is_publication_requested = false;
  content.is_abandoned = true;
}

void truncate_contents(Workspace& workspace, LocalInode& inode, std::uint64_t size) {
  ContentState& content = inode.row.content;
  std::uint64_t& written_size = inode.row.size.written_size;
  // The length of an abandoned generation is unknown.
  if (size >= written_size && !content.is_abandoned) return;
  if (size > written_size && content.is_tail_valid) {
    // The unpublished writes below `size` precede this truncation. Only a mount can find their end.
    inode.row.recovery.tail_end_offset = inode.row.recovery.limit_length(size);
  } else {
    // An empty file starts a new generation, which has no bytes to cut off or to copy.
    content.is_tail_valid = size == 0;
  }
  written_size = std::min(written_size, size);
  inode.row.recovery.is_mtime_set = content.is_abandoned;
  if (size == 0) return switch_generation(workspace, inode, ++content.last_generation);
  workspace.add_removal({inode.id, content.generation}, {RemovalCause::truncated, inode.row.size.ctime_ns});
}

void switch_generation(Workspace& workspace, LocalInode& inode, std::uint64_t generation) {
  ContentState& content = inode.row.content;
  remove_generations(workspace, inode.id, content, generation, RemovalCause::superseded);
  content.generation = generation;
  content.copy_checksum = 0;
  content.is_abandoned = false;
  inode.row.recovery = {};
}

}  // namespace fieldlock
