#include "server/namespace/mutation_planner.h"

#include <algorithm>

#include "common/protocol/permissions.h"
#include "common/protocol/validation.h"
#include "server/namespace/lease_planning.h"

namespace fieldlock {

using Placement = NameQuery::Fact::Placement;

namespace {

/// plan_rename judges a rename. Every other operation removes rows, or replaces them with rows of a bounded
/// size.
bool is_growth(const Operation& operation) {
  if (const Publication* publication = find_publication(operation))
    return !publication->blocks.empty() || !publication->payload_pieces.empty();
  if (const auto* finish = std::get_if<FinishImportOperation>(&operation))
    return !finish->attributes.xattrs.empty();
  return is_creation(operation) || std::holds_alternative<LinkOperation>(operation) ||
         std::holds_alternative<SetXattrOperation>(operation);
}

bool uses_allocated_number(const Operation& operation) {
  return is_creation(operation) || std::holds_alternative<LinkOperation>(operation) ||
         std::holds_alternative<LockOperation>(operation);
}

}  // namespace

std::optional<MutationResult> MutationPlanner::plan() {
  Status status = std::visit([&](const auto& operation) { return plan_operation(*this, operation); },
                             mutation_.operation);
  if (status == Status::ok && is_unconditional_) return result_;
  if (lost_fence_ != nullptr) status = Status::lock_lost;
  if (status == Status::ok) status = check_lock_fences();
  if (status == Status::ok) status = check_quotas();
  if (status == Status::ok && is_growth(mutation_.operation) &&
      planner_.get_workspace().get_namespace().state.is_out_of_space())
    status = Status::no_space;
  if (status == Status::ok && planner_.get_workspace().get_namespace().numbers.is_exhausted() &&
      uses_allocated_number(mutation_.operation))
    status = Status::no_space;
  // A resend may have another operation than its stored result, and the result of a creation gets a signed
  // handle.
  if (status == Status::ok && !uses_allocated_number(mutation_.operation)) result_.inode = {};
  if (status == Status::ok) return result_;
  if (status == Status::access_denied) planner_.get_inputs().require_exact_ownership();
  planner_.discard_changes();
  if (is_on_wrong_shard_) return std::nullopt;
  if (const Publication* publication = find_publication(mutation_.operation);
      publication != nullptr && status != Status::retry &&
      !(publication->can_wait_for_space && is_lack_of_space(status)))
    end_refused_lease(*this, *publication);
  if (lost_fence_ != nullptr)
    return MutationResult{.status = status, .inode = lost_fence_->inode, .token = lost_fence_->token};
  return result_.outcome == MutationOutcome::redirected ? result_ : MutationResult{.status = status};
}

Status MutationPlanner::check_lock_fences() {
  for (const LockFence& fence : mutation_.lock_fences) {
    const auto shard = static_cast<ShardId>(fence.shard);
    // A loss is final, so a refusal needs no lock. Repeated refusals would otherwise delay the next holder.
    if (!planner_.read(shard, LockFenceQuery{fence.lease}, true)) return Status::no_locks;
    planner_.lock(LockKey::for_lock_lease(shard, fence.lease), LockMode::shared);
  }
  return Status::ok;
}

std::optional<MutationResult> MutationPlanner::plan_void() {
  // The result must be stored where any other copy will search for it.
  if (mutation_.target.inode != InodeId{} && !mutation_.target.name.empty())
    std::ignore = look_up(mutation_.target, LockMode::shared);
  planner_.discard_changes();
  if (is_on_wrong_shard_) return std::nullopt;
  return MutationResult{.status = Status::retry};
}

std::expected<NameSlot, Status> MutationPlanner::look_up(const Target& target, LockMode mode) {
  const std::uint64_t name_hash =
      planner_.get_workspace().get_namespace().hash_name(target.inode, target.name);
  const bool is_addressed = &target == &mutation_.target;
  const std::optional<ShardId> shard =
      is_addressed ? planner_.get_shard() : planner_.get_inputs().find_name_shard(target.inode, name_hash);
  if (!shard) return std::unexpected(Status::retry);

  planner_.lock(LockKey::for_part(target.inode, *shard), LockMode::shared);
  planner_.lock(LockKey::for_name(target.inode, *shard, name_hash), mode);
  const auto name =
      planner_.read(*shard, NameQuery{target.inode, target.name}, NameQuery::Fact{Placement::here});
  if (name.placement == Placement::elsewhere) {
    is_on_wrong_shard_ = is_addressed;
    if (!is_addressed && planner_.get_workspace().is_complete())
      planner_.get_inputs().invalidate_layout(target.inode);
    return std::unexpected(Status::retry);
  }
  if (name.placement == Placement::not_directory) {
    // Its removal may be acknowledged already.
    planner_.lock(LockKey::for_group(target.inode, Groups::ownership), LockMode::shared);
  }
  if (name.placement != Placement::here) return std::unexpected(get_placement_error(name.placement));

  const auto ownership = check_search(target.inode);
  if (!ownership) return std::unexpected(ownership.error());
  return NameSlot{&target, *shard, name.entry, *ownership};
}

std::expected<OwnershipGroup, Status> MutationPlanner::check_search(InodeId directory) {
  const auto [type, ownership] = read_directory_ownership(directory);
  if (type != FileType::directory) return std::unexpected(type ? Status::not_directory : Status::stale);
  if (!has_access(get_credentials(), FileType::directory, ownership, execute_access)) {
    return std::unexpected(Status::access_denied);
  }
  return ownership;
}

OwnershipQuery::Fact MutationPlanner::read_directory_ownership(InodeId directory) {
  if (get_home_shard(directory) != planner_.get_shard()) {
    // The cached value needs no lock. It is valid when the deciding record is proposed, and from then on
    // every read of the changed keys waits for that record, so the operation is ordered before a later chmod.
    const PlanInputs::CacheLookup cached = planner_.get_inputs().find_cached_ownership(directory);
    if (cached.ownership) return {FileType::directory, *cached.ownership};
    if (!cached.is_unavailable) return {};
  }
  return read_ownership(directory);
}

OwnershipQuery::Fact MutationPlanner::read_ownership(InodeId inode) {
  planner_.lock(LockKey::for_group(inode, Groups::ownership), LockMode::shared);
  return planner_.read(get_home_shard(inode), OwnershipQuery{inode});
}

std::expected<NameSlot, Status> MutationPlanner::look_up_new_name() {
  auto slot = look_up(mutation_.target);
  if (!slot) return slot;
  const Status status = slot->entry ? Status::exists : check_insertion(*slot);
  if (status != Status::ok) return std::unexpected(status);
  return slot;
}

std::expected<NameSlot, Status> MutationPlanner::look_up_replaced_name() {
  auto slot = look_up(mutation_.target);
  if (!slot) return slot;
  const Status status = slot->entry ? check_removal(*slot, false) : check_insertion(*slot);
  if (status != Status::ok) return std::unexpected(status);
  return slot;
}

Status MutationPlanner::check_insertion(const NameSlot& slot) const {
  const bool is_writable = has_access(get_credentials(), FileType::directory, slot.directory_ownership,
                                      write_access | execute_access);
  return is_writable ? Status::ok : Status::access_denied;
}

Status MutationPlanner::check_removal(const NameSlot& slot, bool is_directory) {
  if (!slot.entry) return Status::not_found;
  if (const Status status = check_insertion(slot); status != Status::ok) return status;
  if ((slot.directory_ownership.mode & sticky_bit) != 0 &&
      !is_owner_or_root(get_credentials(), slot.directory_ownership) &&
      !is_owner_or_root(get_credentials(), read_ownership(slot.entry->inode).ownership)) {
    return Status::not_permitted;
  }
  if (is_directory == (slot.entry->type == FileType::directory)) return Status::ok;
  return is_directory ? Status::not_directory : Status::is_directory;
}

namespace {

PriorValue get_prior_value(Planner& planner, const NameSlot& slot) {
  if (!slot.entry) return PriorValue::absent_name;
  const ShardNamespace& space = planner.get_workspace().get_namespace();
  return slot.shard == space.shard && space.is_created_in_term(slot.entry->inode)
             ? PriorValue::created_in_term
             : PriorValue::unknown;
}

void lock_name_for_write(Planner& planner, const NameSlot& slot) {
  const std::uint64_t name_hash =
      planner.get_workspace().get_namespace().hash_name(slot.target->inode, slot.target->name);
  planner.lock(LockKey::for_name(slot.target->inode, slot.shard, name_hash), LockMode::exclusive,
               LockIntent::write, get_prior_value(planner, slot));
}

}  // namespace

void MutationPlanner::put_entry(const NameSlot& slot, EntryRow entry, bool is_counted) {
  lock_name_for_write(planner_, slot);
  if (is_counted && !slot.entry) charge_new_name(slot);
  planner_.add_step(slot.shard, PutEntryStep{slot.target->inode, slot.target->name, entry, is_counted,
                                             slot.entry.has_value()});
}

void MutationPlanner::erase_entry(const NameSlot& slot, bool is_counted) {
  lock_name_for_write(planner_, slot);
  planner_.add_step(slot.shard, EraseEntryStep{slot.target->inode, slot.target->name, is_counted});
}

OwnershipGroup MutationPlanner::make_ownership(const NameSlot& slot, FileType type, std::uint16_t mode,
                                               std::uint16_t umask, std::uint64_t source_tag) const {
  OwnershipGroup ownership =
      make_new_ownership(get_credentials(), slot.directory_ownership, type, mode, umask);
  if (source_tag == 0) return ownership;
  if (type != FileType::symlink) ownership.mode = mode & 0700U;
  ownership.set_extension({.import_record = ImportRecord{source_tag, ownership.uid, /*is_pending=*/true}});
  return ownership;
}

std::expected<LocalInode, Status> MutationPlanner::resolve_inode() {
  InodeId inode = mutation_.target.inode;
  if (!mutation_.target.name.empty()) {
    const auto slot = look_up(mutation_.target, LockMode::shared);
    if (!slot) return std::unexpected(slot.error());
    if (!slot->entry) return std::unexpected(Status::not_found);
    inode = slot->entry->inode;
    if (slot->entry->type == FileType::symlink || get_home_shard(inode) != planner_.get_shard()) {
      result_ = {.outcome = MutationOutcome::redirected, .inode = inode, .type = slot->entry->type};
      return std::unexpected(Status::retry);
    }
  }
  planner_.lock(LockKey::for_group(inode, Groups::ownership), LockMode::shared);
  std::optional<InodeRow> row = planner_.get_workspace().read_inode(inode);
  if (!row) return std::unexpected(Status::stale);
  return LocalInode{inode, std::move(*row)};
}

void MutationPlanner::lock_for_write(InodeId inode, FileType type, Groups group, LockMode mode) {
  const bool governs_names = type == FileType::directory && group == Groups::ownership;
  planner_.lock(LockKey::for_group(inode, group), mode,
                governs_names ? LockIntent::write_retained : LockIntent::write);
  for (const Fence& fence : mutation_.fences) {
    if (fence.inode != inode || !has_any(fence.groups, group)) continue;
    if (!planner_.read(get_home_shard(inode), FenceQuery{inode, group, mutation_.client, fence.token},
                       true)) {
      lost_fence_ = &fence;
    }
  }
}

void MutationPlanner::change_ownership(LocalInode& inode, OwnershipGroup ownership) {
  lock_for_write(inode.id, inode.row.type, Groups::ownership);
  const OwnershipGroup& previous = inode.row.ownership;
  // With an ACL, fewer mode bits are no lower bound: under an empty mask, a named user gets the others' bits.
  if (inode.row.type == FileType::directory && !ownership.has_any_acl() && !previous.has_any_acl() &&
      ownership.uid == previous.uid && ownership.gid == previous.gid &&
      ((ownership.mode ^ previous.mode) & ~access_bits) == 0) {
    planner_.keep_permissions(LockKey::for_group(inode.id, Groups::ownership),
                              ownership.mode & previous.mode & access_bits);
  }
  ownership.ctime_ns = advance_ctime(inode.row.ownership.ctime_ns, planner_.get_time_ns());
  inode.row.ownership = std::move(ownership);
}

void MutationPlanner::clear_privileges(LocalInode& inode) {
  OwnershipGroup ownership = inode.row.ownership;
  if (!is_root(get_credentials())) ownership.mode = clear_privilege_bits(get_credentials(), ownership);
  if (ownership != inode.row.ownership) change_ownership(inode, ownership);
}

void MutationPlanner::lock_for_removal(InodeId inode, FileType type) {
  for (const Groups group : simple_groups) {
    if (has_any(get_applicable_groups(type), group)) lock_for_write(inode, type, group);
  }
}

}  // namespace fieldlock
