#pragma once

#include <optional>
#include <vector>

#include "common/protocol/mutation.h"
#include "fieldlock/requests.h"

namespace fieldlock::client {

/// The explicit locks that a session believes it holds. A lost lock stays here, so that writes to its groups
/// keep failing until the session unlocks them or locks them again.
class ExplicitLocks {
 public:
  struct Entry {
    Fence fence;
    Location location;  ///< As the Lock request named the inode.
    Credentials credentials;
  };

  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }
  [[nodiscard]] std::vector<Fence> get_fences() const;
  [[nodiscard]] bool holds_any(InodeId inode, Groups groups) const;
  /// Returns the inode of the oldest lock on any of `groups` that was taken through `location`.
  [[nodiscard]] std::optional<InodeId> find_inode(const Location& location, Groups groups) const;

  /// Returns whether a lock that replaces no other would exceed max_session_lock_count.
  [[nodiscard]] bool is_full() const;
  /// Counts a lock request in flight toward the limit. Returns false if there is no room.
  [[nodiscard]] bool reserve(const Target& target, Groups groups);
  void release_reservation() { --reservation_count_; }

  /// Replaces the earlier locks on the same groups.
  void insert(Entry entry);
  void erase(InodeId inode, Groups groups);

 private:
  std::vector<Entry> entries_;
  std::size_t reservation_count_ = 0;
};

}  // namespace fieldlock::client
