#pragma once

#include <expected>
#include <optional>

#include "common/protocol/attribute_rules.h"
#include "common/protocol/mutation.h"
#include "server/namespace/planner.h"

namespace fieldlock {

/// A locked name, with its directory's ownership.
struct NameSlot {
  const Target* target = nullptr;
  ShardId shard{};
  std::optional<EntryRow> entry;
  OwnershipGroup directory_ownership;
  mutable std::optional<QuotaIds> quotas;  ///< Of the directory, once a plan has read them.
};

/// An inode of the coordinator's shard.
struct LocalInode {
  InodeId id{};
  InodeRow row;
};

struct StagedPublication;

/// The building blocks of the operations of one client mutation. Each takes the locks for what it reads.
class MutationPlanner {
 public:
  MutationPlanner(Planner& planner, const Mutation& mutation,
                  const StagedPublication* staged_publication = nullptr)
      : planner_(planner), mutation_(mutation), staged_publication_(staged_publication) {}

  /// Plans the mutation. Returns nothing if this shard does not own its target.
  [[nodiscard]] std::optional<MutationResult> plan();
  /// Like `plan`, but it ignores the operation, and the result is Status::retry.
  [[nodiscard]] std::optional<MutationResult> plan_void();

  [[nodiscard]] Planner& get_planner() { return planner_; }
  [[nodiscard]] const Mutation& get_mutation() const { return mutation_; }
  [[nodiscard]] const Credentials& get_credentials() const { return mutation_.credentials; }
  /// The fields besides the status that a successful operation returns.
  [[nodiscard]] MutationResult& get_result() { return result_; }

  /// Returns null unless the mutation is a publication that the authority has staged.
  [[nodiscard]] const StagedPublication* get_staged_publication() const { return staged_publication_; }
  /// The operation succeeds whatever the client's fences and the disk space, because it adds nothing.
  void make_unconditional() { is_unconditional_ = true; }

  /// Looks a name up, with search permission.
  [[nodiscard]] std::expected<NameSlot, Status> look_up(const Target& target,
                                                        LockMode mode = LockMode::exclusive);
  /// Returns the ownership of `directory` if the caller may search it.
  [[nodiscard]] std::expected<OwnershipGroup, Status> check_search(InodeId directory);
  /// Looks up a name that must be absent, in a directory that must be writable.
  [[nodiscard]] std::expected<NameSlot, Status> look_up_new_name();
  /// Looks up a name that is absent, or has a non-directory that the caller may replace.
  [[nodiscard]] std::expected<NameSlot, Status> look_up_replaced_name();
  [[nodiscard]] Status check_insertion(const NameSlot& slot) const;
  /// Checks write permission and the sticky bit, and that the entry is a directory exactly if `is_directory`.
  [[nodiscard]] Status check_removal(const NameSlot& slot, bool is_directory);
  void put_entry(const NameSlot& slot, EntryRow entry, bool is_counted = true);
  void erase_entry(const NameSlot& slot, bool is_counted = true);

  [[nodiscard]] OwnershipQuery::Fact read_ownership(InodeId inode);
  /// Returns the ownership of a new inode in the directory of `slot`.
  [[nodiscard]] OwnershipGroup make_ownership(const NameSlot& slot, FileType type, std::uint16_t mode,
                                              std::uint16_t umask, std::uint64_t source_tag) const;

  /// Resolves the target of an operation on attributes, and locks its ownership shared.
  [[nodiscard]] std::expected<LocalInode, Status> resolve_inode();
  /// Locks `group` for a write, which the client's explicit lock on it fences.
  void lock_for_write(InodeId inode, FileType type, Groups group, LockMode mode = LockMode::exclusive);
  /// Locks and changes the ownership in `inode`, which the caller then stores.
  void change_ownership(LocalInode& inode, OwnershipGroup ownership);
  /// Clears setuid and setgid in `inode` as a write by the caller does.
  void clear_privileges(LocalInode& inode);
  /// Locks every group of an inode that is being removed.
  void lock_for_removal(InodeId inode, FileType type);

  /// Locks one link of a non-directory for a change that keeps the inode.
  void lock_link(InodeId inode, std::uint64_t link_id);
  /// Sets the size in `inode`, which the caller has locked and then stores, and counts the difference.
  void change_size(LocalInode& inode, std::uint64_t size);
  /// Lets the shard of a regular file count its bytes in the directory of `slot`.
  void register_contributor(const NameSlot& slot, const EntryRow& entry);
  /// Drops the link of `entry`, whose name the caller erases or replaces. A directory must be empty.
  [[nodiscard]] Status remove_link(const EntryRow& entry);
  /// Locks the statistics and every part of `directory` exclusively, and returns the contributing shards.
  [[nodiscard]] std::vector<ShardId> stop_fragments(InodeId directory);

  // put_entry and change_size charge quotas by themselves.

  /// Charges the bytes that a new link brings into the quotas of `slot`, or refuses the link.
  [[nodiscard]] Status charge_link(const NameSlot& slot, const EntryRow& entry);
  /// The same for a rename. It precedes the put_entry of `destination`.
  [[nodiscard]] Status charge_move(const NameSlot& source, const EntryRow& moved,
                                   const NameSlot& destination);
  /// Gives the new part of `directory` on `shard` the quotas of `slot`.
  void inherit_quotas(const NameSlot& slot, InodeId directory, ShardId shard);
  /// Fails if the transaction has found that the charges so far exceed a limit.
  [[nodiscard]] Status check_quotas();

 private:
  [[nodiscard]] const QuotaIds& read_quotas(const NameSlot& slot);
  /// `shard` is the one whose steps count `amount`.
  void charge_quotas(const QuotaIds& quotas, ShardId shard, const Usage& amount);
  void charge_new_name(const NameSlot& slot);
  [[nodiscard]] Status charge_file_entry(const FileEntryQuery& query, const QuotaIds& entered_quotas);
  [[nodiscard]] Status check_lock_fences();
  [[nodiscard]] OwnershipQuery::Fact read_directory_ownership(InodeId directory);
  [[nodiscard]] Status remove_directory(InodeId directory);

  Planner& planner_;
  const Mutation& mutation_;
  const StagedPublication* staged_publication_;
  MutationResult result_;
  QuotaIds quota_guess_;
  bool is_unconditional_ = false;
  bool is_on_wrong_shard_ = false;
  const Fence* lost_fence_ = nullptr;
};

// One file in operations/ defines each of these. The steps and writes of an operation that fails are
// discarded.
Status plan_operation(MutationPlanner& planner, const CreateOperation& operation);
Status plan_operation(MutationPlanner& planner, const SymlinkOperation& operation);
Status plan_operation(MutationPlanner& planner, const PublishOperation& operation);
Status plan_operation(MutationPlanner& planner, const MkdirOperation& operation);
Status plan_operation(MutationPlanner& planner, const LinkOperation& operation);
Status plan_operation(MutationPlanner& planner, const UnlinkOperation& operation);
Status plan_operation(MutationPlanner& planner, const RmdirOperation& operation);
Status plan_operation(MutationPlanner& planner, const RenameOperation& operation);
Status plan_operation(MutationPlanner& planner, const ChmodOperation& operation);
Status plan_operation(MutationPlanner& planner, const SetAclOperation& operation);
Status plan_operation(MutationPlanner& planner, const ChownOperation& operation);
Status plan_operation(MutationPlanner& planner, const SetSizeOperation& operation);
Status plan_operation(MutationPlanner& planner, const SetTimesOperation& operation);
Status plan_operation(MutationPlanner& planner, const SetXattrOperation& operation);
Status plan_operation(MutationPlanner& planner, const RemoveXattrOperation& operation);
Status plan_operation(MutationPlanner& planner, const FinishImportOperation& operation);
Status plan_operation(MutationPlanner& planner, const LockOperation& operation);
Status plan_operation(MutationPlanner& planner, const UnlockOperation& operation);
Status plan_operation(MutationPlanner& planner, const ContentOperation& operation);

/// Plans a rename whose names are looked up. `moved` is the entry of `source`.
Status plan_rename(MutationPlanner& planner, const RenameOperation& operation, const NameSlot& source,
                   const EntryRow& moved, const NameSlot& destination);

}  // namespace fieldlock
