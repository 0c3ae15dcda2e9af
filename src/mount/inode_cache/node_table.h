#pragma once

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
#include "mount/directory_path/kernel_size.h"
#include "mount/fuse/errors.h"
#include "mount/inode_cache/forced_reply.h"

namespace fieldlock::mount {

class OpenFile;
struct EntryName;

/// A request for security.capability. The kernel sends one before each truncation, allocation and cached
/// write.
struct CapabilityProbe {
  pid_t caller_thread_id = 0;
  std::uint64_t min_size = 0;         ///< The kernel's size of the file has been at least this since then.
  std::uint64_t read_count = 0;       ///< See RecentReads.
  std::uint64_t writeback_count = 0;  ///< See ExtensionTracker.
};

/// The last state of an inode that this mount reported to the kernel. It answers requests only after the
/// cluster has removed the inode, which is then an orphan.
struct Node {
  /// See wal_index.h.
  struct WalIndex {
    InodeId directory{};
    std::string database_name;
    bool has_reported_conflict = false;
    std::vector<InodeId> files;             ///< The database and the log at the latest reset.
    std::uint64_t initial_error_count = 0;  ///< Of the index and `files` at that time.
  };

  Attributes attributes;
  std::uint64_t device_number = 0;
  std::string link_target;
  std::optional<std::vector<Xattr>> xattrs;  ///< Sorted by name. Absent if unknown.
  bool has_read_final_xattrs = false;  ///< The inode is removed, and `xattrs` may have changed here since.
  KernelSize kernel_size;
  std::shared_ptr<WalIndex> wal_index;
  std::shared_ptr<const EntryName> database_name;  ///< See get_database_name.
  bool has_lmdb_magic = false;  ///< A writeback of its first page has started with LMDB's magic number.
  /// A bind mount or an O_PATH descriptor can open it again after its last close.
  std::shared_ptr<OpenFile> changed_orphan;
  std::shared_ptr<ForcedReply> forced_reply;      ///< The latest. The kernel has applied all earlier ones.
  std::uint64_t ownership_version = 0;            ///< Counts the changes of the reported mode, uid or gid.
  std::uint64_t confirmed_ownership_version = 0;  ///< The latest one that the kernel is known to have.
  /// No check that the kernel makes under the inode's lock uses an earlier one.
  std::uint64_t locked_ownership_version = 0;
  std::uint64_t gid_version = 0;         ///< The ownership version at the latest change of the gid.
  std::uint64_t probed_gid_version = 0;  ///< The latest for which a thread has asked for the inode's lock.
  std::vector<CapabilityProbe> capability_probes;  ///< Their call has sent no further request.

  /// For a request whose caller holds the inode's lock. Returns nothing if the kernel may have checked it by
  /// another ownership, or with `only_gid` by another gid.
  [[nodiscard]] std::optional<OwnershipGroup> find_checked_ownership(bool only_gid) const {
    return (only_gid ? gid_version : ownership_version) <= locked_ownership_version ? attributes.ownership
                                                                                    : std::nullopt;
  }
  void record_capability_probe(pid_t thread_id, std::uint64_t read_count, std::uint64_t writeback_count);
  /// Returns the oldest of `thread_id`. All callers outside the mount's PID namespace have the id 0.
  std::optional<CapabilityProbe> take_capability_probe(pid_t thread_id);
};

/// The inodes that the kernel refers to. Thread-safe.
class NodeTable {
 public:
  /// Counts one reference of the kernel.
  void add_reference(Node node);
  void remove_references(InodeId inode, std::uint64_t reference_count);

  /// Returns the device number.
  std::uint64_t record_attributes(const Attributes& attributes);
  [[nodiscard]] std::optional<Attributes> find_attributes(InodeId inode);
  /// Returns null for an unknown inode too.
  [[nodiscard]] std::shared_ptr<const EntryName> find_database_name(InodeId inode);

  /// Returns the regular files. With `only_changed_orphans`, those that have Node::changed_orphan.
  [[nodiscard]] std::vector<InodeId> list_files(bool only_changed_orphans);

  /// Returns the ownership version, unless the kernel is known to have it or the inode is unknown.
  [[nodiscard]] std::optional<std::uint64_t> find_unconfirmed_version(InodeId inode);
  void confirm_version(InodeId inode, std::uint64_t ownership_version);

  /// Notes a gid that a call may depend on. That includes the gid of every node.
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

 private:
  struct Entry {
    Node node;
    std::uint64_t reference_count = 0;
  };
  struct Stripe {
    std::mutex mutex;
    std::unordered_map<InodeId, Entry> entries;
  };

  Stripe& get_stripe(InodeId inode) { return stripes_.at(std::to_underlying(inode) % stripes_.size()); }

  std::array<Stripe, 61> stripes_;
  std::mutex gids_mutex_;
  std::unordered_set<std::uint32_t> gids_;
};

}  // namespace fieldlock::mount
