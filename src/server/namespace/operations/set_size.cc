// set_size, and the steps of the write lock that it carries. models/write_lock.pml models them.

#include <algorithm>
#include <utility>
#include <variant>

#include "common/protocol/content_calls.h"
#include "common/protocol/permissions.h"
#include "fieldlock/limits.h"
#include "server/namespace/content_planning.h"
#include "server/namespace/lease_planning.h"

namespace fieldlock {
namespace {

using namespace write_lock;  // NOLINT(google-build-using-namespace)

/// A publication sets the ctime to the time of the last write, as the writer has already reported it, unless
/// that is further in the past than this.
constexpr std::int64_t max_ctime_lag_ns = 2'000'000'000;

/// Applies one step to `inode`. Each method returns whether the condition of its step held.
class SizeStepPlanner {
 public:
  SizeStepPlanner(MutationPlanner& planner, LocalInode& inode, const SetSizeOperation& operation)
      : planner_(planner),
        inode_(inode),
        content_(inode.row.content),
        recovery_(inode.row.recovery),
        operation_(operation) {}

  bool operator()(const Truncate& step) {
    if (step.writer == WriterId{}) {
      lock_size_without_writer(planner_, inode_);
    } else if (!lock_size_of_writer(step.writer)) {
      return false;
    }
    truncate_file();
    return true;
  }

  bool operator()(const Acquire& step) {
    if (step.writer == WriterId{}) return false;
    lock_size_without_writer(planner_, inode_);
    if (step.should_truncate) truncate_file();
    if (content_.is_abandoned) return true;
    content_.writer = step.writer;
    recovery_.content_mtime_ns = step.content_mtime_ns;
    return true;
  }

  bool operator()(const Publish& step) {
    if (!lock_size_of_writer(step.writer)) return false;
    if (step.mtime_ns) extend_file(*step.mtime_ns);
    content_.is_tail_valid = step.is_tail_valid;
    content_.is_publication_requested = false;
    if (step.should_release) content_.writer = {};
    recovery_.content_mtime_ns = step.should_release ? 0 : step.content_mtime_ns;
    return true;
  }

  bool operator()(const ClearPrivileges& /*step*/) {
    planner_.clear_privileges(inode_);
    return true;
  }

  bool operator()(const RequestPublication& step) {
    content_.is_publication_requested = true;
    return lock_size_of_writer(step.writer);
  }

  bool operator()(const RecoverSize& step) {
    lock_size();
    const bool is_unchanged = content_.writer == step.writer && content_.generation == step.generation &&
                              inode_.row.size.ctime_ns == step.ctime_ns;
    if (!is_unchanged || !content_.is_tail_valid) return false;
    recover_writes(step.mtime_ns);
    return true;
  }

  bool operator()(const ReserveGeneration& step) {
    lock_size();
    if (!content_.is_abandoned || step.generation != ++content_.last_generation) return false;
    if (step.generation - content_.generation > max_reserved_generation_count) {
      planner_.get_planner().get_workspace().add_removal(
          {inode_.id, step.generation - max_reserved_generation_count}, {RemovalCause::superseded});
    }
    return true;
  }

  bool operator()(const SwitchGeneration& step) {
    lock_size();
    const std::uint64_t written_size = inode_.row.size.written_size;
    if (!content_.is_abandoned || content_.generation != step.source || step.target <= step.source ||
        step.target > content_.last_generation ||
        content_.last_generation - step.target >= max_reserved_generation_count ||
        operation_.size < written_size) {
      return false;
    }
    const std::uint64_t valid_length = recovery_.limit_length(operation_.size);
    const bool has_new_mtime = !recovery_.is_mtime_set && step.mtime_ns != recovery_.content_mtime_ns;
    if (content_.is_tail_valid && (valid_length > written_size || has_new_mtime))
      recover_writes(step.mtime_ns);
    // A truncation has overtaken the copy.
    if (valid_length < operation_.size) content_.is_tail_valid = false;
    switch_generation(planner_.get_planner().get_workspace(), inode_, step.target);
    if (content_.is_tail_valid) content_.copy_checksum = step.checksum;
    return true;
  }

 private:
  void lock_size() { planner_.lock_for_write(inode_.id, FileType::file, Groups::size); }

  bool lock_size_of_writer(WriterId writer) {
    lock_size();
    return writer != WriterId{} && content_.writer == writer;
  }

  [[nodiscard]] bool is_first_resize_by_mount() const {
    return operation_.fingerprint != DirectoryFingerprint{} && !operation_.is_written &&
           operation_.size != inode_.row.size.size && inode_.row.size.written_size == 0 &&
           content_ == ContentState{.writer = content_.writer};
  }

  void truncate_file() {
    planner_.clear_privileges(inode_);
    if (is_first_resize_by_mount()) {
      // Without a content state, the removal would write no record of the final size for other mounts.
      content_.is_tail_valid = true;
      switch_generation(planner_.get_planner().get_workspace(), inode_, ++content_.last_generation);
    }
    set_size(operation_.size, planner_.get_planner().get_time_ns());
    truncate_contents(planner_.get_planner().get_workspace(), inode_, operation_.size);
    if (!operation_.is_written) return;
    inode_.row.size.written_size = operation_.size;
    if (std::exchange(recovery_.tail_end_offset, 0) != 0) content_.is_tail_valid = false;
  }

  void extend_file(std::int64_t mtime_ns) {
    InodeRow::Size& size = inode_.row.size;
    size.written_size = std::max(size.written_size, recovery_.limit_length(operation_.size));
    set_size(std::max(size.size, size.written_size), mtime_ns);
  }

  void recover_writes(std::int64_t content_mtime_ns) {
    extend_file(recovery_.is_mtime_set ? inode_.row.size.mtime_ns : content_mtime_ns);
    recovery_.content_mtime_ns = content_mtime_ns;
  }

  void set_size(std::uint64_t new_size, std::int64_t mtime_ns) {
    const Planner& plan = planner_.get_planner();
    InodeRow::Size& size = inode_.row.size;
    planner_.change_size(inode_, new_size);
    size.mtime_ns = mtime_ns;
    size.ctime_ns = advance_ctime(
        size.ctime_ns, std::clamp(mtime_ns, plan.get_time_ns() - max_ctime_lag_ns, plan.get_time_ns()));
  }

  MutationPlanner& planner_;
  LocalInode& inode_;
  ContentState& content_;
  RecoveryState& recovery_;
  const SetSizeOperation& operation_;
};

}  // namespace

Status plan_operation(MutationPlanner& planner, const SetSizeOperation& operation) {
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  const InodeRow& row = inode->row;
  if (const Status status = check_regular_file(row.type); status != Status::ok) return status;
  const Credentials& credentials = planner.get_credentials();
  const bool is_assertion_trusted = is_in_scope(operation.open_file_scope, credentials, row.ownership) ||
                                    (operation.has_content_access && row.may_have_contents());
  if (!(operation.is_open_for_writing && is_assertion_trusted) &&
      !has_access(credentials, row.type, row.ownership, write_access)) {
    return Status::access_denied;
  }
  if (operation.fingerprint != DirectoryFingerprint{}) {
    const auto fence =
        planner.get_planner().get_workspace().read<DirectoryFingerprint>(make_shard_fence_key());
    if (fence && !matches_fingerprint(*fence, operation.fingerprint)) return wrong_copy_status;
  }
  if (operation.size > max_file_size_bytes) return Status::file_too_large;
  // The plan commits without a suspension, so it precedes the next holder's lock in the shard's journal.
  if (operation.file_lock_fence && !planner.get_planner().get_workspace().get_namespace().holds_file_lock(
                                       inode->id, *operation.file_lock_fence)) {
    return Status::no_locks;
  }

  const ShardNamespace& space = planner.get_planner().get_workspace().get_namespace();
  const auto* truncation = std::get_if<Truncate>(&operation.step);
  if (space.has_store && (truncation == nullptr || truncation->writer != WriterId{} || operation.is_written))
    return Status::not_supported;
  if (uses_extent_map(space, row)) {
    plan_unleased_truncation(planner, *inode, operation.size);
    return Status::ok;
  }
  if (!std::visit(SizeStepPlanner{planner, *inode, operation}, operation.step)) return Status::lock_lost;
  planner.get_planner().get_workspace().put_inode(inode->id, row);
  return Status::ok;
}

}  // namespace fieldlock
