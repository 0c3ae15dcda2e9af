#pragma once

#include <boost/container/deque.hpp>
#include <vector>

#include "client/grant_cache.h"

namespace fieldlock::client {

/// Selects the grants that a session returns with a mutation. The selection affects only speed: the servers
/// revoke any other key that the mutation writes.
class GrantReturner {
 public:
  explicit GrantReturner(const GrantCache& cache) : cache_(cache) {}

  /// Follows the MutationGrants for `target`, whose inode is `inode`.
  void record_mutation_grants(const Target& target, InodeId inode, TimePoint now);
  /// Returns the cached keys that `mutation` writes, and those of MutationGrants that are no longer recent.
  [[nodiscard]] std::vector<GrantKey> take_returned_keys(const Mutation& mutation, TimePoint now);

 private:
  struct ChangedInode {
    TimePoint return_time;
    InodeId inode{};
    std::optional<GrantKey> name;
  };

  void append_groups(InodeId inode, Groups groups, std::vector<GrantKey>& keys) const;
  void append_absent_name(const Target& target, std::vector<GrantKey>& keys) const;
  /// Also appends the groups of the name's inode: `directory_groups` of a directory, and otherwise all.
  void append_name(const Target& target, Groups directory_groups, std::vector<GrantKey>& keys) const;
  void append_written_keys(const Mutation& mutation, std::vector<GrantKey>& keys) const;

  const GrantCache& cache_;
  boost::container::deque<ChangedInode>
      changed_inodes_;  ///< Unlike std::deque, it allocates at its first use.
};

}  // namespace fieldlock::client
