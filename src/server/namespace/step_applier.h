#pragma once

#include <algorithm>
#include <cstdint>

#include "server/namespace/workspace.h"

namespace fieldlock {

/// Applies steps to one shard's state. The transaction's locks guarantee that each step can be applied,
/// unless another shard has lost data. A decided step cannot be refused and every leader repeats it, so a
/// step that contradicts this shard's rows is skipped.
class StepApplier {
 public:
  StepApplier(Workspace& workspace, std::int64_t time_ns) : workspace_(workspace), time_ns_(time_ns) {}

  // entry_steps.cc
  void operator()(const PutEntryStep& step) const;
  void operator()(const EraseEntryStep& step) const;

  // link_steps.cc
  void operator()(const AddLinkStep& step) const;
  void operator()(const MoveLinkStep& step) const;
  void operator()(const RemoveLinkStep& step) const;

  // directory_steps.cc
  void operator()(const CreateDirectoryStep& step) const;
  void operator()(const MoveDirectoryStep& step) const;
  void operator()(const EraseDirectoryStep& step) const;
  void operator()(const ExtendPartStep& step) const;
  void operator()(const ErasePartStep& step) const;
  void operator()(const TagPartStep& step) const;
  void operator()(const ShiftUsageStep& step) const {
    workspace_.add_quota_usage({&step.quota, 1}, step.amount);
  }
  void operator()(const AddContributorStep& step) const;
  void operator()(const SetLayoutStep& step) const;
  void operator()(const AddResultSourcesStep& step) const;
  void operator()(const RecordResultStep& step) const { workspace_.add_result(step); }
  /// The participant installs the results in slices, before it applies the steps.
  void operator()(const InstallResultsStep& /*step*/) const {}

 private:
  /// Returns nothing, and skips the step, unless `inode` exists and is a directory exactly if `is_directory`.
  [[nodiscard]] std::optional<InodeRow> read_changed_inode(InodeId inode, bool is_directory) const;
  /// The same for a non-directory that must have the link `link_id` exactly if `has_link`.
  [[nodiscard]] std::optional<InodeRow> read_linked_inode(InodeId inode, std::uint64_t link_id,
                                                          bool has_link) const;
  /// Replaces the binding of `name` with `entry`, or erases it if `entry` is null.
  void change_entry(InodeId directory, std::string_view name, const EntryRow* entry, bool is_counted) const;

  Workspace& workspace_;
  std::int64_t time_ns_;
};

inline RecordResultStep make_result_step(const Mutation& mutation, const MutationResult& result,
                                         std::uint32_t current_epoch) {
  return {.client = mutation.client,
          .sequence = mutation.sequence,
          .sequence_floor = mutation.sequence_floor,
          .retained_sequences = mutation.retained_sequences,
          .epoch = std::max(mutation.epoch, current_epoch),
          .is_resent = mutation.is_resent,
          .result = result};
}

/// Returns an inode with one link in `parent`.
InodeRow make_inode(FileType type, InodeId parent, OwnershipGroup ownership, std::int64_t time_ns);

/// A reserved generation can become the current one until this many later ones are reserved. Its removal is
/// then journaled, so that no step has to journal an unbounded number.
inline constexpr std::uint64_t max_reserved_generation_count = 256;

/// Journals the removal of the current generation, and of the reserved ones below `end_generation`.
void remove_generations(Workspace& workspace, InodeId inode, const ContentState& content,
                        std::uint64_t end_generation, RemovalCause cause);

/// Erases an inode with its xattrs and explicit locks.
void erase_inode(Workspace& workspace, InodeId inode, const InodeRow& row);

/// Adds `byte_count` of `inode` to this shard's contribution to `directory`.
void add_bytes(Workspace& workspace, InodeId directory, InodeId inode, std::int64_t byte_count);

/// Adds the name `entry` to the counts of `contribution`, or with `sign` -1 subtracts it.
void count_entry(Contribution& contribution, const EntryRow& entry, int sign);

}  // namespace fieldlock
