#pragma once

#include <absl/functional/function_ref.h>
#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "fieldlock/types.h"
#include "mount/fuse/errors.h"
#include "mount/inode_cache/forced_reply.h"

namespace fieldlock::mount {

struct SavedNodeTable;

/// The last state of an inode that this mount reported to the kernel. It answers requests only after the
/// cluster has removed the inode, which is then an orphan.
struct Node {
  Attributes attributes;
  std::uint64_t device_number = 0;
  std::string link_target;
  std::optional<std::vector<Xattr>> xattrs;       ///< Sorted by name. Absent if unknown.
  std::shared_ptr<void> content_state;            ///< The StoreFile of a regular file.
  std::shared_ptr<ForcedReply> forced_reply;      ///< The latest. The kernel has applied all earlier ones.
  std::uint64_t ownership_version = 0;            ///< Counts the changes of the reported ownership.
  std::uint64_t confirmed_ownership_version = 0;  ///< The latest one that the kernel is known to have.
  /// The kernel reads the mode and the ACL in two requests. So one of its checks can take the mask of a
  /// removed ACL for the permissions of the group.
  bool has_had_access_acl = false;
};

/// The inodes that the kernel refers to. Thread-safe.
class NodeTable {
 public:
  /// Counts one reference of the kernel.
  void add_reference(Node node);
  /// The same for a known inode. Returns false for any other.
  [[nodiscard]] bool repeat_reference(InodeId inode);
  void remove_references(InodeId inode, std::uint64_t reference_count);

  /// Returns the device number.
  std::uint64_t record_attributes(const Attributes& attributes);
  [[nodiscard]] std::optional<Attributes> find_attributes(InodeId inode);

  /// Destroys each Node::content_state.
  void clear_content_states();

  /// Returns the ownership version, unless the kernel is known to have it or the inode is unknown.
  [[nodiscard]] std::optional<std::uint64_t> find_unconfirmed_version(InodeId inode);
  /// Returns whether the kernel's next permission check of `inode` uses the reported ownership.
  [[nodiscard]] bool is_kernel_check_exact(InodeId inode);
  void confirm_version(InodeId inode, std::uint64_t ownership_version);

  /// Notes a gid that a call may depend on. That includes the gids of every node and of its ACL.
  void record_gid(std::uint32_t gid);
  /// Removes the others from `gids`.
  void retain_recorded_gids(std::vector<std::uint32_t>& gids);

  /// Returns `action(Node&)`, which runs under a lock. Throws ESTALE for an unknown inode.
  template <class Action>
  auto access_node(InodeId inode, Action action) {
    Stripe& stripe = get_stripe(inode);
    const std::scoped_lock lock{stripe.mutex};
    const auto position = stripe.entries.find(inode);
    if (position == stripe.entries.end()) throw_errno(ESTALE);
    return action(position->second.node);
  }

  /// Runs `action` likewise, unless the inode is unknown.
  void visit_node(InodeId inode, absl::FunctionRef<void(Node&)> action);

  /// The same for all nodes.
  void visit_nodes(absl::FunctionRef<void(Node&)> action);
  [[nodiscard]] std::size_t get_node_count();

  /// These omit Node::content_state.
  [[nodiscard]] SavedNodeTable save_state();
  void restore_state(SavedNodeTable saved);

 private:
  struct Entry {
    Node node;
    std::uint64_t reference_count = 0;
  };
  struct Stripe {
    std::mutex mutex;
    std::unordered_map<InodeId, Entry> entries;
  };

  void record_gids(const Attributes& attributes);
  Stripe& get_stripe(InodeId inode) { return stripes_.at(std::to_underlying(inode) % stripes_.size()); }

  std::array<Stripe, 61> stripes_;
  std::mutex gids_mutex_;
  std::unordered_set<std::uint32_t> gids_;
};

}  // namespace fieldlock::mount
