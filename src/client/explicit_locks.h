#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/protocol/client_messages.h"
#include "fieldlock/requests.h"

namespace fieldlock::client {

/// The bits of a LockScope above these identify the thread that made it.
inline constexpr int scope_counter_bit_count = 32;

/// The explicit locks that a session believes it holds. A lost lock stays here, so that writes to its groups
/// keep failing until the session unlocks it or replaces it.
///
/// A lock is scoped or plain. Only the end of its scope releases a scoped lock. A plain lock is replaced and
/// released by inode and groups.
class ExplicitLocks {
 public:
  struct Entry {
    Fence fence;
    Location location;  ///< As the Lock request named the inode.
    Credentials credentials;
    LockScope scope{};
    /// The groups that no enclosing scope held. Only they enclose further scopes, so that a chain of
    /// overlapping scopes cannot starve a waiter.
    Groups outermost_groups = Groups::none;
    bool is_ended = false;  ///< The scope has ended, and the servers may still have its hold.
    bool is_lost = false;   ///< A write has failed with Status::lock_lost because of this lock.
    /// Shared with the writes in flight that carry the fence.
    std::shared_ptr<void> usage = std::make_shared<char>();
  };
  using Usages = std::vector<std::shared_ptr<void>>;

  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }
  /// Returns what a mutation that begins now carries through all its sends.
  [[nodiscard]] std::vector<Fence> get_fences() const;
  /// Returns the fences of a Lock or of a scoped Unlock: one for each known hold. A fence has groups only if
  /// it encloses `scope`: it is a scope of the same thread, or both are plain.
  [[nodiscard]] std::vector<Fence> get_enclosing_fences(LockScope scope) const;
  /// A write keeps the result while it is in flight.
  [[nodiscard]] Usages get_usages() const;
  void record_lost_lock(InodeId inode, FencingToken token);

  /// Returns whether a lock that replaces no other would exceed max_session_lock_count.
  [[nodiscard]] bool is_full() const;
  /// Counts a lock request in flight toward the limit. Returns false if there is no room.
  [[nodiscard]] bool reserve(const Target& target, const LockOperation& lock);
  void release_reservation() { --reservation_count_; }
  /// Replaces the earlier plain locks on the same groups that `replaced_holds` selects, or whose loss a write
  /// has reported.
  void insert(Entry entry, const HoldSelection& replaced_holds);

  /// A Lock with an unknown outcome may have left a hold whose token the session does not know.
  void record_unknown_lock() { ++unknown_lock_count_; }
  void record_resolved_lock() { --unknown_lock_count_; }

  // Plain locks. An Unlock concerns only those among `fences`, with which it began.

  [[nodiscard]] bool holds_any(InodeId inode, Groups groups) const;
  /// Returns the inode of the latest lock on any of `groups` that was taken through `location`.
  [[nodiscard]] std::optional<InodeId> find_inode(const Location& location, Groups groups) const;
  [[nodiscard]] HoldSelection select_replaced_holds() const;
  /// Sets the selection of `unlock`.
  void select_released_holds(InodeId inode, std::span<const Fence> fences, UnlockOperation& unlock) const;
  void erase_plain_locks(InodeId inode, Groups groups, std::span<const Fence> fences);

  // Scoped locks.

  /// These enclose a Lock call, whose scope may end before it does.
  void begin_acquisition(LockScope scope) {
    acquisitions_.emplace(scope, Acquisition{});
    uses_scopes_ = true;
  }
  void finish_acquisition(LockScope scope);
  /// Does nothing unless `scope` is being acquired.
  void record_sequence(LockScope scope, std::uint64_t sequence);
  /// Later writes no longer carry the fence of `scope`.
  void end_scope(LockScope scope);
  /// Returns the inode on which the servers may still have a hold for the ended `scope`.
  [[nodiscard]] std::optional<InodeId> find_unreleased_inode(LockScope scope) const;
  /// Selects the holds of the ended scopes on `inode`. While an open scope overlaps one, it omits a hold
  /// whose token a write in flight carries, because that write may belong to the open scope.
  /// After a Lock with an unknown outcome it adds FencingToken{}, which selects the older unknown holds.
  [[nodiscard]] UnlockOperation make_scope_release(InodeId inode) const;
  void erase_ended_scopes(InodeId inode, std::span<const FencingToken> tokens);

 private:
  struct Acquisition {
    std::uint64_t sequence = 0;  ///< Of its latest mutation, if it has one.
    bool is_ended = false;
  };

  std::vector<Entry> entries_;
  absl::flat_hash_map<LockScope, Acquisition> acquisitions_;
  std::size_t reservation_count_ = 0;
  std::size_t unknown_lock_count_ = 0;
  /// A hold with an unknown token may then be that of a scope whose reply is still on its way.
  bool uses_scopes_ = false;
};

}  // namespace fieldlock::client
